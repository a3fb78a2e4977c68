package io.fenceq.core.gateway.directory;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.SqsQueues;
import io.fenceq.protocol.v1.Request;
import java.util.Map;
import java.util.TreeMap;

/** Derives the IDs of a change's subrequests from its request ID, so that every gateway gives every copy the same IDs. */
public final class ChangeIds {
    public static final int ID_BYTES = 16;

    private ChangeIds() {}

    /** Returns a subrequest that has only the IDs for finding the queue of {@code change}. */
    static ShardRequest.Builder forLookUp(Call call, Request change) {
        return identifySubrequest(call, change, true);
    }

    /** Returns a subrequest that has only the IDs of the step with which every copy of {@code change} begins in the catalog. */
    public static ShardRequest.Builder forFirstStep(Call call, Request change) {
        return identifySubrequest(call, change, change.hasDeleteQueue() || change.hasUpdateOrderingKey());
    }

    /** Returns the subrequest that applies {@code change}. */
    public static ShardRequest.Builder createRequest(Call call, Request change) {
        return identifySubrequest(call, change, false).setRequest(change);
    }

    /** Omits what differs between tries. changeId is the key of a stored row, so its inputs are part of the row format. */
    private static ShardRequest.Builder identifySubrequest(Call call, Request change, boolean isLookUp) {
        Request.Builder content = change.toBuilder().clearId().clearTimeoutMillis();
        if (content.hasCreateQueue()) content.getCreateQueueBuilder().clearLabels();
        if (content.hasUpdateQueue()) content.getUpdateQueueBuilder().clearLabels();
        ByteString changeId = finishDigest(Hashing.sha256()
                .newHasher()
                .putBoolean(isLookUp)
                .putBytes(content.build().toByteArray()));

        Hasher exactHasher = Hashing.sha256().newHasher().putBytes(changeId.toByteArray());
        putText(exactHasher, call.principal.name());
        Map<String, String> labels = new TreeMap<>(change.getCreateQueue().getLabelsMap());
        labels.putAll(change.getUpdateQueue().getLabelsMap());
        labels.forEach((name, value) -> {
            putText(exactHasher, name);
            putText(exactHasher, SqsQueues.isTimestampLabel(name) ? "" : value);
        });
        return ShardRequest.newBuilder().setChangeId(changeId).setExactChangeId(finishDigest(exactHasher));
    }

    private static void putText(Hasher hasher, String text) {
        hasher.putInt(text.length()).putUnencodedChars(text);
    }

    private static ByteString finishDigest(Hasher hasher) {
        return ByteString.copyFrom(hasher.hash().asBytes(), 0, ID_BYTES);
    }
}
