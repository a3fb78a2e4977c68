package io.fenceq.store.raft.rpc;

import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;

/**
 * The frames between a store client and a store node: a type (1 byte), a request ID (8 bytes) and a body. The
 * transport's wire version covers them. Replies arrive in any order.
 */
public final class Messages {
    /** Request: a group index (4 bytes) and a WriteCodec request. */
    public static final byte WRITE = 1;

    /** Request: a group index (4 bytes) and a ReadCodec request. */
    public static final byte READ = 2;

    /** Request: a {@link Heartbeat}. The reply holds the current view version; only a leader sends one. */
    public static final byte HEARTBEAT = 3;

    /** Request, answered by a {@link #NODE_STATE} push. */
    public static final byte PING = 4;

    /** Request for the {@link ClusterDescription}. */
    public static final byte DESCRIBE_CLUSTER = 5;

    /** Request for the {@link NodeStatus}. */
    public static final byte GET_STATUS = 6;

    /** Request to create the cluster. The empty reply means that it exists. */
    public static final byte INITIALIZE_CLUSTER = 7;

    /** Request: the names of the replicas to add, and of those to remove (two lists of strings). The reply is empty. */
    public static final byte CHANGE_REPLICAS = 8;

    /** Request to a leader: a group index (4 bytes). The reply is a log index and each replica's checksum there. */
    public static final byte COMPARE_CHECKSUMS = 9;

    /**
     * Request to a leader: a group index (4 bytes) and a pause ID (8). It defers the group's writes until {@link #OPEN_EXPORT}, for
     * at most 1 s. The ID 0 defers nothing. The reply is empty.
     */
    public static final byte PAUSE_WRITES = 30;

    /**
     * Request to a leader: a group index (4 bytes), and the ID (8) of a pause that must not have ended, or 0. The reply
     * is the ID (8 bytes) of a new snapshot of the group.
     */
    public static final byte OPEN_EXPORT = 10;

    /** Request: a group index (4 bytes), an export ID (8), a shard (4) and the first key. The reply is an ExportChunk. */
    public static final byte READ_EXPORT = 11;

    /** Request to a leader: a group index (4 bytes), a shard (4), a minimal log index (8) and a cursor. The reply is a {@link StreamChunk}. */
    public static final byte READ_ROWS = 31;

    /**
     * Request to a leader: a group index (4 bytes), the term (8) and index (8) of the last entry that was read, the highest index to
     * read (8), and the shards as a bit set. The reply is {@link LoggedOperations}.
     */
    public static final byte READ_COMMITS = 32;

    /** Request to any replica, without a reply: a group index (4 bytes), a reader ID (8), and the log index (8) from which to keep entries. */
    public static final byte RETAIN_COMMITS = 33;

    /**
     * Request to a leader: a group index (4 bytes) and a timeout in milliseconds (8). It defers the group's writes until {@link
     * #FINISH_CUT} or that timeout. The reply is the ID of that pause (8 bytes), or 0 if another one lasts.
     */
    public static final byte START_CUT = 34;

    /**
     * Request to a leader: a group index (4 bytes) and a pause ID (8). The reply is the term (8 bytes) and index (8) of the last
     * committed entry, or zeros if the pause had ended.
     */
    public static final byte FINISH_CUT = 35;

    /**
     * Request to any replica: a group index (4 bytes) that only routes it, and a list of {@link GroupLeader}s, to which the node sends
     * {@link #START_CUT} and {@link #FINISH_CUT}. The reply is a list of their terms (8 bytes) and indexes (8), which is empty after a failure,
     * and whether every leader has answered (1 byte).
     */
    public static final byte TAKE_CUT = 50;

    /** Request to a leader: a group index (4 bytes). The reply tells whether a continuous backup holds the group's log (1 byte). */
    public static final byte GET_BACKUP_HOLD = 53;

    /**
     * Request: a group index (4 bytes) that only routes it, the name of an {@link OperatorAction} and its arguments (strings). The node
     * writes an audit record, and the reply is empty.
     */
    public static final byte RECORD_ACTION = 54;

    /** Request to a leader: a group index (4 bytes). The reply is the term (8 bytes) and index (8) of its last committed entry. */
    public static final byte READ_END_POSITION = 40;

    /** Lets the groups continue after a loss. Requires the recovery lock. The request and the reply are empty. */
    public static final byte ACCEPT_DATA_LOSS = 12;

    /** Request. The reply tells whether the node refuses brokers' reads and writes until a recovery ends (1 byte). */
    public static final byte GET_RECOVERY_LOCK = 13;

    /** Request: whether to refuse them from now on, also after a restart (1 byte). The reply is empty. */
    public static final byte SET_RECOVERY_LOCK = 14;

    /**
     * Request: the name of another replica (a string). After the empty reply, the node forwards this connection's
     * frames to and from that replica.
     */
    public static final byte OPEN_RELAY = 17;

    /** Request. The reply lists every replica address that the node knows, also those of removed replicas (strings). */
    public static final byte LIST_KNOWN_ADDRESSES = 21;

    /** The name of the only client that may read and write while the recovery lock is set. No broker can have it. */
    public static final String RECOVERY_CLIENT_NAME = "store recover";

    /** Reply with the result. */
    public static final byte RESULT = 64;

    /** Reply with a reason (a string): send the request again, later or to the leader. A write may have been applied. */
    public static final byte RETRY = 65;

    /** Reply with a reason (a string): the request is invalid and had no effect. */
    public static final byte REJECTED = 66;

    /** Push: a {@link NodeState}, after the handshake and after each change. */
    public static final byte NODE_STATE = 67;

    /** Push: a {@link ViewUpdate}. */
    public static final byte VIEW_UPDATE = 68;

    /** The request ID of frames that no reply is matched with. */
    public static final long NO_REQUEST_ID = 0;

    /** How long {@link #START_CUT} defers writes at most. */
    public static final long MAX_CUT_PAUSE_MILLIS = 400;

    /** The leader of this group holds the membership. */
    public static final int MEMBERSHIP_GROUP = 0;

    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int SMALL_BODY_BYTES = 128;

    private Messages() {}

    public static ByteBuf startFrame(byte type, long requestId) {
        return startFrame(type, requestId, SMALL_BODY_BYTES);
    }

    public static ByteBuf startFrame(byte type, long requestId, int expectedBodyBytes) {
        return Frames.allocateFrame(HEADER_BYTES + expectedBodyBytes)
                .writeByte(type)
                .writeLong(requestId);
    }

    public static ByteBuf encodeRetry(long requestId, String reason) {
        return Frames.writeString(startFrame(RETRY, requestId), reason);
    }

    public static ByteBuf encodeRejection(long requestId, String reason) {
        return Frames.writeString(startFrame(REJECTED, requestId), reason);
    }

    /** Returns a reply to no request, which a client takes only as a sign of life. */
    public static ByteBuf encodeKeepAlive() {
        return startFrame(RESULT, NO_REQUEST_ID);
    }
}
