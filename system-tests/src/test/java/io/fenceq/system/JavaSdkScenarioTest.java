package io.fenceq.system;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.ClientSecurity;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.OrderingKeySuspendedException;
import io.fenceq.client.StepRequest;
import io.fenceq.client.Task;
import io.fenceq.client.TaskFailedException;
import io.fenceq.client.TaskReleasedException;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.Worker;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.TaskStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

class JavaSdkScenarioTest extends SdkScenarios {
    @Override
    SdkDriver startDriver() {
        return new JavaDriver();
    }

    private static final class UnreadableException extends RuntimeException {
        @Override
        public String getMessage() {
            throw new UnreadableException();
        }
    }

    static final class JavaDriver extends SdkDriver {
        private final Map<String, CompletableFuture<Void>> handlersByTaskKey = new ConcurrentHashMap<>();
        private FenceqClient client;
        private Worker worker;
        private volatile Task latestTask;

        @Override
        void sendCommand(JsonNode command) {
            var unused = execute(command).whenComplete((result, failure) -> {
                String text = failure != null ? describeFailure(failure) : result instanceof String name ? name : "OK";
                receiveEvent(JSON.createObjectNode()
                        .put("id", command.get("id").asInt())
                        .put("result", text));
            });
        }

        private CompletableFuture<?> execute(JsonNode command) {
            String queue = command.path("queue").asText();
            switch (command.get("type").asText()) {
                case "connect" -> client = connectClient(command);
                case "enqueueTask" -> {
                    return client.enqueueTaskAsync(queue, createTask(command))
                            .thenApply(response -> response.getDuplicate() ? "DUPLICATE" : "OK");
                }
                case "enqueueTasks" -> {
                    List<TaskRequest> tasks = command.get("tasks")
                            .valueStream()
                            .map(JavaDriver::createTask)
                            .toList();
                    if (command.has("isAsync"))
                        return CompletableFuture.allOf(
                                client.enqueueTasksAsync(queue, tasks).toArray(CompletableFuture[]::new));
                    return CompletableFuture.supplyAsync(() -> client.enqueueTasks(queue, tasks));
                }
                case "resumeOrderingKey" ->
                    client.resumeOrderingKey(queue, command.get("orderingKey").asText());
                case "startWorker" -> {
                    worker = client.startAsyncWorker(List.of(queue), createWorkerOptions(command), this::handleTask);
                    return worker.whenConnected();
                }
                case "continueTask" ->
                    latestTask.continueWith(
                            queue, StepRequest.of(command.get("payload").asText()));
                case "runTaskNow" -> client.getAdmin().runTaskNow(getTask(command), "");
                case "rescheduleTask" -> client.getAdmin().rescheduleTask(getTask(command), Instant.now(), "");
                case "finishTask" -> finishTask(command);
                case "shutdownWorker" -> {
                    return worker.shutdown();
                }
                default -> throw new IllegalArgumentException("unknown command: " + command);
            }
            return CompletableFuture.completedFuture(null);
        }

        private static FenceqClient connectClient(JsonNode command) {
            List<String> addresses = JSON.convertValue(command.get("addresses"), new TypeReference<>() {});
            try {
                return FenceqClient.connect(ClientOptions.of(addresses)
                        .withPreferredAddress(addresses.get(0))
                        .withDirectRouting(command.get("directRouting").asBoolean())
                        .withCallTimeout(Duration.ofMillis(
                                command.get("callTimeoutMillis").asLong()))
                        .withSecurity(
                                !command.has("tlsCaFile")
                                        ? ClientSecurity.NONE
                                        : ClientSecurity.NONE
                                                .withTls(Path.of(
                                                        command.get("tlsCaFile").asText()))
                                                .withTokenFile(Path.of(
                                                        command.get("tokenFile").asText()))));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private TaskStatus getTask(JsonNode command) {
            return client.getTask(
                    command.get("queue").asText(), command.get("taskKey").asText(), null);
        }

        private static TaskRequest createTask(JsonNode command) {
            TaskRequest task = TaskRequest.of(
                            command.get("taskKey").asText(),
                            command.get("payload").asText())
                    .withOrderingKey(command.get("orderingKey").asText())
                    .withTraceContext(JSON.convertValue(command.get("traceContext"), new TypeReference<>() {}));
            return command.has("scheduleAt")
                    ? task.withScheduleAt(
                            Instant.ofEpochMilli(command.get("scheduleAt").asLong()))
                    : task;
        }

        private static WorkerOptions createWorkerOptions(JsonNode command) {
            return WorkerOptions.getDefaults()
                    .withConcurrency(command.get("concurrency").asInt())
                    .withLeaseDuration(
                            Duration.ofMillis(command.get("leaseMillis").asLong()))
                    .withAttemptTimeout(Duration.ofMillis(
                            command.get("attemptTimeoutMillis").asLong()));
        }

        private CompletableFuture<Void> handleTask(Task task) {
            String payload = task.payload().toStringUtf8();
            if (payload.equals("throwUnreadable")) throw new UnreadableException();
            if (payload.equals("rejectUnreadable")) return CompletableFuture.failedFuture(new UnreadableException());
            latestTask = task;
            var handler = new CompletableFuture<Void>();
            handlersByTaskKey.put(task.taskKey(), handler);
            ObjectNode event = JSON.createObjectNode()
                    .put("taskKey", task.taskKey())
                    .put("attempt", task.attempt())
                    .put("taskId", String.valueOf(task.taskId()))
                    .put("payload", payload)
                    .put("idempotencyKey", task.idempotencyKey())
                    .set("traceContext", JSON.valueToTree(task.traceContext()));
            receiveEvent(event);
            task.addCancellationListener(() -> {
                receiveEvent(event.deepCopy().put("isCancelled", true));
                handler.cancel(false);
            });
            return handler;
        }

        private void finishTask(JsonNode command) {
            CompletableFuture<Void> handler =
                    handlersByTaskKey.get(command.get("taskKey").asText());
            switch (command.get("outcome").asText()) {
                case "throw" -> handler.completeExceptionally(new IllegalStateException("declined"));
                case "retryAfter" ->
                    handler.completeExceptionally(TaskFailedException.retryAfter("declined", Duration.ofHours(1)));
                case "permanent" -> handler.completeExceptionally(TaskFailedException.permanent("declined"));
                case "release" -> handler.completeExceptionally(TaskReleasedException.withDelay(Duration.ZERO));
                case "releaseWithDelay" ->
                    handler.completeExceptionally(TaskReleasedException.withDelay(Duration.ofHours(1)));
                default -> handler.complete(null);
            }
        }

        private static String describeFailure(Throwable failure) {
            if (failure instanceof CompletionException) return describeFailure(failure.getCause());
            if (failure instanceof OrderingKeySuspendedException) return "SUSPENDED";
            return failure instanceof FenceqException exception
                    ? exception.getCode().name()
                    : failure.toString();
        }

        @Override
        public void close() {
            if (worker != null) worker.abort();
            client.close();
        }
    }
}
