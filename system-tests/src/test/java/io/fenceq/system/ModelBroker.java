package io.fenceq.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.system.CallOrderModel.Outage;
import io.fenceq.system.SdkApplication.Task;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Serves enqueues and lookups from {@link CallOrderModel}s, on streams and over HTTP. A queue's name ends in ".KEY". */
final class ModelBroker extends FenceqGrpc.FenceqImplBase implements AutoCloseable {
    private static final long HEARTBEAT_MILLIS = 100;

    final Map<String, CallOrderModel> modelsByKey = new ConcurrentHashMap<>();

    private final Set<StreamObserver<ServerFrame>> streams = new HashSet<>();
    private final ScheduledExecutorService heartbeats = Executors.newSingleThreadScheduledExecutor();
    private final Server grpcServer;
    private final HttpServer httpServer;

    ModelBroker() throws IOException {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        grpcServer =
                NettyServerBuilder.forAddress(address).addService(this).build().start();
        httpServer = HttpServer.create(address, 1_000);
        httpServer.createContext("/", this::answerHttpRequest);
        httpServer.start();
        var unused = heartbeats.scheduleAtFixedRate(this::sendHeartbeats, 0, HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
    }

    String getAddress(boolean usesHttp) {
        return "127.0.0.1:" + (usesHttp ? httpServer.getAddress().getPort() : grpcServer.getPort());
    }

    @Override
    public synchronized StreamObserver<ClientFrame> openStream(StreamObserver<ServerFrame> stream) {
        // With a handler, a frame to a cancelled stream is dropped instead of throwing.
        ((ServerCallStreamObserver<ServerFrame>) stream).setOnCancelHandler(() -> {});
        streams.add(stream);
        stream.onNext(ServerFrame.getDefaultInstance());
        return new StreamObserver<>() {
            @Override
            public void onNext(ClientFrame frame) {
                answerFrame(stream, frame);
            }

            @Override
            public void onError(Throwable cause) {
                closeStream(stream);
            }

            @Override
            public void onCompleted() {
                closeStream(stream);
            }
        };
    }

    @Override
    public void close() {
        heartbeats.shutdownNow();
        grpcServer.shutdownNow();
        httpServer.stop(0);
    }

    private synchronized void sendHeartbeats() {
        streams.forEach(stream -> stream.onNext(ServerFrame.getDefaultInstance()));
    }

    private synchronized void closeStream(StreamObserver<ServerFrame> stream) {
        if (streams.remove(stream)) stream.onCompleted();
    }

    private synchronized void answerFrame(StreamObserver<ServerFrame> stream, ClientFrame frame) {
        ServerFrame.Builder reply = ServerFrame.newBuilder();
        for (Request request : frame.getRequestsList()) {
            Response.Builder success = Response.newBuilder();
            Response.Builder response = executeRequest(request, success)
                    .map(code -> Problems.createResponse(code, "scripted").toBuilder())
                    .orElse(success);
            reply.addResponses(response.setId(request.getId()));
        }
        stream.onNext(reply.build());
    }

    private Optional<ErrorCode> executeRequest(Request request, Response.Builder success) {
        switch (request.getOperationCase()) {
            case GET_QUEUE -> {
                String queue = request.getGetQueue().getQueue();
                success.getGetQueueBuilder().setQueue(queue).setOrderingGroup(CallOrderModel.getGroup(queue));
                return lookUpQueue(queue);
            }
            case GET_TASK -> {
                success.getGetTaskBuilder().setTaskId(1);
                return lookUpTask(new Task(
                        request.getGetTask().getQueue(), request.getGetTask().getTaskKey()));
            }
            case ENQUEUE_TASK -> {
                success.getEnqueueTaskBuilder().setTaskId(1);
                return enqueueTasks(List.of(request.getEnqueueTask()));
            }
            default -> {
                List<EnqueueTaskRequest> tasks = request.getEnqueueTasks().getTasksList();
                tasks.forEach(task -> success.getEnqueueTasksBuilder()
                        .addResultsBuilder()
                        .getTaskBuilder()
                        .setTaskId(1));
                return enqueueTasks(tasks);
            }
        }
    }

    private void answerHttpRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode request = SdkDriver.JSON.readTree(exchange.getRequestBody());
            Map<String, ?> response = request.has("tasks")
                    ? Map.of("results", enqueueHttpTasks(request.get("tasks")))
                    : lookUpPath(exchange.getRequestURI().getPath().split("/", 6));
            byte[] body = SdkDriver.JSON.writeValueAsBytes(response);
            exchange.sendResponseHeaders(response.containsKey("code") ? 409 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    /** {@code segments} are those of /healthz, /v1/queues/QUEUE or /v1/queues/QUEUE/tasks/TASK_KEY. */
    private Map<String, ?> lookUpPath(String[] segments) {
        if (segments.length < 4) return Map.of();
        String queue = segments[3];
        return (segments.length == 4 ? lookUpQueue(queue) : lookUpTask(new Task(queue, segments[5])))
                .map(ModelBroker::formatProblem)
                .orElse(Map.of("orderingGroup", CallOrderModel.getGroup(queue), "state", "ready"));
    }

    private List<?> enqueueHttpTasks(JsonNode fields) {
        List<EnqueueTaskRequest> tasks = fields.valueStream()
                .map(task -> EnqueueTaskRequest.newBuilder()
                        .setQueue(task.get("queue").asText())
                        .setTaskKey(task.get("taskKey").asText())
                        .setOrderingKey(task.get("orderingKey").asText())
                        .putHeaders(
                                "traceparent", task.at("/headers/traceparent").asText())
                        .build())
                .toList();
        Map<String, Optional<ErrorCode>> codesByKey = tasks.stream()
                .collect(Collectors.groupingBy(
                        EnqueueTaskRequest::getOrderingKey,
                        Collectors.collectingAndThen(Collectors.toList(), this::enqueueTasks)));
        Map<String, Object> success = Map.of("taskId", "1", "partition", 0, "duplicate", false, "state", "ready");
        return tasks.stream()
                .map(task -> codesByKey
                        .get(task.getOrderingKey())
                        .map(code -> Map.of("problem", formatProblem(code)))
                        .orElse(Map.of("task", success)))
                .toList();
    }

    private Optional<ErrorCode> enqueueTasks(List<EnqueueTaskRequest> tasks) {
        return findModel(tasks.get(0).getQueue()).enqueueTasks(tasks);
    }

    private Optional<ErrorCode> lookUpQueue(String queue) {
        return findModel(queue).outage == Outage.NONE ? Optional.empty() : Optional.of(ErrorCode.UNAVAILABLE);
    }

    private Optional<ErrorCode> lookUpTask(Task task) {
        boolean isCommitted = findModel(task.queue()).isCommitted(task);
        return lookUpQueue(task.queue())
                .or(() -> isCommitted ? Optional.empty() : Optional.of(ErrorCode.TASK_NOT_FOUND));
    }

    private CallOrderModel findModel(String queue) {
        return modelsByKey.get(queue.substring(queue.lastIndexOf('.') + 1));
    }

    private static Map<String, Object> formatProblem(ErrorCode code) {
        return Map.of(
                "code", code.name(), "retryable", Problems.create(code, "").getRetryable());
    }
}
