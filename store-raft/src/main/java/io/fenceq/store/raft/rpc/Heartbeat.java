package io.fenceq.store.raft.rpc;

import io.fenceq.store.Member;
import io.netty.buffer.ByteBuf;

/**
 * A member's liveness report.
 *
 * @param viewVersion the version of the sender's view, or 0
 * @param viewDigest the digest of that view's members; see {@link Members#computeDigest}
 * @param isViewOutdated whether the sender missed an update, and cannot apply further deltas
 * @param isInView whether the sender's view includes the sender's name
 * @param extraTimeoutMillis by how much the sender's timeout is extended, because it expects to pause
 */
public record Heartbeat(
        Member member,
        long viewVersion,
        long viewDigest,
        int viewMemberCount,
        boolean isViewOutdated,
        boolean isInView,
        int extraTimeoutMillis) {
    /** Brokers send a heartbeat at least this often, times {@code MembershipView.getHeartbeatFactor}. */
    public static final long INTERVAL_MILLIS = 200;

    /** The long timeout of a silent member, times {@code MembershipView.getHeartbeatFactor}. */
    public static final long SILENCE_TIMEOUT_MILLIS = 1_200;

    public ByteBuf encode(ByteBuf output) {
        return Members.writeMember(output, member)
                .writeLong(viewVersion)
                .writeLong(viewDigest)
                .writeInt(viewMemberCount)
                .writeBoolean(isViewOutdated)
                .writeBoolean(isInView)
                .writeInt(extraTimeoutMillis);
    }

    public static Heartbeat decode(ByteBuf input) {
        return new Heartbeat(
                Members.readMember(input),
                input.readLong(),
                input.readLong(),
                input.readInt(),
                input.readBoolean(),
                input.readBoolean(),
                input.readInt());
    }
}
