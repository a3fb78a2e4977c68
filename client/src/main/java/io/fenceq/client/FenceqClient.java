package io.fenceq.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SendSignalRequest;
import io.fenceq.protocol.v1.SendSignalResponse;
import io.fenceq.protocol.v1.TaskStatus;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Enqueues tasks, administers queues and starts workers. Thread-safe; one client per process is enough. It connects at
 * the first call, sends enqueues to their owners, and fails over between the brokers.
 *
 * <p>A call is retried until it has a definite result or reaches the call timeout, and then fails with a {@link
 * FenceqException}. Futures complete on an event loop, so their dependents must not block.
 */
public final class FenceqClient implements AutoCloseable {
    private final ClientOptions options;
    private final ClientResources resources;
    private final Producer producer;
    private final CallInbox inbox;
    private final Set<Worker> workers = ConcurrentHashMap.newKeySet();
    private final Object closeLock = new Object();
    private @Nullable ClientEnvironment workerEnvironment;
    private long startedWorkerCount;
    private boolean isClosed;

    private FenceqClient(ClientOptions options) {
        this.options = options;
        this.resources = Objects.requireNonNullElseGet(options.getResources(), () -> ClientResources.create(1));
        ClientEnvironment environment =
                resources.createEnvironment(options.getSecurity(), /* sharesConnections= */ false);
        this.producer = ClientAssembly.createProducer(environment, options);
        this.inbox = new CallInbox(environment);
    }

    /** {@code addresses} are brokers as host:port, separated by commas. */
    public static FenceqClient connect(String addresses) {
        return connect(ClientOptions.of(Splitter.on(',').trimResults().splitToList(addresses)));
    }

    public static FenceqClient connect(ClientOptions options) {
        return new FenceqClient(options);
    }

    /** Returns after the task is committed. See {@link #enqueueTaskAsync}. */
    @CanIgnoreReturnValue
    public EnqueueTaskResponse enqueueTask(String queue, TaskRequest task) {
        return BlockingCalls.await(() -> enqueueTaskAsync(queue, task));
    }

    /**
     * Enqueues {@code task}; the future completes after the commit. Tasks with one ordering key and ordering group are
     * committed in call order. If one fails, the later ones fail with {@link OrderingKeySuspendedException} until all
     * earlier tasks, the rejected ones included, are committed or {@link #resumeOrderingKey} is called.
     * Cancelling the future does not stop the call.
     */
    public CompletableFuture<EnqueueTaskResponse> enqueueTaskAsync(String queue, TaskRequest task) {
        EnqueueTaskRequest request = task.toProto(queue);
        var result = new CompletableFuture<EnqueueTaskResponse>();
        inbox.add(() -> producer.enqueueTask(request, result));
        return result;
    }

    /** Returns once every task has its result, and throws the first failure. See {@link #enqueueTasksAsync}. */
    @CanIgnoreReturnValue
    public List<EnqueueTaskResponse> enqueueTasks(String queue, List<TaskRequest> tasks) {
        return BlockingCalls.await(() -> {
            List<CompletableFuture<EnqueueTaskResponse>> results = enqueueTasksAsync(queue, tasks);
            return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
                    .handle((ignored, failure) ->
                            results.stream().map(CompletableFuture::join).toList());
        });
    }

    /**
     * Enqueues {@code tasks} like successive calls of {@link #enqueueTaskAsync}, except that those with one ordering key,
     * at most 1,000 and 4 MiB, are committed atomically: if one is refused, all are. Returns one future per task.
     */
    public List<CompletableFuture<EnqueueTaskResponse>> enqueueTasksAsync(String queue, List<TaskRequest> tasks) {
        List<EnqueueTaskRequest> requests =
                tasks.stream().map(task -> task.toProto(queue)).toList();
        List<CompletableFuture<EnqueueTaskResponse>> results = requests.stream()
                .map(request -> new CompletableFuture<EnqueueTaskResponse>())
                .toList();
        inbox.add(() -> producer.enqueueTasks(requests, results));
        return results;
    }

    /**
     * Accepts enqueues for {@code orderingKey} again after one to {@code queue} has failed. If its outcome was unknown,
     * the failed task can still be committed, after later ones.
     */
    public void resumeOrderingKey(String queue, String orderingKey) {
        requireNonNull(queue, "queue");
        requireNonNull(orderingKey, "orderingKey");
        inbox.add(() -> producer.resumeOrderingKey(queue, orderingKey));
    }

    /** Calls {@link #resumeOrderingKey} for every suspended key. */
    public void resumeAllOrderingKeys() {
        inbox.add(producer::resumeAllOrderingKeys);
    }

    /** Creates a queue with default settings, or confirms an identical one. */
    @CanIgnoreReturnValue
    public Queue createQueue(String queue, String orderingGroup) {
        return createQueue(CreateQueueRequest.newBuilder()
                .setQueue(queue)
                .setOrderingGroup(orderingGroup)
                .build());
    }

