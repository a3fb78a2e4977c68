package io.fenceq.store.raft.rpc;

import io.fenceq.store.raft.consensus.LeaderZones;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What a client needs to route requests.
 *
 * @param leaderTermByGroup for each group, the term in which the node leads it, or {@link #NOT_LEADER}
 * @param groupsWithWriterBehind the groups that the node leads, and whose rows arrive faster than its disk takes them
 * @param isRecoveryLocked whether the node refuses reads and writes until a recovery has finished
 * @param replicas every replica that this node knows of
 * @param preferredGroups the groups that the node leads whenever it is healthy and no earlier leader zone is
 * @param zone empty if the node has none
 * @param slowReason why the node gives up its leadership as slow, or empty
 */
public record NodeState(
        List<Long> leaderTermByGroup,
        boolean isSpaceLow,
        boolean isSpaceCritical,
        List<Integer> groupsWithWriterBehind,
        boolean isRecoveryLocked,
        List<Endpoint> replicas,
        List<Integer> preferredGroups,
        String zone,
        LeaderZones leaderZones,
        String slowReason) {
    public static final long NOT_LEADER = 0;

    public ByteBuf encode(ByteBuf output) {
        Lists.writeList(output, leaderTermByGroup, output::writeLong)
                .writeBoolean(isSpaceLow)
                .writeBoolean(isSpaceCritical);
        Lists.writeList(output, groupsWithWriterBehind, output::writeInt).writeBoolean(isRecoveryLocked);
        Lists.writeEndpoints(output, replicas);
        Frames.writeString(Lists.writeList(output, preferredGroups, output::writeInt), zone);
        Lists.writeStrings(output, leaderZones.names());
        return Frames.writeString(output, slowReason);
    }

    public static NodeState decode(ByteBuf input) {
        return new NodeState(
                Lists.readList(input, input::readLong),
                input.readBoolean(),
                input.readBoolean(),
                Lists.readList(input, input::readInt),
                input.readBoolean(),
                Lists.readEndpoints(input),
                Lists.readList(input, input::readInt),
                Frames.readString(input),
                new LeaderZones(Lists.readStrings(input)),
                Frames.readString(input));
    }
}
