package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.common.Timers;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeaseTasksResponse;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves LeaseTasks requests, and repeats the result of a known request ID. */
final class Polls {
    /** How long a finished poll is remembered for its request ID, or for notices of hand-outs that it lost. */
    private static final long MEMORY_TIME = 300 * SECOND;

    private static final int MAX_REMEMBERED_RECEIPTS_PER_PENDING_ENQUEUE = 8;

    /** A request ID is chosen by the client, so it repeats a result only for the same caller, worker and queues. */
    private record RequestKey(String principalName, String requestId, String workerId, List<String> queues) {}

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

    private record Memory(long expiryNanos, int weight, Runnable forget) {}

    final WorkerPools pools;

    private final QueueDirectory directory;
    private final TaskRequests taskRequests;
    private final Set<PollSession> activeSessions = new LinkedHashSet<>();
    private final Map<RequestKey, Exchange> exchangesByKey = new HashMap<>();
    private final ArrayDeque<Memory> memories = new ArrayDeque<>();
    private final Timers.Timer memoryTimer;
    private long memoryWeight;
    private boolean isDraining;

    Polls(WorkerPools pools, QueueDirectory directory, TaskRequests taskRequests) {
        this.pools = pools;
        this.directory = directory;
        this.taskRequests = taskRequests;
        memoryTimer = pools.context.timers.create(this::trimMemories);
    }

    /** Returns the action to run if the caller disconnects. */
    Runnable leaseTasks(Principal principal, LeaseTasksRequest request, Consumer<Response> callback) {
        RequestKey key = request.getRequestId().isEmpty()
                ? null
                : new RequestKey(
                        principal.name(),
                        request.getRequestId(),
                        request.getWorkerId(),
                        List.copyOf(request.getQueuesList()));
        Exchange known = key == null ? null : exchangesByKey.get(key);
        if (known != null && known.receipts != null) {
            repeatLeases(principal, known.receipts, callback);
            return () -> {};
        }
        Exchange exchange = known == null ? new Exchange() : known;
        answer(exchange, createResponse(List.of()));
        exchange.callback = callback;
        if (known == null) {
            if (key != null) exchangesByKey.put(key, exchange);
            startPoll(principal, request, key, exchange);
        }
        return () -> {
            if (exchange.callback != callback) return;
            answer(exchange, Problems.createResponse(ErrorCode.UNAVAILABLE, "the caller disconnected"));
            if (exchange.session != null) exchange.session.finish();
        };
    }

    void startDraining() {
        isDraining = true;
        List.copyOf(activeSessions).forEach(PollSession::stopWaiting);
    }

    /** Returns an attempt that no client has seen. If this fails, its lease expires. */
    void releaseTask(String receipt) {
        var release = ReleaseTaskRequest.newBuilder().setReceipt(receipt);
        taskRequests.routeByReceipt(
                new Call(pools.context, Principal.ANONYMOUS, response -> {}),
                Request.newBuilder().setReleaseTask(release).build());
    }

    private void startPoll(
            Principal principal, LeaseTasksRequest request, @Nullable RequestKey key, Exchange exchange) {
        var resolution = new Call(pools.context, principal, failure -> {
            if (key != null) exchangesByKey.remove(key);
            answer(exchange, failure);
        });
        List<String> names = request.getQueuesList().stream()
                .filter(name -> !Selectors.isPrefix(name))
                .toList();
        Steps.<String, QueueRoute>runAll(
                names, (name, onRoute) -> directory.resolve(resolution, name, onRoute), routes -> {
                    var session = new PollSession(this, request, finished -> finishPoll(finished, key, exchange));
                    exchange.session = session;
                    activeSessions.add(session);
                    session.start(
                            names.size() < request.getQueuesCount() ? pools.router.getLinks() : findOwners(routes));
                    if (exchange.callback == null) session.finish();
                    else if (isDraining) session.stopWaiting();
                });
    }

    private Collection<OwnerLink> findOwners(List<QueueRoute> routes) {
        return pools.router.findOwners(routes).stream()
                .map(pools.router::openLink)
                .filter(Objects::nonNull)
                .toList();
    }

    private void finishPoll(PollSession session, @Nullable RequestKey key, Exchange exchange) {
        activeSessions.remove(session);
        exchange.session = null;
        List<LeasedTask> tasks = session.takeTasks();
        if (session.mayHaveLostHandOut()) remember(1 + tasks.size(), () -> pools.removeSession(session));
        else pools.removeSession(session);
        if (exchange.callback == null) {
            for (LeasedTask task : tasks) releaseTask(task.getReceipt());
        }
        if (key != null && (tasks.isEmpty() || exchange.callback == null)) {
            exchangesByKey.remove(key);
        } else if (key != null) {
            exchange.receipts = tasks.stream().map(LeasedTask::getReceipt).toList();
            remember(tasks.size(), () -> exchangesByKey.remove(key));
        }
        answer(exchange, createResponse(tasks));
    }

    /** Asks the owners again, which returns only the attempts that are still open, each with a new lease. */
    private void repeatLeases(Principal principal, List<String> receipts, Consumer<Response> callback) {
        var call = new Call(pools.context, principal, callback);
        Steps.<String, Optional<LeasedTask>>runAll(
                receipts,
                (receipt, onTask) -> {
                    var claim =
                            ExtendLeaseRequest.newBuilder().setReceipt(receipt).setReturnTask(true);
                    Call part = call.createPart(response -> {
                        if (response.getProblem().getRetryable()) call.reply(response);
                        else if (response.hasProblem()) onTask.accept(Optional.empty());
                        else onTask.accept(Optional.of(response.getExtendLease().getTask()));
                    });
                    taskRequests.routeByReceipt(
                            part, Request.newBuilder().setExtendLease(claim).build());
                },
                tasks -> call.reply(
                        createResponse(tasks.stream().flatMap(Optional::stream).toList())));
    }

    private void remember(int weight, Runnable forget) {
        memories.add(new Memory(pools.context.getNanos() + MEMORY_TIME, weight, forget));
        memoryWeight += weight;
        trimMemories();
    }

    private void trimMemories() {
        long maxWeight =
                (long) MAX_REMEMBERED_RECEIPTS_PER_PENDING_ENQUEUE * pools.context.options.maxPendingEnqueues();
        while (!memories.isEmpty()) {
            Memory oldest = memories.element();
            if (memoryWeight <= maxWeight && oldest.expiryNanos > pools.context.getNanos()) {
                memoryTimer.scheduleBy(oldest.expiryNanos);
                return;
            }
            memoryWeight -= memories.remove().weight;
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