    @CanIgnoreReturnValue
    public Queue createQueue(CreateQueueRequest request) {
        return call(Request.newBuilder().setCreateQueue(request)).getCreateQueue();
    }

    public Queue getQueue(String queue) {
        return call(Request.newBuilder()
                        .setGetQueue(GetQueueRequest.newBuilder().setQueue(queue)))
                .getGetQueue();
    }

    /** {@code orderingKey} is needed to find a keyed task in a queue with several partitions. */
    public TaskStatus getTask(String queue, String taskKey, @Nullable String orderingKey) {
        return waitForTask(queue, taskKey, orderingKey, Duration.ZERO);
    }

    /**
     * Like {@link #getTask}, but first waits until the task is completed, cancelled or dead-lettered, or until {@code wait},
     * at most 60 s, has passed. The status has the task's result if the token has the action read-payload.
     */
    public TaskStatus waitForTask(String queue, String taskKey, @Nullable String orderingKey, Duration wait) {
        GetTaskRequest.Builder request =
                GetTaskRequest.newBuilder().setQueue(queue).setTaskKey(taskKey);
        if (!wait.isZero()) request.setWaitMillis(wait.toMillis());
        if (orderingKey != null) request.setOrderingKey(orderingKey);
        return call(Request.newBuilder().setGetTask(request)).getGetTask();
    }

    /**
     * Gives a task the signal {@code name}, which it keeps until a step {@linkplain StepRequest#withAwaitedSignal awaits} it.
     * Returns after the commit. A repeat with the same payload is a duplicate. See {@link #getTask} for {@code orderingKey}.
     */
    @CanIgnoreReturnValue
    public SendSignalResponse sendSignal(
            String queue, String taskKey, @Nullable String orderingKey, String name, ByteString payload) {
        var signal = SendSignalRequest.newBuilder()
                .setQueue(queue)
                .setTaskKey(taskKey)
                .setName(name)
                .setPayload(payload);
        if (orderingKey != null) signal.setOrderingKey(orderingKey);
        return call(Request.newBuilder().setSendSignal(signal)).getSendSignal();
    }

    /** Returns the operations that change queues, and that inspect and repair tasks. */
    public FenceqAdmin getAdmin() {
        return new FenceqAdmin(this::call);
    }

    /**
     * Runs any operation of the API, with retries and in no particular order. An enqueue made this way is not ordered
     * with other calls. A problem fails the future with a {@link FenceqException}.
     */
    public CompletableFuture<Response> callAsync(Request request) {
        requireNonNull(request, "request");
        var result = new CompletableFuture<Response>();
        inbox.add(() -> producer.call(request, result));
        return result;
    }

    private Response call(Request.Builder request) {
        return BlockingCalls.await(() -> callAsync(request.build()));
    }

    /** Starts a worker for {@code queue}: a name, or a prefix ending in "*". */
    public Worker startWorker(String queue, WorkerOptions workerOptions, TaskHandler handler) {
        return startWorker(List.of(queue), workerOptions, handler);
    }

    public Worker startWorker(List<String> queues, WorkerOptions workerOptions, TaskHandler handler) {
        return startAsyncWorker(
                queues, workerOptions, new BlockingHandlerAdapter(this, handler, resources.getHandlerExecutor()));
    }

    /** Starts a worker that needs no thread of its own. */
    public synchronized Worker startAsyncWorker(
            List<String> queues, WorkerOptions workerOptions, AsyncTaskHandler handler) {
        checkState(!isClosed, "the client is closed");
        int groupSize = options.getWorkersPerConnection();
        if (startedWorkerCount++ % groupSize == 0)
            workerEnvironment = resources.createEnvironment(options.getSecurity(), groupSize > 1);
        ClientEnvironment environment = requireNonNull(workerEnvironment);
        var session = ClientAssembly.createWorkerSession(environment, options, queues, workerOptions, handler);
        var worker = new Worker(environment, session);
        workers.add(worker);
        var unused = session.whenTerminated().whenComplete((result, refusal) -> workers.remove(worker));
        environment.execute(session::start);
        return worker;
    }

    /** {@linkplain Worker#shutdown Shuts down} this client's workers, then waits for the result of every call. */
    @Override
    public void close() {
        BlockingCalls.checkMayBlock();
        synchronized (this) {
            // The first caller is waiting for this handler.
            if (isClosed && BlockingHandlerAdapter.isInHandler(this)) return;
        }
        // A concurrent caller, such as a shutdown hook, must not return before the first.
        synchronized (closeLock) {
            synchronized (this) {
                if (isClosed) return;
                isClosed = true;
            }
            workers.stream().map(Worker::shutdown).toList().forEach(CompletableFuture::join);
            inbox.close(producer::shutdown);
            producer.whenTerminated().join();
            if (options.getResources() == null) resources.close();
        }
    }
}
