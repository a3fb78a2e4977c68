package io.fenceq.client.connection;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The order in which one connection tries the configured addresses. */
final class BrokerAddresses {
    private static final long INITIAL_RECONNECT_MILLIS = 20;
    private static final long MAX_RECONNECT_MILLIS = 1_000;

    private final List<String> addresses;
    private final RandomGenerator random;
    private int index;

    /** Clients return to their first address, because a restarted broker would otherwise stay without any. */
    private int preferredIndex;

    /** The number of addresses taken since a stream last proved stable. */
    private int tryCount;

    private boolean isFirstTry = true;

    BrokerAddresses(ConnectionSettings settings, RandomGenerator random) {
        this.addresses = settings.addresses();
        this.random = random;
        String preferredAddress = settings.preferredAddress();
        index = preferredAddress != null ? addresses.indexOf(preferredAddress) : random.nextInt(addresses.size());
        preferredIndex = index;
    }

    /** Avoids {@code failedAddress}. The first choice is random, so that a stopped broker's clients spread evenly. */
    String takeNextAddress(String failedAddress) {
        if (!isFirstTry) advanceIndex(tryCount == 0 && hasAlternatives() ? random.nextInt(1, addresses.size()) : 1);
        if (addresses.get(index).equals(failedAddress)) advanceIndex(1);
        isFirstTry = false;
        tryCount++;
        return addresses.get(index);
    }

    /** Returns a random address other than {@code address}, or null if there is none. */
    @Nullable
    String drawOtherAddress(String address) {
        List<String> others =
                addresses.stream().filter(other -> !other.equals(address)).toList();
        return others.isEmpty() ? null : others.get(random.nextInt(others.size()));
    }

    void recordStableStream() {
        tryCount = 0;
    }

    boolean isConfigured(String address) {
        return addresses.contains(address);
    }

    boolean hasAlternatives() {
        return addresses.size() > 1;
    }

    boolean hasUntriedAddress() {
        return tryCount < addresses.size();
    }

    /** Returns the backoff once every address has been tried. */
    long drawReconnectDelayMillis() {
        return RetryPolicy.computeBackoffMillis(
                random, INITIAL_RECONNECT_MILLIS, MAX_RECONNECT_MILLIS, tryCount / addresses.size() - 1);
    }

    String getPreferredAddress() {
        return addresses.get(preferredIndex);
    }

    /** If {@code address} is the preferred one, prefers the address taken last instead. */
    void stopPreferring(String address) {
        if (address.equals(getPreferredAddress())) preferredIndex = index;
    }

    private void advanceIndex(int step) {
        index = (index + step) % addresses.size();
    }

    @Override
    public String toString() {
        return String.join(",", addresses);
    }
}
