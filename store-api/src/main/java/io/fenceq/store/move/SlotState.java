package io.fenceq.store.move;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.stream.ShardImporter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** A slot that has all rows of one state of its shard. */
record SlotState(ShardLocation location, LeaseRecord lease, ShardHistory history) {
    /** Returns whether a broker could serve the slot of {@code lease} without a further hand-over. */
    static boolean isOwned(LeaseRecord lease) {
        return !Seals.isSealed(lease) && !ShardImporter.isImporting(lease);
    }

    /**
     * Returns the states with which a shard could continue. Several mean that each has confirmed commits that the others lack, and
     * that no earlier recovery has decided between them.
     *
     * @param namedLocation the latest one that the layout or a seal names, which wins a tie
     * @param isGroupRecovered whether the operator has accepted the loss of a group's writes
     */
    static List<SlotState> selectSurvivors(
            List<SlotState> states, ShardLocation namedLocation, IntPredicate isGroupRecovered) {
        List<SlotState> latest = new ArrayList<>();
        states.stream()
                .sorted(Comparator.comparing((SlotState state) -> state.location.equals(namedLocation))
                        .thenComparing(state -> isOwned(state.lease))
                        .thenComparing(state -> state.location.slot())
                        .reversed())
                .forEachOrdered(state -> {
                    if (latest.stream().anyMatch(other -> other.history.includes(state.history))) return;
                    latest.removeIf(other -> state.history.includes(other.history));
                    latest.add(state);
                });
        removeUnlessAllMatch(latest, SlotState::isKept);
        // Overlapping recoveries of 0.5.0 have left copies that nothing names, and that no broker has served.
        removeUnlessAllMatch(
                latest, state -> state.history.hasUnknownOrigin() && !state.location.equals(namedLocation));
        // The recovered set has returned to a branch that an earlier recovery had abandoned.
        long lastBranch =
                latest.stream().mapToLong(SlotState::getLastBranch).max().orElse(0);
        latest.removeIf(state -> state.getLastBranch() < lastBranch && isGroupRecovered.test(state.location.group()));
        return latest;
    }

    /** Returns whether an earlier recovery has sealed this slot, because its shard continued without these rows. */
    boolean isKept() {
        return Seals.isSealed(lease) && Seals.findTarget(lease) == null;
    }

    private long getLastBranch() {
        return history.isEmpty() ? 0 : history.versionsByBranch().lastKey();
    }

    private static void removeUnlessAllMatch(List<SlotState> states, Predicate<SlotState> filter) {
        if (!states.stream().allMatch(filter)) states.removeIf(filter);
    }
}
