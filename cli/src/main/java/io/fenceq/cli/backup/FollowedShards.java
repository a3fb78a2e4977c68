package io.fenceq.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.stream.CommitPage;
import io.fenceq.store.stream.HandOver;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.stream.RowPage;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.store.stream.StreamGapException;
import io.fenceq.store.stream.StreamPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The positions from which a reader continues with the commits of its shards. A group has one position, except after a shard has moved
 * into it: that shard has its own, until the two meet.
 */
final class FollowedShards {
    record Entry(int group, StreamPosition position) {
        long getIndex() {
            return position.log().index();
        }
    }

    /** Receives the commits of each page, after the positions have been advanced past them. */
    interface CommitListener {
        void onCommits(List<WriteOperation.Commit> commits);
    }

    final List<Entry> entries = new ArrayList<>();

    SortedMap<Integer, LeaseRecord> collectLeases(int shardCount) {
        SortedMap<Integer, LeaseRecord> leasesByShard = new TreeMap<>();
        for (Entry entry : entries)
            entry.position().leasesByShard().forEach((slot, lease) -> leasesByShard.put(slot % shardCount, lease));
        return leasesByShard;
    }

    /** Returns null if {@code shard} is not followed. */
    @Nullable
    ShardLocation findLocation(int shard, int shardCount) {
        for (Entry entry : entries) {
            for (int slot = shard; slot < ShardLocation.SLOT_LIMIT; slot += shardCount) {
                if (entry.position().leasesByShard().containsKey(slot)) return new ShardLocation(entry.group(), slot);
            }
        }
        return null;
    }

    /**
     * Throws if a shard is behind its location or lease in {@code storedLeases}, which the store had before the current positions. Those
     * positions have the seal of every move until then, so only a recovery can cause that.
     */
    void checkLeases(Map<ShardLocation, LeaseRecord> storedLeases, int shardCount) throws StreamGapException {
        Map<Integer, ShardLocation> locationsByShard =
                Maps.uniqueIndex(storedLeases.keySet(), location -> location.slot() % shardCount);
        for (Entry entry : entries) {
            for (Map.Entry<Integer, LeaseRecord> followed :
                    entry.position().leasesByShard().entrySet()) {
                int slot = followed.getKey();
                ShardLocation location = requireNonNull(locationsByShard.get(slot % shardCount));
                LeaseRecord stored = requireNonNull(storedLeases.get(location));
                LeaseRecord replayed = followed.getValue();
                boolean isLeaseBehind =
                        replayed.epoch() < stored.epoch() || replayed.lastSequence() < stored.lastSequence();
                if (slot < location.slot() || (slot == location.slot() && isLeaseBehind)) {
                    throw new StreamGapException("the commits of slot " + slot + " lead to " + replayed
                            + ", but the store has reached " + stored + " in " + location + ", as after a recovery");
                }
            }
        }
    }

    /** Returns the positions of {@code group}, earliest first. */
    List<Entry> listEntries(int group) {
        return entries.stream()
                .filter(entry -> entry.group() == group)
                .sorted(Comparator.comparingLong(Entry::getIndex))
                .toList();
    }

    /** Returns 0 if {@code group} has no position. */
    long getLastIndex(int group) {
        return listEntries(group).stream().mapToLong(Entry::getIndex).max().orElse(0);
    }

    List<Integer> listGroups() {
        return entries.stream().map(Entry::group).distinct().sorted().toList();
    }

    /** Reads one page of each group, and returns whether any has more. */
    boolean readNextPages(ShardStream stream, CommitListener listener) throws IOException, InterruptedException {
        boolean hasMore = false;
        for (int group : listGroups()) {
            List<Entry> known = listEntries(group);
            if (known.isEmpty()) continue;
            readThrough(stream, group, known.get(known.size() - 1).position().log(), listener);
            for (Entry entry : listEntries(group)) hasMore |= readPage(stream, entry, ShardStream.END_OF_LOG, listener);
        }
        return hasMore;
    }

    /** Advances every position to {@code cut}. Returns false if a shard has moved into a group that the cut lacks. */
    boolean readThroughCut(ShardStream stream, List<LogPosition> cut, CommitListener listener)
            throws IOException, InterruptedException {
        Map<Long, LogPosition> endsByLogId = Maps.uniqueIndex(cut, LogPosition::logId);
        while (true) {
            Entry behind = entries.stream()
                    .filter(entry -> !cut.contains(entry.position().log()))
                    .findFirst()
                    .orElse(null);
            if (behind == null) return true;
            LogPosition end = endsByLogId.get(behind.position().log().logId());
            if (end == null) return false;
            if (behind.getIndex() > end.index()) throw createHistoryError(behind, end);
            readThrough(stream, behind.group(), end, listener);
        }
    }

