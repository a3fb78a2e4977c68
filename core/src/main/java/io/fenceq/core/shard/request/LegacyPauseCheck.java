package io.fenceq.core.shard.request;

import io.fenceq.core.format.RowDigest;
import io.fenceq.core.shard.LaterPartitionProbe;
import io.fenceq.core.shard.ReconciliationSteps;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.split.Split;
import java.util.Set;

/**
 * Does for one pause from before 0.5.0 what {@code MovedKeyReconciler} does for all others: such a pause is in no index, so
 * only a request for its key finds it. It ends the pause if a later partition has served the key, and otherwise records the
 * pause's group, which also indexes it. It outlives the request, whose timeout may be shorter than the probe.
 */
final class LegacyPauseCheck extends Operation {
    private final Shard shard;
    private final Split split;
    private final RowDigest keyDigest;
    private boolean hasMoved;

    private LegacyPauseCheck(Shard shard, Split split, RowDigest keyDigest) {
        super(shard.operations);
        this.shard = shard;
        this.split = split;
        this.keyDigest = keyDigest;
    }

    /** Does nothing if a check of the key is running. */
    static void startCheck(Shard shard, Split split, RowDigest keyDigest, byte[] orderingKey) {
        if (!split.probedKeys.add(keyDigest)) return;
        var check = new LegacyPauseCheck(shard, split, keyDigest);
        ReconciliationSteps.runAll(
                shard,
                split.listLaterShards(orderingKey),
                (laterShard, onProbed) -> new LaterPartitionProbe(
                                shard, laterShard, Set.of(keyDigest), unused -> check.hasMoved = true)
                        .start(onProbed),
                () -> shard.operations.execute(check));
    }

    @Override
    public void run() {
        KeyRow key = requireKey(keyDigest);
        if (!isWaiting() && key.hasLegacyPause())
            shard.lifecycle.setKeyPaused(this, key, split.group.getGroupId(), !hasMoved, key.isPauseTemporary);
    }

    @Override
    protected void onEnded() {
        split.probedKeys.remove(keyDigest);
    }
}
