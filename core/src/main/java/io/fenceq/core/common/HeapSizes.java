package io.fenceq.core.common;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.Request;
import java.util.List;

/** Estimates the heap size of parsed data, in which many short strings take far more than their encoding. */
public final class HeapSizes {
    /** The object headers of a string and its array, and a reference to it. */
    private static final int STRING_OVERHEAD_BYTES = 56;

    /** A header or a label, without its characters. */
    public static final int MAP_ENTRY_OVERHEAD_BYTES = 48 + 2 * STRING_OVERHEAD_BYTES;

    private HeapSizes() {}

    public static long estimateStrings(List<String> strings) {
        long byteCount = 0;
        for (String text : strings) byteCount += STRING_OVERHEAD_BYTES + text.length();
        return byteCount;
    }

    public static long estimateLabels(QueueDescriptor queue) {
        return queue.getLabelsCount() == 0
                ? 0
                : queue.getSerializedSize() + (long) queue.getLabelsCount() * MAP_ENTRY_OVERHEAD_BYTES;
    }

    public static long estimateRequest(Request request) {
        long entryCount = switch (request.getOperationCase()) {
            case ENQUEUE_TASK -> request.getEnqueueTask().getHeadersCount();
            case ENQUEUE_TASKS -> countHeaders(request.getEnqueueTasks().getTasksList());
            case CREATE_QUEUE -> request.getCreateQueue().getLabelsCount();
            case UPDATE_QUEUE -> request.getUpdateQueue().getLabelsCount();
            default -> 0;
        };
        long selectorCount = request.getLeaseTasks().getQueuesCount();
        return request.getSerializedSize()
                + entryCount * MAP_ENTRY_OVERHEAD_BYTES
                + selectorCount * STRING_OVERHEAD_BYTES;
    }

    private static int countHeaders(List<EnqueueTaskRequest> tasks) {
        int headerCount = 0;
        for (int index = 0; index < tasks.size(); index++)
            headerCount += tasks.get(index).getHeadersCount();
        return headerCount;
    }
}
