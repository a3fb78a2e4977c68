package io.fenceq.broker.access;

import com.google.common.base.Strings;
import com.google.common.util.concurrent.RateLimiter;
import io.fenceq.broker.auth.Token;
import io.fenceq.broker.auth.TokenRegistry;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Permissions;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.netty.handler.codec.http.HttpHeaderNames;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Establishes the {@link Principal} of each HTTP request. The core decides what that principal may do. */
public final class AccessControl {
    private static final Logger LOG = LoggerFactory.getLogger(AccessControl.class);
    private static final String BEARER_PREFIX = "Bearer ";
    private static final double MAX_WARNINGS_PER_SECOND = 1;
    private static final Problem TOKEN_MISSING = Problems.create(
            ErrorCode.UNAUTHENTICATED, "the request needs a token, in the header \"Authorization: Bearer TOKEN\"");
    private static final Problem TOKEN_INVALID =
            Problems.create(ErrorCode.UNAUTHENTICATED, "the token is unknown, revoked or expired");
    private static final Problem TOKEN_WITHDRAWN =
            Problems.create(ErrorCode.UNAUTHENTICATED, "the token was revoked, expired or changed during the call");

    private final @Nullable TokenRegistry tokens;
    private final RateLimiter warningLimiter = RateLimiter.create(MAX_WARNINGS_PER_SECOND);

    public AccessControl(@Nullable TokenRegistry tokens) {
        this.tokens = tokens;
    }

    public boolean isEnabled() {
        return tokens != null;
    }

    /** Returns the principal from {@link #setPrincipal}, or else of the bearer token. Throws {@link ApiException}. */
    public Principal getPrincipal(Exchange exchange) {
        Principal principal = exchange.getPrincipal();
        if (principal == null) {
            principal = tokens == null ? Principal.ANONYMOUS : authenticateBearer(tokens, exchange);
            exchange.setPrincipal(principal);
        }
        return principal;
    }

    /** Throws {@link ApiException} unless the request may see what concerns the whole cluster. */
    public void checkClusterReader(Exchange exchange) {
        Problem problem = Permissions.findProblem(getPrincipal(exchange), Action.READ, Principal.ALL_QUEUES);
        if (problem != null) throw new ApiException(problem);
    }

    /** For a scheme that proves the secret by a signature. Returns null if no such token is valid now. */
    public @Nullable Token findToken(String id) {
        TokenRegistry.Entry entry = tokens == null ? null : tokens.findEntry(id);
        return entry == null ? null : entry.token();
    }

    /** Attributes the request to {@code token}, whose signature the caller has verified. */
    public void setPrincipal(Exchange exchange, Token token) {
        exchange.setPrincipal(new Principal(token.name(), token.id(), token.actions(), token.queues()));
    }

    /** Returns a problem if the token of an open call no longer grants the same. Cheap enough for every frame. */
    public @Nullable Problem findRevocation(Principal principal) {
        if (tokens == null) return null;
        TokenRegistry.Entry entry = tokens.findEntry(principal.tokenId());
        return entry != null && entry.principal().equals(principal) ? null : TOKEN_WITHDRAWN;
    }

    private Principal authenticateBearer(TokenRegistry registry, Exchange exchange) {
        String header = Strings.nullToEmpty(exchange.findHeader(HttpHeaderNames.AUTHORIZATION));
        if (!header.regionMatches(/* ignoreCase= */ true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw new ApiException(TOKEN_MISSING);
        }
        String text = header.substring(BEARER_PREFIX.length()).strip();
        int separatorIndex = text.indexOf(Token.SEPARATOR);
        TokenRegistry.Entry entry = separatorIndex < 0 ? null : registry.findEntry(text.substring(0, separatorIndex));
        if (entry != null && entry.token().matchesSecret(text.substring(separatorIndex + 1))) return entry.principal();
        if (warningLimiter.tryAcquire())
            LOG.warn("Refused an invalid token from {}", exchange.connection.channel.remoteAddress());
        throw new ApiException(TOKEN_INVALID);
    }
}
