package io.fenceq.client.connection;

import io.fenceq.protocol.v1.BrokerIdentity;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The broker that a connection should use, and when to try it: a hinted one, or else that of the preferred address. */
final class PreferredBroker {
    /** A try follows a random time of between one and two times this. Each failed try of a hint doubles it. */
    private static final int MIN_RETRY_TICKS = 40;

    private static final int MAX_RETRY_DOUBLINGS = 3;

    /** A change of placement reaches many clients at once, so their moves are spread over this time. */
    private static final int MAX_MOVE_DELAY_TICKS = 16;

    private final BrokerAddresses addresses;
    private final RandomGenerator random;
    private @Nullable BrokerIdentity hint;
    private boolean wasHinted;
    private String configuredName = "";
    private int remainingTickCount;
    private int tryCount;

    PreferredBroker(BrokerAddresses addresses, RandomGenerator random) {
        this.addresses = addresses;
        this.random = random;
    }

    /** Returns whether the hint has changed. */
    boolean setHint(@Nullable BrokerIdentity broker) {
        if (Objects.equals(hint, broker)) return false;
        hint = broker;
        remainingTickCount = 1 + (wasHinted ? random.nextInt(MAX_MOVE_DELAY_TICKS) : 0);
        wasHinted = true;
        tryCount = 0;
        return true;
    }

    boolean hasHint() {
        return hint != null;
    }

    String getAddress() {
        return hint != null ? hint.getAddress() : addresses.getPreferredAddress();
    }

    /** A hinted address can lead to another broker, or even to another cluster, as seen from this client. */
    boolean isReachedBy(BrokerStream stream) {
        return hint != null ? stream.getIncarnation() == hint.getIncarnation() : stream.address.equals(getAddress());
    }

    /** Returns the name of the broker at the preferred address. Empty if unknown, or if all clients share one address. */
    String getConfiguredName() {
        return configuredName;
    }

    void recordIdentity(String address, BrokerIdentity broker) {
        if (addresses.hasAlternatives() && address.equals(addresses.getPreferredAddress()))
            configuredName = broker.getName();
    }

    void recordSuccess() {
        tryCount = 0;
    }

    /** Returns whether a try is due. */
    boolean countTickUntilTry() {
        if (remainingTickCount == 0) {
            int minTicks = MIN_RETRY_TICKS << (hint == null ? 0 : Math.min(tryCount, MAX_RETRY_DOUBLINGS));
            remainingTickCount = random.nextInt(minTicks, 2 * minTicks);
        }
        if (--remainingTickCount > 0) return false;
        tryCount++;
        return true;
    }
}
