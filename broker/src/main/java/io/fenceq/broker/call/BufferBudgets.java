package io.fenceq.broker.call;

import io.fenceq.broker.http.CallerClass;
import io.fenceq.broker.http.ConnectionBudget;
import io.fenceq.core.common.MemoryBudget;
import java.util.Map;

/** The memory for authenticated clients' input, for their unread output, and for all that connections hold. */
public record BufferBudgets(MemoryBudget input, MemoryBudget output, Map<CallerClass, ConnectionBudget> connections) {
    public static BufferBudgets create(long limitBytes, int eventLoopCount) {
        return new BufferBudgets(
                new MemoryBudget(limitBytes),
                new MemoryBudget(limitBytes),
                ConnectionBudget.createBudgets(limitBytes, eventLoopCount));
    }
}
