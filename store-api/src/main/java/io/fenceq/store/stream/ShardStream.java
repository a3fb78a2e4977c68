package io.fenceq.store.stream;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.StoreLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads the rows and commits of shards while the store serves. A reader keeps its own positions, so it can continue in another
 * process, and after a change of the leader.
 *
 * <p>Mutations do not depend on rows. A reader therefore reproduces a shard if, for each {@link RowPage}, it applies the commits
 * through the page's position and then the page's rows.
 *
 * <p>Positions and commits name a shard by its slot. The methods are thread-safe, block, and retry until a timeout.
 */
public interface ShardStream extends AutoCloseable {
    /** A page has at most about this size, or one larger row or log entry. */
    int PAGE_BYTES = 1 << 20;

    /** As a log index, means the end of the log. */
    long END_OF_LOG = Long.MAX_VALUE;

    interface CommitConsumer {
        void acceptPage(CommitPage page) throws IOException, InterruptedException;
    }

    /** Returns a recent layout. */
    StoreLayout getLayout();

    /** Returns the current layout. */
    StoreLayout readLayout() throws IOException, InterruptedException;

    /** Returns the location of each shard in the current layout, with its lease. */
    Map<ShardLocation, LeaseRecord> probeLeases() throws IOException, InterruptedException;

    /** Returns the last committed entry of {@code group}, or an earlier one during a change of its leader. */
    LogPosition readEndPosition(int group) throws IOException, InterruptedException;

    /**
     * Returns the next rows of a recent state. It waits first if reading has been slowing the commits of the shard's group.
     *
     * @param cursor empty for the first page
     * @param minLogIndex the index of the reader's position. Rows of an earlier state would undo commits that it has applied.
     */
    RowPage readRows(ShardLocation location, byte[] cursor, long minLogIndex) throws IOException, InterruptedException;

    /** Like {@link #readRows} for the first page of each of {@code locations}, which are of one group. It may need fewer round trips. */
    default List<RowPage> readFirstPages(List<ShardLocation> locations, long minLogIndex)
            throws IOException, InterruptedException {
        List<RowPage> pages = new ArrayList<>();
        for (ShardLocation location : locations) pages.add(readRows(location, new byte[0], minLogIndex));
        return pages;
    }

    /**
     * Returns the next commits of the shards of {@code after}, from entries up to {@code maxLogIndex}.
     *
     * @throws StreamGapException if the group's log does not continue from {@code after}
     */
    CommitPage readCommits(StreamPosition after, long maxLogIndex) throws IOException, InterruptedException;

    /**
     * Asks the replicas of {@code group} to keep the commits after {@code logIndex}, instead of those of this reader's previous
     * call. They keep no more than for a replica that is down, and forget a reader that stops calling. It does not wait.
     * {@link #END_OF_LOG} ends the hold.
     */
    void retainCommits(long readerId, int group, long logIndex);

    /** Returns whether a continuous backup has asked for commits of {@code group}, and has neither ended that hold nor fallen silent. */
    boolean hasBackupHold(int group) throws IOException, InterruptedException;

    /** Returns the reader ID of the backup's follower with the positive {@code followerId}. Other readers have positive IDs. */
    static long createBackupReaderId(long followerId) {
        return Long.MIN_VALUE | followerId;
    }

    static boolean isBackupReader(long readerId) {
        return readerId < 0;
    }

    /**
     * Returns a position of each group of the current layout, or nothing if a leader did not answer in time. The positions include every commit that was
     * confirmed before this call. If they include a commit, they include all that were visible before it was sent.
     */
    Optional<List<LogPosition>> takeCut() throws IOException, InterruptedException;

    @Override
    void close();

    /** Passes on the commits through {@code end}, and returns that position, or {@code after} if that is later. */
    default StreamPosition readCommitsThrough(StreamPosition after, LogPosition end, CommitConsumer consumer)
            throws IOException, InterruptedException {
        StreamPosition position = after;
        while (position.log().index() < end.index()) {
            CommitPage page = readCommits(position, end.index());
            consumer.acceptPage(page);
            position = page.end();
        }
        LogPosition reached = position.log();
        boolean isSameHistory = reached.index() == end.index()
                ? reached.equals(end)
                : reached.logId() == end.logId() && reached.term() >= end.term();
        if (!isSameHistory) throw new StreamGapException(reached + " and " + end + " are of different histories");
        return position;
    }
}
