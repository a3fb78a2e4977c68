package io.fenceq.store.raft.client;

import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.rpc.Lists;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The outcome of one attempt of a {@link CutCoordinator}.
 *
 * @param positions of each leader's group at one instant, or empty if the attempt has failed
 * @param hasReachedLeaders false if a leader gave no answer, so that another coordinator may do better
 */
public record CutResult(List<Position> positions, boolean hasReachedLeaders) {
    static final CutResult LATE = new CutResult(List.of(), true);
    static final CutResult UNREACHABLE = new CutResult(List.of(), false);

    public void encode(ByteBuf output) {
        Lists.writeList(
                output, positions, entry -> output.writeLong(entry.getTerm()).writeLong(entry.getIndex()));
        output.writeBoolean(hasReachedLeaders);
    }

    static CutResult decode(ByteBuf input) {
        return new CutResult(
                Lists.readList(input, () -> Positions.of(input.readLong(), input.readLong())), input.readBoolean());
    }
}
