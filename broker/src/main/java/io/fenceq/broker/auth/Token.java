package io.fenceq.broker.auth;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a {@link TokenFile}. A client presents it as {@code id.secret}.
 *
 * @param id not secret; also the access key ID of a SigV4 signature
 * @param name the identity in audit records; shared by the old and the new token of a rotation
 * @param queues queue names, or prefixes ending in "*"
 * @param signingSecret the secret itself, which a broker needs only to verify SigV4 signatures
 * @param expiresAt an ISO 8601 instant
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Token(
        String id,
        String name,
        Set<Action> actions,
        List<String> queues,
        String secretSha256,
        @Nullable String signingSecret,
        @Nullable String expiresAt) {
    public static final char SEPARATOR = '.';

    private static final int ID_BYTES = 10;
    private static final int SECRET_BYTES = 32;
    private static final int MAX_SELECTOR_COUNT = 100;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A new token and the text that its client presents, which cannot be recovered later. */
    public record Issued(Token token, String text) {
        @Override
        public String toString() {
            return token.toString();
        }
    }

    public Token {
        checkArgument(id != null && id.matches("[A-Z0-9]{16,128}"), "id must be 16 to 128 characters of A-Z 0-9");
        checkArgument(
                name != null && name.matches("[A-Za-z0-9._@:-]{1,128}") && !name.equals(Principal.ANONYMOUS.name()),
                "name must be 1 to 128 characters of A-Z a-z 0-9 . _ @ : - and not \"anonymous\"");
        checkArgument(
                actions != null && !actions.isEmpty() && actions.stream().allMatch(action -> action != null),
                "actions must list some of %s",
                List.of(Action.values()));
        checkArgument(
                queues != null && !queues.isEmpty() && queues.size() <= MAX_SELECTOR_COUNT,
                "queues must have 1 to %s entries",
                MAX_SELECTOR_COUNT);
        for (String selector : queues) {
            checkArgument(
                    selector != null && selector.matches("[A-Za-z0-9._:-]{1,255}\\*?|\\*"),
                    "queues must be names, or prefixes ending in *, but one is \"%s\"",
                    selector);
        }
        checkArgument(
                secretSha256 != null && secretSha256.matches("[0-9a-f]{64}"),
                "secretSha256 must be 64 lowercase hexadecimal digits");
        checkArgument(
                signingSecret == null || hashSecret(signingSecret).toString().equals(secretSha256),
                "signingSecret does not match secretSha256");
        parseExpiry(expiresAt);
        actions = Sets.immutableEnumSet(actions);
        queues = List.copyOf(queues);
    }

    public static Issued issueToken(
            String name, Set<Action> actions, List<String> queues, boolean allowsSigning, @Nullable Instant expiry) {
        String id = "FNCQ" + BaseEncoding.base32().encode(generateBytes(ID_BYTES));
        String secret = BaseEncoding.base16().lowerCase().encode(generateBytes(SECRET_BYTES));
        Token token = new Token(
                id, name, actions, queues, hashSecret(secret).toString(), allowsSigning ? secret : null, null);
        return new Issued(expiry == null ? token : token.withExpiry(expiry), id + SEPARATOR + secret);
    }

    /** Returns a copy that expires at {@code expiry}, unless this token expires earlier. */
    public Token withExpiry(Instant expiry) {
        return hasExpired(expiry)
                ? this
                : new Token(id, name, actions, queues, secretSha256, signingSecret, expiry.toString());
    }

    public boolean hasExpired(Instant now) {
        return !now.isBefore(parseExpiry(expiresAt));
    }

    /** The secret has 256 random bits, so a fast hash protects it. The comparison takes constant time. */
    public boolean matchesSecret(String secret) {
        return hashSecret(secret).equals(HashCode.fromString(secretSha256));
    }

    @Override
    public String toString() {
        return name + " (" + id + ")";
    }

    static Instant parseExpiry(@Nullable String expiresAt) {
        try {
            return expiresAt == null ? Instant.MAX : Instant.parse(expiresAt.replace(' ', 'T'));
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException("expiresAt must have the form 2030-12-31T23:59:59Z", e);
        }
    }

    private static HashCode hashSecret(String secret) {
        return Hashing.sha256().hashString(secret, UTF_8);
    }

    private static byte[] generateBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
