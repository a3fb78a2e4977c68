package io.fenceq.core.gateway.directory;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Context;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies the catalog's descriptor to the partitions of a queue whose owner has refused a request. After a split, all requests in
 * flight are refused at once, so those that arrive during a repair share the next one.
 */
final class PartitionRepairs {
    private record Waiter(Call call, Runnable onRepaired) {}

    private final Context context;
    private final QueueDirectory directory;
    /** Has an entry for each running repair. */
    private final Map<String, List<Waiter>> laterWaitersByQueue = new HashMap<>();

    PartitionRepairs(Context context, QueueDirectory directory) {
        this.context = context;
        this.directory = directory;
    }

    /** Calls {@code onRepaired} after a repair that starts no earlier than now, or fails {@code call}. */
    void repairQueue(Call call, String name, Runnable onRepaired) {
        var waiter = new Waiter(call, onRepaired);
        List<Waiter> laterWaiters = laterWaitersByQueue.get(name);
        if (laterWaiters == null) startRepair(name, List.of(waiter));
        else laterWaiters.add(waiter);
    }

    /** The repair ends by the first waiter's deadline. After a retryable error, those with later deadlines repeat their requests. */
    private void startRepair(String name, List<Waiter> waiters) {
        laterWaitersByQueue.put(name, new ArrayList<>());
        Call first = waiters.get(0).call();
        long deadlineNanos = Math.min(first.deadlineNanos, context.getNanos() + Call.TIMEOUT_NANOS);
        Call repair = first.createPart(deadlineNanos, response -> {
            List<Waiter> laterWaiters = requireNonNull(laterWaitersByQueue.remove(name));
            if (!laterWaiters.isEmpty()) startRepair(name, laterWaiters);
            Problem problem = response.getProblem();
            // A repair changes no task, so its own outcome says nothing about those of the requests.
            ErrorCode code = problem.getCode() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : problem.getCode();
            for (Waiter waiter : waiters) {
                if (response.hasProblem() && (!problem.getRetryable() || waiter.call().deadlineNanos <= deadlineNanos))
                    waiter.call().fail(code, problem.getDetail());
                else waiter.onRepaired().run();
            }
        });
        directory.lookUpWithSplits(
                repair,
                name,
                queue -> directory.synchronize(
                        repair,
                        queue,
                        QueueDirectory.SyncPurpose.REPAIR,
                        state -> repair.reply(Response.newBuilder())));
    }
}
