package io.fenceq.core.gateway.directory;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.Request;

/** Derives the IDs of a change's subrequests from its request ID, so that every gateway gives every copy the same IDs. */
public final class ChangeIds {
    public static final int ID_BYTES = 16;

    private ChangeIds() {}

    static ByteString forLookUp(Request change) {
        return digestSubrequest(change, true);
    }

    /** Returns the subrequest that applies {@code change}. */
    public static ShardRequest.Builder createRequest(Request change) {
        return ShardRequest.newBuilder().setRequest(change).setChangeId(digestSubrequest(change, false));
    }

    /**
     * Omits what differs between tries. That includes labels: a map has no canonical encoding, and the SQS adapter puts the
     * time of each try into one.
     */
    private static ByteString digestSubrequest(Request change, boolean isLookUp) {
        Request.Builder content = change.toBuilder().clearId().clearTimeoutMillis();
        if (content.hasCreateQueue()) content.getCreateQueueBuilder().clearLabels();
        if (content.hasUpdateQueue()) content.getUpdateQueueBuilder().clearLabels();
        byte[] digest = Hashing.sha256()
                .newHasher()
                .putBoolean(isLookUp)
                .putBytes(content.build().toByteArray())
                .hash()
                .asBytes();
        return ByteString.copyFrom(digest, 0, ID_BYTES);
    }
}
