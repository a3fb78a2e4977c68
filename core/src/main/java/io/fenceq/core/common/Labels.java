package io.fenceq.core.common;

import com.google.common.base.Utf8;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.SqsQueues;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The limits on a queue's labels, which apply to a request and to the result of an update. */
public final class Labels {
    public static final int MAX_COUNT = 128;
    private static final int MAX_BYTES = 32 << 10;

    private Labels() {}

    /** {@code queue} may already be a copy without labels. */
    public static QueueDescriptor removeLabels(QueueDescriptor queue) {
        return queue.getLabelsCount() == 0 ? queue : createPartitionCopy(queue);
    }

    /** {@code queue} is the catalog's descriptor, which has all labels. */
    public static QueueDescriptor createPartitionCopy(QueueDescriptor queue) {
        return queue.toBuilder()
                .clearLabels()
                .setHasRedrivePolicy(SqsQueues.hasRedrivePolicy(queue.getLabelsMap()))
                .build();
    }

    /** Returns the detail of an error, or null if {@code labels} are within the limits. */
    public static @Nullable String findExcess(Map<String, String> labels) {
        long byteCount = 0;
        for (Map.Entry<String, String> label : labels.entrySet()) {
            byteCount += (long) Utf8.encodedLength(label.getKey()) + Utf8.encodedLength(label.getValue());
        }
        return labels.size() <= MAX_COUNT && byteCount <= MAX_BYTES
                ? null
                : labels.size() + " labels of " + byteCount + " bytes exceed the limit of " + MAX_COUNT + " labels and "
                        + MAX_BYTES + " bytes";
    }
}
