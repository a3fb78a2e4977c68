package io.fenceq.broker.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.fenceq.broker.auth.Token;
import io.fenceq.broker.http.Exchange;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The AWS Signature Version 4 of one request. The access key ID is a token's ID, and any region is accepted. */
final class SignatureV4 {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String AMZ_DATE_HEADER = "x-amz-date";
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
    private static final DateTimeFormatter DATE_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
    private static final Pattern AUTHORIZATION_PATTERN = Pattern.compile(
            ALGORITHM
                    + " Credential=(?<id>[^/]+)/(?<scope>\\d{8}/[^/]+/sqs/aws4_request), ?"
                    + "SignedHeaders=(?<headers>(?::authority;)?[a-z0-9;!#$%&'*+.^_`|~-]{1,1000}), ?Signature=(?<signature>[0-9a-f]{64})");

    /** Only a valid signature adds an entry. The weight is in characters of the scope, whose region a client chooses. */
    private static final Cache<Credential, HashFunction> VERIFIED_SIGNERS = CacheBuilder.newBuilder()
            .maximumWeight(100_000)
            .<Credential, HashFunction>weigher((credential, signer) -> credential.scope.length())
            .build();

    /** A scope has the date and the region, so a client uses one signing key for a day. */
    private record Credential(String secret, String scope) {
        HashFunction createSigner() {
            HashFunction signer = Hashing.hmacSha256(("AWS4" + secret).getBytes(UTF_8));
            for (String part : Splitter.on('/').split(scope))
                signer = Hashing.hmacSha256(signer.hashString(part, UTF_8).asBytes());
            return signer;
        }
    }

    private final Token token;
    private final String secret;
    private final String scope;
    private final String date;
    private final String canonicalRequestPrefix;
    private final HashCode signature;

    /** Checks everything that does not need the body, so that an anonymous client cannot make the broker read one. */
    SignatureV4(Exchange exchange, Function<String, @Nullable Token> findToken, Instant now) {
        Matcher authorization =
                AUTHORIZATION_PATTERN.matcher(Strings.nullToEmpty(exchange.findHeader(HttpHeaderNames.AUTHORIZATION)));
        if (!authorization.matches()) throw createIncomplete("the request needs a SigV4 Authorization header for sqs");
        List<String> signedNames = Splitter.on(';').splitToList(authorization.group("headers"));
        String dateHeader =
                exchange.findHeader(AMZ_DATE_HEADER) == null && signedNames.contains("date") ? "date" : AMZ_DATE_HEADER;
        List<String> requiredNames = List.of("host", dateHeader, SqsService.TARGET_HEADER);
        if (!Lists.transform(signedNames, SignatureV4::normalizeName).containsAll(requiredNames)) {
            throw createIncomplete("SignedHeaders must include " + requiredNames);
        }
        scope = authorization.group("scope");
        Instant signedAt = parseDate(dateHeader, Strings.nullToEmpty(exchange.findHeader(dateHeader)));
        date = DATE_FORMAT.format(signedAt);
        checkDate(signedAt, now);
        Token found = findToken.apply(authorization.group("id"));
        if (found == null || found.signingSecret() == null) {
            throw new SqsException(
                    SqsError.INVALID_CLIENT_TOKEN_ID,
                    "the access key ID is unknown, revoked or expired, or its token was not created with --sigv4");
        }
        token = found;
        secret = found.signingSecret();
        signature = HashCode.fromString(authorization.group("signature"));

        // No valid request has a query, or a path that needs escapes.
        var canonical = new StringBuilder(exchange.method + "\n" + exchange.target + "\n\n");
        for (String name : signedNames) {
            List<String> values =
                    normalizeName(name).equals("host") ? List.of(exchange.authority) : exchange.listHeaderValues(name);
            canonical.append(values.stream()
                    .map(value -> CharMatcher.whitespace().trimAndCollapseFrom(value, ' '))
                    .collect(Collectors.joining(",", name + ":", "\n")));
        }
        canonicalRequestPrefix = canonical + "\n" + authorization.group("headers") + "\n";
    }

    /** Returns the token whose secret signed the headers and {@code body}. */
    Token verifyBody(byte[] body) {
        String canonicalRequest = canonicalRequestPrefix + Hashing.sha256().hashBytes(body);
        String signedText = String.join(
                "\n",
                ALGORITHM,
                date,
                scope,
                Hashing.sha256().hashString(canonicalRequest, UTF_8).toString());
        var credential = new Credential(secret, scope);
        HashFunction cachedSigner = VERIFIED_SIGNERS.getIfPresent(credential);
        HashFunction signer = cachedSigner == null ? credential.createSigner() : cachedSigner;
        // HashCode.equals takes constant time.
        if (!signer.hashString(signedText, UTF_8).equals(signature)) {
            throw new SqsException(
                    SqsError.SIGNATURE_DOES_NOT_MATCH, "the signature does not match; check the secret access key");
        }
        if (cachedSigner == null) VERIFIED_SIGNERS.put(credential, signer);
        return token;
    }

    /** Over HTTP/2, the AWS SDK for JavaScript signs {@code :authority} instead of {@code host}. */
    private static String normalizeName(String headerName) {
        return headerName.equals(":authority") ? "host" : headerName;
    }

    private static Instant parseDate(String headerName, String value) {
        try {
            return (value.contains(" ") ? DateTimeFormatter.RFC_1123_DATE_TIME : DATE_FORMAT)
                    .parse(value, Instant::from);
        } catch (DateTimeParseException e) {
            throw createIncomplete(
                    "the header " + headerName + " must have the form 20301231T235959Z or that of RFC 1123");
        }
    }

    private void checkDate(Instant signedAt, Instant now) {
        if (!scope.regionMatches(0, date, 0, date.indexOf('T'))) {
            throw createIncomplete("the date of the credential scope differs from the request's date, " + date);
        }
        if (Duration.between(signedAt, now).abs().compareTo(MAX_CLOCK_SKEW) > 0) {
            throw new SqsException(
                    SqsError.REQUEST_EXPIRED,
                    "the request's date, " + date + ", is more than " + MAX_CLOCK_SKEW.toMinutes()
                            + " minutes from the broker's time, " + DATE_FORMAT.format(now));
        }
    }

    private static SqsException createIncomplete(String message) {
        return new SqsException(SqsError.INCOMPLETE_SIGNATURE, message);
    }
}
