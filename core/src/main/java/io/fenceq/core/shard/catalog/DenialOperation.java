package io.fenceq.core.shard.catalog;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.proto.ChangeRecord;
import io.fenceq.core.proto.RecordDenial;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.row.ChangeRow;

/** Makes a denial the outcome of a change's first step. */
public final class DenialOperation extends RequestOperation {
    public DenialOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        ChangeRow change = requireNonNull(requireOwnChange());
        if (isWaiting()) return;
        RecordDenial denial = request.getRecordDenial();
        ChangeRecord outcome = change.getOutcome();
        if (outcome == null || (denial.getReplacesLookUp() && !outcome.hasProblem()))
            recordChange(change, ChangeRecord.newBuilder().setProblem(denial.getProblem()));
        replyAfterCommit(ShardResponse.newBuilder());
    }
}
