package io.fenceq.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceq.protocol.v1.LeasedTask;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** The formula of {@code LeasedTask.idempotency_key}. Downstream systems store its results, so it must never change. */
public final class IdempotencyKeys {
    private IdempotencyKeys() {}

    public static String computeKey(LeasedTask task) {
        // The getters of bytes would make the message drop its strings, which its other readers need.
        byte[] queue = task.getQueue().getBytes(UTF_8);
        byte[] orderingKey = task.getOrderingKey().getBytes(UTF_8);
        byte[] taskKey = task.getTaskKey().getBytes(UTF_8);
        ByteBuffer input = ByteBuffer.allocate((task.hasCorrectionId() ? 4 : 3) * Integer.BYTES
                        + queue.length
                        + orderingKey.length
                        + taskKey.length)
                .order(ByteOrder.LITTLE_ENDIAN);
        input.putInt(queue.length).put(queue);
        input.putInt(orderingKey.length).put(orderingKey);
        input.putInt(taskKey.length).put(taskKey);
        if (task.hasCorrectionId()) input.putInt(task.getCorrectionId());
        return HexFormat.of()
                .formatHex(Hashing.sha256().hashBytes(input.array()).asBytes());
    }

    public static LeasedTask addKey(LeasedTask task) {
        return task.toBuilder().setIdempotencyKey(computeKey(task)).build();
    }
}
