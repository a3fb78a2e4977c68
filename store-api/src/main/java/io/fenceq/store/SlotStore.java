package io.fenceq.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link Store} for commands. Its methods block, repeat a request until its results are definite, and are thread-safe. */
public interface SlotStore {
    StoreLayout getLayout();

    /** See {@link Store#adoptLayout}. */
    void adoptLayout(StoreLayout layout) throws IOException, InterruptedException;

    List<WriteResult> write(int group, List<WriteOperation> operations) throws IOException, InterruptedException;

    List<ReadResult> read(int group, List<ReadOperation> operations) throws IOException, InterruptedException;

    boolean isSpaceLow(int group) throws IOException, InterruptedException;

    default WriteResult writeOperation(int group, WriteOperation operation) throws IOException, InterruptedException {
        return write(group, List.of(operation)).get(0);
    }

    default LeaseRecord readLease(ShardLocation location) throws IOException, InterruptedException {
        return Objects.requireNonNull(readLeases(List.of(location)).get(location));
    }

    /** Sends one request per group. */
    default Map<ShardLocation, LeaseRecord> readLeases(Collection<ShardLocation> locations)
            throws IOException, InterruptedException {
        Map<Integer, List<Integer>> slotsByGroup = locations.stream()
                .collect(Collectors.groupingBy(
                        ShardLocation::group,
                        TreeMap::new,
                        Collectors.mapping(ShardLocation::slot, Collectors.toList())));
        Map<ShardLocation, LeaseRecord> leasesByLocation = new LinkedHashMap<>();
        for (Map.Entry<Integer, List<Integer>> group : slotsByGroup.entrySet()) {
            List<Integer> slots = group.getValue();
            List<WriteResult> results = write(
                    group.getKey(),
                    slots.stream().map(WriteOperation::createLeaseProbe).toList());
            for (int index = 0; index < slots.size(); index++) {
                leasesByLocation.put(
                        new ShardLocation(group.getKey(), slots.get(index)),
                        ((WriteResult.Fenced) results.get(index)).lease());
            }
        }
        return leasesByLocation;
    }

    /** Drops each slot unless its epoch has changed since its lease was read. It sends one request per group. */
    default void dropSlots(Map<ShardLocation, LeaseRecord> leasesByLocation) throws IOException, InterruptedException {
        Map<Integer, List<WriteOperation>> dropsByGroup = new TreeMap<>();
        leasesByLocation.forEach((location, lease) -> dropsByGroup
                .computeIfAbsent(location.group(), unused -> new ArrayList<>())
                .add(Seals.createDrop(location.slot(), lease.epoch())));
        for (Map.Entry<Integer, List<WriteOperation>> drops : dropsByGroup.entrySet())
            write(drops.getKey(), drops.getValue());
    }

    /** Returns the row of {@code key} in a state that includes {@code lease}, or null. The slot must not be sealed. */
    default byte @Nullable [] readValue(ShardLocation location, LeaseRecord lease, byte[] key)
            throws IOException, InterruptedException {
        var get = new ReadOperation.Get(location.slot(), Long.MAX_VALUE, lease.lastSequence(), List.of(key));
        if (!(read(location.group(), List.of(get)).get(0) instanceof ReadResult.Values row))
            throw new IOException("another process has sealed " + location);
        return row.values().get(0);
    }
}
