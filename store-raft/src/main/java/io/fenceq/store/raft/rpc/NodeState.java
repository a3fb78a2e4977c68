package io.fenceq.store.raft.rpc;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What a client needs to route requests.
 *
 * @param leaderTermByGroup for each group, the term in which the node leads it, or {@link #NOT_LEADER}
 * @param replicaAddresses host:port of every replica that this node knows of
 */
public record NodeState(List<Long> leaderTermByGroup, boolean isSpaceLow, List<String> replicaAddresses) {
    public static final long NOT_LEADER = 0;

    public ByteBuf encode(ByteBuf output) {
        Lists.writeList(output, leaderTermByGroup, output::writeLong).writeBoolean(isSpaceLow);
        return Lists.writeStrings(output, replicaAddresses);
    }

    public static NodeState decode(ByteBuf input) {
        return new NodeState(Lists.readList(input, input::readLong), input.readBoolean(), Lists.readStrings(input));
    }
}