    /** Advances the positions of {@code group} that are before {@code end}, which then form one. */
    void readThrough(ShardStream stream, int group, LogPosition end, CommitListener listener)
            throws IOException, InterruptedException {
        while (true) {
            List<Entry> known = listEntries(group);
            if (known.isEmpty() || known.get(0).getIndex() >= end.index()) break;
            long maxIndex =
                    Math.min(end.index(), known.size() > 1 ? known.get(1).getIndex() : end.index());
            if (maxIndex == known.get(0).getIndex())
                throw createHistoryError(known.get(0), known.get(1).position().log());
            readPage(stream, known.get(0), maxIndex, listener);
        }
        for (Entry entry : listEntries(group)) {
            LogPosition reached = entry.position().log();
            if (reached.index() == end.index() ? !reached.equals(end) : reached.logId() != end.logId())
                throw createHistoryError(entry, end);
        }
    }

    /**
     * Follows the shard of {@code page}, whose group has been read through it. Returns false if the page must be read again, because the
     * shard has moved on, or because the page is older than the shard's move into this group.
     *
     * @param followed where that shard is followed already, or null
     */
    boolean addShard(ShardLocation location, RowPage page, @Nullable ShardLocation followed) {
        for (Entry entry : listEntries(location.group())) {
            LeaseRecord lease = entry.position().leasesByShard().get(location.slot());
            if (lease == null) continue;
            if (entry.getIndex() > page.log().index()
                    || lease.lastSequence() > page.lease().lastSequence()) return false;
            var unused = entry.position().addShard(location.slot(), page);
            return true;
        }
        if (followed != null || Seals.isSealed(page.lease())) return false;
        addPosition(location.group(), new StreamPosition(page.log(), Map.of(location.slot(), page.lease())));
        return true;
    }

    private boolean readPage(ShardStream stream, Entry entry, long maxIndex, CommitListener listener)
            throws IOException, InterruptedException {
        if (!entries.contains(entry)) return true;
        CommitPage page = stream.readCommits(entry.position(), maxIndex);
        List<WriteOperation.Commit> commits = new ArrayList<>();
        Map<Integer, StreamPosition> handOversBySlot = new HashMap<>();
        for (WriteOperation.Commit commit : page.commits()) {
            StreamPosition handOver = HandOver.findPosition(commit);
            if (handOver == null) commits.add(commit);
            else handOversBySlot.put(commit.shard(), handOver);
        }
        Map<Integer, LeaseRecord> leases = new HashMap<>(page.end().leasesByShard());
        List<Entry> movedEntries = new ArrayList<>();
        for (Map.Entry<Integer, LeaseRecord> slot : page.end().leasesByShard().entrySet()) {
            if (!Seals.isSealed(slot.getValue())) continue;
            ShardLocation target = Seals.findTarget(slot.getValue());
            StreamPosition handOver = handOversBySlot.get(slot.getKey());
            if (target == null || handOver == null || !handOver.leasesByShard().containsKey(target.slot()))
                throw new StreamGapException("a recovery has dropped slot " + slot.getKey());
            leases.remove(slot.getKey());
            movedEntries.add(new Entry(target.group(), handOver));
        }
        entries.remove(entry);
        if (!leases.isEmpty())
            addPosition(entry.group(), new StreamPosition(page.end().log(), leases));
        for (Entry moved : movedEntries) addPosition(moved.group(), moved.position());
        listener.onCommits(commits);
        return page.hasMore() || !movedEntries.isEmpty();
    }

    private void addPosition(int group, StreamPosition position) {
        Map<Integer, LeaseRecord> leases = new HashMap<>(position.leasesByShard());
        for (Entry entry : listEntries(group)) {
            if (!entry.position().log().equals(position.log())) continue;
            leases.putAll(entry.position().leasesByShard());
            entries.remove(entry);
        }
        entries.add(new Entry(group, new StreamPosition(position.log(), leases)));
    }

    private static StreamGapException createHistoryError(Entry entry, LogPosition other) {
        return new StreamGapException(entry.position().log() + " and " + other + " are of different histories");
    }
}
