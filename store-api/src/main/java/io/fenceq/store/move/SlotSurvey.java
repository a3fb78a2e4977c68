package io.fenceq.store.move;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.stream.ShardImporter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The used slots of all groups. Brokers and an earlier command may write to intact sets while they are read. The survey ends only
 * once no seal or copy has changed meanwhile, so no copy is ahead of its source and no seal ahead of its target, unless writes are lost.
 *
 * @param leasesByLocation of every slot that has been written
 * @param statesByLocation of those that have a complete state
 */
record SlotSurvey(Map<ShardLocation, LeaseRecord> leasesByLocation, Map<ShardLocation, SlotState> statesByLocation) {
    private static final int PROBES_PER_REQUEST = 8192;

    static SlotSurvey takeSurvey(SlotStore store) throws IOException, InterruptedException {
        Map<ShardLocation, LeaseRecord> leases = readUsedSlots(store);
        while (true) {
            Map<ShardLocation, SlotState> states = new HashMap<>();
            readStates(store, leases, /* areCopies= */ true, states);
            Set<ShardLocation> locations = new LinkedHashSet<>(leases.keySet());
            listTargets(leases).stream()
                    .filter(target -> store.getLayout().hasGroup(target.group()))
                    .forEach(locations::add);
            Map<ShardLocation, LeaseRecord> laterLeases = store.readLeases(locations);
            laterLeases.values().removeIf(lease -> lease.epoch() == 0);
            if (hasOnlyChangesOfBrokers(leases, laterLeases)) {
                readStates(store, laterLeases, /* areCopies= */ false, states);
                return new SlotSurvey(laterLeases, states);
            }
            leases = laterLeases;
        }
    }

    static Map<ShardLocation, LeaseRecord> readUsedSlots(SlotStore store) throws IOException, InterruptedException {
        Map<ShardLocation, LeaseRecord> leasesByLocation = new LinkedHashMap<>();
        for (int group : store.getLayout().listGroups()) {
            for (int start = 0; start < ShardLocation.SLOT_LIMIT; start += PROBES_PER_REQUEST) {
                List<ShardLocation> locations = IntStream.range(
                                start, Math.min(ShardLocation.SLOT_LIMIT, start + PROBES_PER_REQUEST))
                        .mapToObj(slot -> new ShardLocation(group, slot))
                        .toList();
                store.readLeases(locations).forEach((location, lease) -> {
                    if (lease.epoch() > 0) leasesByLocation.put(location, lease);
                });
            }
        }
        return leasesByLocation;
    }

    /** Returns {@code layout} with the latest location of each shard that it or a seal names. It skips those of {@code ignoredTargets} whose sets it lacks. */
    StoreLayout followSeals(StoreLayout layout, Set<ShardLocation> ignoredTargets) {
        return layout.withLocations(listTargets(leasesByLocation).stream()
                .filter(target -> layout.hasGroup(target.group()) || !ignoredTargets.contains(target))
                .toList());
    }

    /** Returns the states of each shard. An initial slot that was never written has an empty one, if {@code layout} names it. */
    List<List<SlotState>> listStatesByShard(StoreLayout layout) {
        List<List<SlotState>> statesByShard = new ArrayList<>();
        for (ShardLocation location : layout.locations()) {
            List<SlotState> states = new ArrayList<>();
            if (location.slot() < layout.getShardCount() && !leasesByLocation.containsKey(location))
                states.add(new SlotState(location, LeaseRecord.INITIAL, ShardHistory.EMPTY));
            statesByShard.add(states);
        }
        leasesByLocation.keySet().stream()
                .map(statesByLocation::get)
                .filter(Objects::nonNull)
                .forEach(state -> statesByShard
                        .get(layout.getShardOfSlot(state.location().slot()))
                        .add(state));
        return statesByShard;
    }

    private static List<ShardLocation> listTargets(Map<ShardLocation, LeaseRecord> leases) {
        return leases.values().stream()
                .map(Seals::findTarget)
                .filter(Objects::nonNull)
                .toList();
    }

    private static void readStates(
            SlotStore store,
            Map<ShardLocation, LeaseRecord> leases,
            boolean areCopies,
            Map<ShardLocation, SlotState> states)
            throws IOException, InterruptedException {
        for (Map.Entry<ShardLocation, LeaseRecord> slot : leases.entrySet()) {
            if (ShardImporter.isImporting(slot.getValue()) != areCopies) continue;
            ShardHistory history = ShardHistory.readHistory(store, slot.getKey(), slot.getValue());
            if (history != null) states.put(slot.getKey(), new SlotState(slot.getKey(), slot.getValue(), history));
        }
    }

    private static boolean hasOnlyChangesOfBrokers(
            Map<ShardLocation, LeaseRecord> leases, Map<ShardLocation, LeaseRecord> laterLeases) {
        return laterLeases.entrySet().stream().allMatch(later -> {
            LeaseRecord lease = leases.get(later.getKey());
            return lease != null
                    && (lease.equals(later.getValue())
                            || (SlotState.isOwned(lease) && SlotState.isOwned(later.getValue())));
        });
    }
}
