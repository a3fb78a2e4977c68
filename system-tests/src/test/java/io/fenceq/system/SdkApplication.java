package io.fenceq.system;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** The enqueues of one ordering key, as an application makes them that repeats failed calls only now and then. */
final class SdkApplication {
    static final String PAYLOAD = "IBAN-DE02120300000000202051";

    record Task(String queue, String taskKey) {}

    /** In the order of their first calls. */
    final List<Task> tasks = new ArrayList<>();

    final Set<Task> confirmedTasks = new LinkedHashSet<>();
    final List<String> results = new ArrayList<>();

    private final SdkDriver sdk;
    private final String key;
    private final List<Map.Entry<List<Task>, CompletableFuture<String>>> pendingCalls = new ArrayList<>();

    SdkApplication(SdkDriver sdk, String key) {
        this.sdk = sdk;
        this.key = key;
    }

    synchronized Task createTask(String queue) {
        var task = new Task(queue, key + "/" + tasks.size());
        tasks.add(task);
        return task;
    }

    void enqueueTask(Task task) {
        pendingCalls.add(Map.entry(List.of(task), sdk.runCommand("enqueueTask", formatTask(task))));
    }

    /** The tasks must share a queue. */
    void enqueueTasks(Task... batch) {
        List<?> fields = Stream.of(batch).map(this::formatTask).toList();
        pendingCalls.add(Map.entry(
                List.of(batch), sdk.runCommand("enqueueTasks", Map.of("queue", batch[0].queue(), "tasks", fields))));
    }

    /** Returns whether there was a task without a successful call. */
    boolean repeatFailedCalls() {
        List<Task> failedTasks =
                tasks.stream().filter(task -> !confirmedTasks.contains(task)).toList();
        failedTasks.forEach(this::enqueueTask);
        return !failedTasks.isEmpty();
    }

    void awaitResults() throws ExecutionException, InterruptedException {
        for (var call : pendingCalls) {
            String result = call.getValue().get();
            results.add(result);
            if (result.equals("OK") || result.equals("DUPLICATE")) confirmedTasks.addAll(call.getKey());
        }
        pendingCalls.clear();
    }

    private Map<String, ?> formatTask(Task task) {
        return Map.of(
                "queue", task.queue(),
                "taskKey", task.taskKey(),
                "orderingKey", key,
                "payload", PAYLOAD,
                "traceContext", Map.of());
    }
}
