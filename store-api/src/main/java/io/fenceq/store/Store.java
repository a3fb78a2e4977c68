package io.fenceq.store;

import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * A broker's connection to a fenced, ordered key-value store. Each shard has its own key space and {@link LeaseRecord}.
 *
 * <p>One thread calls all methods, and every callback runs on that thread, never before the call that registered it
 * returns. No method blocks. The store finds leaders and reconnects by itself. It may apply a write more than once,
 * and in any order relative to other requests; the conditions of {@link WriteOperation} make that safe.
 */
public interface Store extends AutoCloseable {
    /** The limit on the mutations of one write request, and on the values that one read request asks for. */
    int MAX_REQUEST_BYTES = 32 << 20;

    /** Keys are compared as unsigned bytes. A key whose first byte is at least this value is never scanned. */
    int FIRST_UNSCANNED_KEY_BYTE = 0x80;

    /** A hint for speed only: keys whose first byte is at least this value are very numerous and long-lived. */
    int FIRST_RETAINED_KEY_BYTE = 0xC0;

    /** Returns the layout that was found when connecting, or the last one of {@link #adoptLayout}. Any thread may call it. */
    StoreLayout getLayout();

    /** Connects to the replica sets of {@code layout}. Requests for the groups of other sets end without a definite result. */
    default void adoptLayout(StoreLayout layout) {}

    /**
     * Applies {@code operations}, which all belong to shards of {@code group}, in list order and each atomically. Calls
     * {@code callback} once, within the store's timeout, with one result per operation.
     */
    void write(int group, List<WriteOperation> operations, Consumer<List<WriteResult>> callback);

    /** Calls {@code callback} once, within the store's timeout, with one result per operation. */
    void read(int group, List<ReadOperation> operations, Consumer<List<ReadResult>> callback);

    /**
     * Reports that the owner of {@code tenureEpoch} treats the row of {@code key} as absent without reading it. Only the
     * stores of tests use it, to check that answer.
     */
    default void onReadSkipped(int shard, long tenureEpoch, byte[] key) {}

    /** Returns whether {@code group} last reported a nearly full disk. It still accepts writes. */
    boolean isSpaceLow(int group);

    /** Returns whether the space of {@code group} is so low that it is left only for writes which free space. */
    default boolean isSpaceCritical(int group) {
        return false;
    }

    /**
     * Returns whether {@code group} last reported that it has confirmed rows faster than it can store them. Its latency does not show
     * that yet, but further long-lived rows would delay all of its writes.
     */
    default boolean isWriterBehind(int group) {
        return false;
    }

    /** Returns false if the store has reported that it can confirm no write, although it may answer heartbeats. */
    default boolean isWritable() {
        return true;
    }

    /** Returns false while this client knows no leader of some group, as just after its start or after a network partition. */
    default boolean hasReachedAllGroups() {
        return true;
    }

    /** Returns the highest wall-clock time among the reachable nodes of {@code group}, or 0 if none has reported it. */
    default long getWallMillis(int group) {
        return 0;
    }

    /**
     * Returns the groups that a reachable node on this host or in {@code zone} leads while it is healthy, in ascending order.
     * An empty zone matches no node.
     */
    default List<Integer> listNearGroups(String zone) {
        return List.of();
    }

    /**
     * Returns a higher value for a zone that is earlier among the store's leader zones, 0 for any other, and nothing while that
     * is unknown. An empty zone stands for that of a node on this host.
     */
    default OptionalInt findZonePriority(String zone) {
        return OptionalInt.empty();
    }

    /** Returns why a node on this host has given up its leadership as slow, or an empty string. */
    default String getLocalSlowReason() {
        return "";
    }

    /** Returns what each replica last reported, for monitoring. A store that does not report its replicas has none. */
    default List<ReplicaStatus> getReplicaStatuses() {
        return List.of();
    }

    /**
     * Adds, updates or refreshes {@code member}, which is removed when its connection closes or its heartbeats stop.
     * A new process replaces any other incarnation of its name, which then only receives views until the name is free.
     * Calls {@code callback} at most once, with a view that was
     * current after this call began; an unchanged view costs no transfer. A store may ignore the heartbeats of a removed
     * member until the view listener has received a view without it.
     */
    void sendHeartbeat(Member member, Consumer<MembershipView> callback);

    /** Registers the receiver of views that the store pushes between heartbeats. */
    void setViewListener(Consumer<MembershipView> listener);

    @Override
    void close();
}
