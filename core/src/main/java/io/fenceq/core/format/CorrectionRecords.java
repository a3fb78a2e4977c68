package io.fenceq.core.format;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fenceq.core.proto.CorrectionRecord;
import org.jspecify.annotations.Nullable;

/**
 * Derives {@code LeasedTask.correction_id}. Within a step it depends only on the payload, and not on the corrections before it, which a
 * restore can undo. Downstream systems store the resulting keys, so the formula must never change. See journal/correction-ids.md.
 */
public final class CorrectionRecords {
    /** Lower IDs are the counts of 0.5.0. The TypeScript SDK of that release accepts none above {@link Integer#MAX_VALUE}. */
    private static final int MIN_DERIVED_ID = 1 << 16;

    private CorrectionRecords() {}

    /** Returns 0 if the step has the idempotency key of its first payload. */
    public static int getId(@Nullable CorrectionRecord record) {
        if (record == null) return 0;
        return record.hasId() ? record.getId() : record.getCount();
    }

    /** Returns the record after {@code newPayload} has replaced the different {@code oldPayload}. */
    public static CorrectionRecord addCorrection(MutableTaskRecord task, ByteString oldPayload, ByteString newPayload) {
        CorrectionRecord previous = task.corrections;
        CorrectionRecord.Builder record = previous == null ? CorrectionRecord.newBuilder() : previous.toBuilder();
        if (!record.hasId())
            record.setFirstPayloadDigest(computeDigest(oldPayload)).setFirstId(getId(previous));
        long digest = computeDigest(newPayload);
        int id = digest == record.getFirstPayloadDigest() ? record.getFirstId() : deriveId(digest);
        // The provider must see a new key even if two digests collide.
        if (id == getId(previous)) id = deriveId(id - MIN_DERIVED_ID + 1L);
        return record.setId(id)
                .setCount(task.getCorrectionCount() + 1)
                .setEntryId(task.getEntryId())
                .build();
    }

    private static int deriveId(long digest) {
        return MIN_DERIVED_ID + Math.floorMod(digest, Integer.MAX_VALUE - MIN_DERIVED_ID);
    }

    private static long computeDigest(ByteString payload) {
        return Hashing.sha256().hashBytes(payload.asReadOnlyByteBuffer()).asLong();
    }
}
