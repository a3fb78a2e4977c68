package io.fenceq.simulation.runtime;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.memory.InMemoryShardStream;
import io.fenceq.store.memory.ShardModel;
import io.fenceq.store.stream.ImportProgress;
import io.fenceq.store.stream.ShardImporter;
import io.fenceq.store.stream.ShardStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The slots of a {@link SimulatedStore} whose shards move: the logs from which they are copied, and the invariants of a move. A removed
 * replica set keeps answering, and a later one can get its index, so groups are numbered by their set's ID here.
 */
public final class SimulatedCopies {
    /** The sets have the IDs from 1 to this. */
    public static final int SET_COUNT = 4;

    private final int shardCount;
    private final InMemoryShardStream logs;
    private final List<ShardModel> expectedShards = new ArrayList<>();
    private final Map<Integer, ShardLocation> lastLocationsByShard = new HashMap<>();
    private final Map<Integer, Long> lastEpochsByShard = new HashMap<>();
    private final Set<ShardLocation> importedLocations = new HashSet<>();
    private int moveCount;

    SimulatedCopies(StoreLayout layout, long seed) {
        shardCount = layout.getShardCount();
        logs = new InMemoryShardStream(seed, shardCount, SET_COUNT * layout.groupsPerSet());
        for (int shard = 0; shard < shardCount; shard++) expectedShards.add(new ShardModel());
    }

    /** Returns the number that the group of {@code layout} has here, or -1 if the layout lacks it. */
    public static int toStoredGroup(StoreLayout layout, int group) {
        ReplicaSetEntry set = layout.findSet(layout.getSetIndex(group));
        return set == null ? -1 : (int) (set.id() - 1) * layout.groupsPerSet() + group % layout.groupsPerSet();
    }

    public ShardStream getLogs() {
        return logs;
    }

    /** Returns how often brokers have continued with a shard in another slot. */
    public int getMoveCount() {
        return moveCount;
    }

    /** Call it before the store applies {@code operations}. */
    void applyRequest(int storedGroup, List<WriteOperation> operations) {
        Map<Integer, LeaseRecord> leasesBySlot = new HashMap<>();
        for (WriteOperation operation : operations) {
            var location = new ShardLocation(storedGroup, operation.shard());
            LeaseRecord lease = leasesBySlot.getOrDefault(
                    location.slot(), logs.getCopy(location).getLease());
            LeaseRecord next = LeaseRules.decideWrite(lease, operation).lease();
            leasesBySlot.put(location.slot(), next);
            checkState(
                    !Seals.isDropped(next)
                            || Seals.findTarget(next) != null
                            || !location.equals(lastLocationsByShard.get(location.slot() % shardCount)),
                    "a live slot was dropped: %s",
                    location);
            if (operation.shard() == LayoutRow.SLOT || next.lastSequence() == lease.lastSequence()) continue;
            if (isBroker(lease)) checkCommit(location, (WriteOperation.Commit) operation);
            else importedLocations.add(location);
        }
        logs.appendEntry(storedGroup, operations);
    }

    static boolean isBroker(LeaseRecord lease) {
        return !ShardImporter.isImporting(lease) && !Seals.isFrozen(lease) && !Seals.isSealed(lease);
    }

    private void checkCommit(ShardLocation location, WriteOperation.Commit commit) {
        int shard = location.slot() % shardCount;
        ShardModel expected = expectedShards.get(shard);
        ShardLocation last = lastLocationsByShard.put(shard, location);
        Long lastEpoch = lastEpochsByShard.put(shard, commit.epoch());
        boolean hasMoved = last != null && !last.equals(location);
        if (hasMoved) {
            moveCount++;
            checkState(location.isAfter(last), "brokers commit to both %s and %s", last, location);
            checkState(commit.epoch() > lastEpoch, "the epoch of %s is not above %s", location, lastEpoch);
        }
        if (importedLocations.remove(location) || hasMoved) {
            ShardModel copy = logs.getCopy(location);
            long timeMillis = copy.getLease().shardTimeMillis();
            Map<String, String> rows = copy.describeRows();
            rows.remove(HexFormat.of().formatHex(ImportProgress.createKey()));
            var difference = Maps.difference(expected.describeRows(timeMillis), rows);
            checkState(difference.areEqual(), "%s has lost or outdated rows: %s", location, difference);
        }
        commit.mutations().forEach(expected);
    }
}
