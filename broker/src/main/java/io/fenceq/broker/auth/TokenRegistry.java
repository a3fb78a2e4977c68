package io.fenceq.broker.auth;

import com.google.common.collect.Sets;
import io.fenceq.core.access.Principal;
import io.fenceq.transport.WatchedFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tokens that are valid now, according to the latest valid content of a {@link TokenFile}. Thread safe. */
public final class TokenRegistry implements AutoCloseable {
    public record Entry(Token token, Principal principal, long expirySeconds) {}

    private final WatchedFiles<Map<String, Entry>> entriesById;

    /** Only for {@link #loadEntries}, whose calls do not overlap. */
    private Set<Token> loadedTokens = Set.of();

    public TokenRegistry(Path file) throws IOException {
        entriesById = new WatchedFiles<>(List.of(file), () -> loadEntries(file));
    }

    /** Returns null if the token is unknown, revoked or expired. Uses no cryptography. */
    public @Nullable Entry findEntry(String id) {
        Entry entry = entriesById.getValue().get(id);
        return entry != null && System.currentTimeMillis() / 1000 < entry.expirySeconds() ? entry : null;
    }

    public boolean isReloadFailing() {
        return entriesById.isReloadFailing();
    }

    @Override
    public void close() {
        entriesById.close();
    }

    private Map<String, Entry> loadEntries(Path file) throws IOException {
        Map<String, Entry> entries = new HashMap<>();
        for (Token token : TokenFile.readTokens(file)) {
            Instant expiry = Token.parseExpiry(token.expiresAt());
            var principal = new Principal(token.name(), token.id(), token.actions(), token.queues());
            entries.put(token.id(), new Entry(token, principal, expiry.getEpochSecond()));
        }
        Set<Token> tokens = entries.values().stream().map(Entry::token).collect(Collectors.toSet());
        for (Token token : loadedTokens) {
            if (!entries.containsKey(token.id())) AuditLog.recordTokenChange("revokeToken", token);
        }
        Sets.difference(tokens, loadedTokens).forEach(token -> AuditLog.recordTokenChange("loadToken", token));
        loadedTokens = tokens;
        return entries;
    }
}
