package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.HeapSizes;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.request.TaskRequests;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeaseTasksResponse;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves LeaseTasks requests, and repeats the result of a known request ID. */
public final class Polls {
    /** How long a finished poll is remembered for its request ID, or for notices of hand-outs that it lost. */
    private static final long RETENTION_NANOS = 300 * SECOND;

    /** The heap size of a remembered poll without its tasks, and of each task's receipt or attempt ID. */
    private static final int POLL_BYTES = 256;

    private static final int SESSION_BYTES = 1_024;
    private static final int TASK_BYTES = 160;

    /** One request and its retries. */
    private static final class Exchange {
        @Nullable
        PollSession session;
        // The latest caller that still waits.
        @Nullable
        Consumer<Response> callback;

        @Nullable
        List<String> receipts;
    }

    private record RetainedPoll(long expiryNanos, long byteCount, Runnable forget) {}

    final WorkerPools pools;

    private final QueueDirectory directory;
    private final TaskRequests taskRequests;
    private final Set<PollSession> activeSessions = new LinkedHashSet<>();
    private final Map<HashCode, Exchange> exchangesByKey = new HashMap<>();
    private final ArrayDeque<RetainedPoll> retainedPolls = new ArrayDeque<>();
    private final Timers.Timer retentionTimer;
    private long retainedBytes;
    private boolean isDraining;

    public Polls(WorkerPools pools, QueueDirectory directory, TaskRequests taskRequests) {
        this.pools = pools;
        this.directory = directory;
        this.taskRequests = taskRequests;
        retentionTimer = pools.context.timers.create(this::trimRetainedPolls);
    }

    /** Returns the action to run if the caller disconnects. */
    public Runnable leaseTasks(
            Principal principal, LeaseTasksRequest request, long expectedQueueId, Consumer<Response> callback) {
        HashCode key = request.getRequestId().isEmpty() ? null : digestRequest(principal, request);
        Exchange known = key == null ? null : exchangesByKey.get(key);
        if (known != null && known.receipts != null) {
            // Empty once the caller has disconnected.
            var cancellations = new ArrayDeque<Runnable>(List.of(() -> {}));
            repeatLeases(principal, known.receipts, response -> {
                if (request.getReuseRequestId()
                        && !cancellations.isEmpty()
                        && response.equals(createResponse(List.of()))) {
                    exchangesByKey.remove(key, known);
                    cancellations.add(leaseTasks(principal, request, expectedQueueId, callback));
                } else {
                    callback.accept(response);
                }
            });
            return () -> {
                while (!cancellations.isEmpty()) cancellations.remove().run();
            };
        }
        Exchange exchange = known == null ? new Exchange() : known;
        // An empty result would say that no task is ready, and the earlier caller can be the one that still waits.
        answer(
                exchange,
                Problems.createResponse(
                        ErrorCode.UNAVAILABLE, "another poll with the same requestId has replaced this one"));
        exchange.callback = callback;
        if (known == null) {
            if (key != null) exchangesByKey.put(key, exchange);
            startPoll(principal, request, expectedQueueId, key, exchange);
        }
        return () -> {
            if (exchange.callback != callback) return;
            answer(exchange, Problems.createResponse(ErrorCode.UNAVAILABLE, "the caller disconnected"));
            if (exchange.session != null) exchange.session.finish();
        };
    }

    public void startDraining() {
        isDraining = true;
        List.copyOf(activeSessions).forEach(PollSession::stopWaiting);
    }

    /** Returns an attempt that no client has seen. If this fails, its lease expires. */
    void releaseTask(String receipt) {
        releaseTask(receipt, response -> {});
    }

    void releaseTask(String receipt, Consumer<Response> callback) {
        var release = ReleaseTaskRequest.newBuilder().setReceipt(receipt).setUndelivered(true);
        taskRequests.routeByReceipt(
                new Call(pools.context, Principal.ANONYMOUS, callback),
                Request.newBuilder().setReleaseTask(release).build());
    }

    /** A request ID is chosen by the client, so it repeats a result only for the same caller, worker and queues. */
    private static HashCode digestRequest(Principal principal, LeaseTasksRequest request) {
        Hasher hasher = Hashing.sha256().newHasher();
        List<String> identity = List.of(principal.name(), request.getRequestId(), request.getWorkerId());
        for (String text : Iterables.concat(identity, request.getQueuesList())) {
            byte[] bytes = text.getBytes(UTF_8);
            hasher.putInt(bytes.length).putBytes(bytes);
        }
        return hasher.hash();
    }

