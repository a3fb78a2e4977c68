package io.fenceq.core.access;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.fenceq.core.common.Selectors;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Who makes a request, and what they may do.
 *
 * @param name stays the same when the token is rotated
 * @param selectors the queues and ordering groups within reach; see {@link Selectors}
 */
public record Principal(String name, String tokenId, Set<Action> actions, List<String> selectors) {
    public static final String ALL_QUEUES = "*";

    /** Every client of a broker that does not authenticate, and the broker itself. */
    public static final Principal ANONYMOUS =
            new Principal("anonymous", "", EnumSet.allOf(Action.class), List.of(ALL_QUEUES));

    public Principal {
        actions = Sets.immutableEnumSet(actions);
        selectors = List.copyOf(selectors);
    }

    public boolean isAnonymous() {
        return tokenId.isEmpty();
    }

    /** Returns whether every queue that {@code selector} matches is within reach. */
    public boolean canReach(String selector) {
        return Selectors.includesSelector(selectors, selector);
    }

    /** Maps a session ID that a client chose, so that it cannot name the session of a principal with another name. */
    public long qualifySessionId(long sessionId) {
        if (isAnonymous()) return sessionId;
        return Hashing.sha256()
                .newHasher()
                .putLong(sessionId)
                .putString(name, StandardCharsets.UTF_8)
                .hash()
                .asLong();
    }
}
