package io.fenceq.store.raft.rpc;

import com.google.common.base.Strings;
import io.fenceq.store.raft.consensus.CatchUpStatus;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One store node's status, for tools.
 *
 * @param clusterId 0 until the node has joined an initialized cluster
 */
public record NodeStatus(
        String nodeName, long clusterId, boolean isSpaceLow, DiskSpace diskSpace, List<GroupStatus> groups) {
    /** Of the file system that holds the data directory. */
    public record DiskSpace(long freeBytes, long totalBytes) {}

    /**
     * The state of this node's replica of one group.
     *
     * @param canServeReads false while the replica recovers from an empty or old disk
     * @param replicaNames the group's members, sorted, as far as this node knows them
     * @param majorityLoss what remains, while the replica waits for {@code store recover}
     */
    public record GroupStatus(
            boolean isLeader,
            long term,
            @Nullable String leaderName,
            long appliedIndex,
            boolean canServeReads,
            CatchUpStatus catchUp,
            List<String> replicaNames,
            @Nullable String majorityLoss) {}

    /** Returns whether the node has caught up in every group. */
    public boolean isCaughtUp() {
        return groups.stream().allMatch(group -> group.catchUp().isCaughtUp());
    }

    /** Returns the replicas of any group, sorted. The groups differ while a change is partly applied. */
    public List<String> getReplicaNames() {
        return groups.stream()
                .flatMap(group -> group.replicaNames().stream())
                .distinct()
                .sorted()
                .toList();
    }

    public ByteBuf encode(ByteBuf output) {
        Frames.writeString(output, nodeName).writeLong(clusterId).writeBoolean(isSpaceLow);
        output.writeLong(diskSpace.freeBytes()).writeLong(diskSpace.totalBytes());
        return Lists.writeList(output, groups, group -> {
            output.writeBoolean(group.isLeader()).writeLong(group.term());
            Frames.writeString(output, Strings.nullToEmpty(group.leaderName()));
            output.writeLong(group.appliedIndex()).writeBoolean(group.canServeReads());
            CatchUpStatus catchUp = group.catchUp();
            output.writeBoolean(catchUp.isCaughtUp())
                    .writeLong(catchUp.copiedBytes())
                    .writeLong(catchUp.checkpointBytes());
            Lists.writeStrings(output, group.replicaNames());
            Frames.writeString(output, Strings.nullToEmpty(group.majorityLoss()));
        });
    }

    public static NodeStatus decode(ByteBuf input) {
        return new NodeStatus(
                Frames.readString(input),
                input.readLong(),
                input.readBoolean(),
                new DiskSpace(input.readLong(), input.readLong()),
                Lists.readList(
                        input,
                        () -> new GroupStatus(
                                input.readBoolean(),
                                input.readLong(),
                                Strings.emptyToNull(Frames.readString(input)),
                                input.readLong(),
                                input.readBoolean(),
                                new CatchUpStatus(input.readBoolean(), input.readLong(), input.readLong()),
                                Lists.readStrings(input),
                                Strings.emptyToNull(Frames.readString(input)))));
    }
}