    private void startPoll(
            Principal principal,
            LeaseTasksRequest request,
            long expectedQueueId,
            @Nullable HashCode key,
            Exchange exchange) {
        var resolution = new Call(pools.context, principal, failure -> {
            if (key != null) exchangesByKey.remove(key);
            answer(exchange, failure);
        });
        List<String> names = request.getQueuesList().stream()
                .filter(name -> !Selectors.isPrefix(name))
                .toList();
        Subrequests.<String, QueueRoute>runAll(
                names, (name, onRoute) -> directory.resolve(resolution, name, expectedQueueId, onRoute), routes -> {
                    Problem refusal = pools.registry.admitPool(request.getQueuesList());
                    if (refusal != null) {
                        resolution.fail(refusal);
                        return;
                    }
                    var session = new PollSession(
                            this,
                            request,
                            names.size() < request.getQueuesCount() ? null : routes,
                            expectedQueueId,
                            finished -> finishPoll(finished, key, exchange));
                    exchange.session = session;
                    activeSessions.add(session);
                    session.start();
                    if (exchange.callback == null) session.finish();
                    else if (isDraining) session.stopWaiting();
                });
    }

    private void finishPoll(PollSession session, @Nullable HashCode key, Exchange exchange) {
        activeSessions.remove(session);
        exchange.session = null;
        List<LeasedTask> tasks = session.takeTasks();
        long taskBytes = (long) TASK_BYTES * tasks.size();
        if (session.mayHaveLostHandOut()) {
            // The session keeps its pool in memory.
            long poolBytes = HeapSizes.estimateStrings(session.pool.selectors);
            retainPoll(SESSION_BYTES + taskBytes + poolBytes, () -> pools.removeSession(session));
        } else {
            pools.removeSession(session);
        }
        if (exchange.callback == null) {
            for (LeasedTask task : tasks) releaseTask(task.getReceipt());
        }
        if (key != null && (tasks.isEmpty() || exchange.callback == null)) {
            exchangesByKey.remove(key);
        } else if (key != null) {
            exchange.receipts = tasks.stream().map(LeasedTask::getReceipt).toList();
            retainPoll(POLL_BYTES + taskBytes, () -> exchangesByKey.remove(key, exchange));
        }
        Problem problem = tasks.isEmpty() ? session.findProblem() : null;
        answer(
                exchange,
                problem == null
                        ? createResponse(tasks)
                        : Response.newBuilder().setProblem(problem).build());
    }

    /** Asks the owners again, which returns only the leases that are still current, and extends them. */
    private void repeatLeases(Principal principal, List<String> receipts, Consumer<Response> callback) {
        var call = new Call(pools.context, principal, callback);
        Subrequests.<String, Optional<LeasedTask>>runAll(
                receipts,
                (receipt, onTask) -> {
                    var claim =
                            ExtendLeaseRequest.newBuilder().setReceipt(receipt).setReturnTask(true);
                    Call part = call.createPart(response -> {
                        if (response.getProblem().getRetryable()) call.reply(response);
                        else if (response.hasProblem()) onTask.accept(Optional.empty());
                        else onTask.accept(Optional.of(response.getExtendLease().getTask()));
                    });
                    taskRequests.repeatLease(
                            part, Request.newBuilder().setExtendLease(claim).build());
                },
                tasks -> call.reply(pools.outputThrottle.replaceIfTooLarge(
                        createResponse(tasks.stream().flatMap(Optional::stream).toList()), ErrorCode.OUTCOME_UNKNOWN)));
    }

    private void retainPoll(long byteCount, Runnable forget) {
        retainedPolls.add(new RetainedPoll(pools.context.getNanos() + RETENTION_NANOS, byteCount, forget));
        retainedBytes += byteCount;
        trimRetainedPolls();
    }

    private void trimRetainedPolls() {
        while (!retainedPolls.isEmpty()) {
            RetainedPoll oldest = retainedPolls.element();
            if (retainedBytes <= pools.context.options.maxPendingBytes()
                    && oldest.expiryNanos > pools.context.getNanos()) {
                retentionTimer.scheduleBy(oldest.expiryNanos);
                return;
            }
            retainedBytes -= retainedPolls.remove().byteCount;
            oldest.forget.run();
        }
    }

    private static void answer(Exchange exchange, Response response) {
        Consumer<Response> callback = exchange.callback;
        exchange.callback = null;
        if (callback != null) callback.accept(response);
    }

    private static Response createResponse(List<LeasedTask> tasks) {
        return Response.newBuilder()
                .setLeaseTasks(LeaseTasksResponse.newBuilder().addAllTasks(tasks))
                .build();
    }
}
