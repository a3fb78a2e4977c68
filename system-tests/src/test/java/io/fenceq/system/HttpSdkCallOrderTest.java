package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceq.system.SdkApplication.Task;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Checks random calls against a scripted broker that refuses requests, loses responses and commits late. Any request may
 * commit, so its uncommitted tasks must be the first ones of their ordering group and key, in the order of first calls.
 */
@EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
class HttpSdkCallOrderTest {
    /** The name of a queue begins with that of its group. */
    private static final List<String> QUEUES = List.of("pay.charges", "pay.refunds", "mail.receipts");

    private static final int KEY_COUNT = 100;
    private static final List<String> PROBLEM_CODES = List.of("UNAVAILABLE", "OUTCOME_UNKNOWN", "TASK_KEY_CONFLICT");

    private final Map<String, SdkApplication> applicationsByKey = new ConcurrentHashMap<>();
    private final Set<Task> committedTasks = ConcurrentHashMap.newKeySet();
    private final Map<String, List<Task>> lateTasksByKey = new HashMap<>();
    private final List<String> violations = new CopyOnWriteArrayList<>();
    private final Random faults = new Random(1);
    private volatile boolean hasFaults = true;

    /** The driver of PYTHON_THREADS does not keep the order of its blocking calls. */
    @ParameterizedTest
    @EnumSource(names = "PYTHON_THREADS", mode = EnumSource.Mode.EXCLUDE)
    @Timeout(120)
    void sendsTasksInOrderOfFirstCalls(HttpSdk sdk, @TempDir Path directory) throws Exception {
        HttpServer broker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_000);
        broker.createContext("/", this::answerRequest);
        broker.start();
        ExecutorService executor = Executors.newCachedThreadPool();
        try (SdkDriver driver = sdk.startDriver(Redirect.DISCARD)) {
            Map<String, ?> options = Map.of(
                    "addresses", List.of("127.0.0.1:" + broker.getAddress().getPort()),
                    "callTimeoutMillis", 300,
                    "tokenFile",
                            Files.writeString(directory.resolve("token"), "ID.secret")
                                    .toString());
            assertEquals("OK", driver.runCommand("connect", options).get());
            List<Future<?>> runs = new ArrayList<>();
            for (int seed = 0; seed < KEY_COUNT; seed++) {
                var application = new SdkApplication(driver, "key-" + seed);
                applicationsByKey.put("key-" + seed, application);
                var random = new Random(seed);
                runs.add(executor.submit(() -> makeRandomCalls(application, random)));
            }
            for (Future<?> run : runs) run.get();
            hasFaults = false;
            checkThatReplayEndsSuspensions();
        } finally {
            executor.shutdownNow();
            broker.stop(0);
        }
        assertEquals(List.of(), violations);
    }

    private Void makeRandomCalls(SdkApplication application, Random random) throws Exception {
        application.enqueueTask(application.createTask(QUEUES.get(0)));
        int queueCount = 1 + random.nextInt(QUEUES.size());
        for (int step = 0; step < 30; step++) {
            Task earlierTask = application.tasks.get(random.nextInt(application.tasks.size()));
            switch (random.nextInt(9)) {
                case 0 -> application.enqueueTask(earlierTask);
                case 1 -> application.enqueueTasks(earlierTask, application.createTask(earlierTask.queue()));
                case 2 -> application.enqueueTasks(application.createTask(earlierTask.queue()), earlierTask);
                case 3, 4 -> application.awaitResults();
                case 5 -> application.repeatFailedCalls();
                default -> application.enqueueTask(application.createTask(QUEUES.get(random.nextInt(queueCount))));
            }
        }
        application.awaitResults();
        return null;
    }

    private void checkThatReplayEndsSuspensions() throws Exception {
        Set<String> results = new HashSet<>();
        for (SdkApplication application : applicationsByKey.values()) {
            assertTrue(committedTasks.containsAll(application.confirmedTasks), "a confirmed task is not committed");
            results.addAll(application.results);
            for (String queue : QUEUES) application.createTask(queue);
        }
        assertTrue(
                results.containsAll(List.of("OK", "SUSPENDED", "OUTCOME_UNKNOWN", "TASK_KEY_CONFLICT")), "" + results);
        // A replay can exceed the short call timeout, and is then repeated.
        for (boolean hasReplayed = true; hasReplayed; ) {
            hasReplayed = false;
            for (SdkApplication application : applicationsByKey.values())
                hasReplayed |= application.repeatFailedCalls();
            for (SdkApplication application : applicationsByKey.values()) application.awaitResults();
        }
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode request = SdkDriver.JSON.readTree(exchange.getRequestBody());
            Map<String, ?> response = request.has("tasks")
                    ? Map.of("results", enqueueTasks(request.get("tasks")))
                    : lookUp(exchange.getRequestURI().getPath().split("/", 6));
            if (injectsFault(15)) return; // Closes the connection.
            boolean isProxyError = injectsFault(15);
            byte[] body = SdkDriver.JSON.writeValueAsBytes(isProxyError ? "Bad Gateway" : response);
            exchange.sendResponseHeaders(isProxyError ? 502 : response.containsKey("code") ? 404 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    /** {@code segments} are those of /healthz, /v1/queues/QUEUE or /v1/queues/QUEUE/tasks/TASK_KEY. */
    private Map<String, ?> lookUp(String[] segments) {
        if (segments.length < 4) return Map.of();
        if (segments.length == 4) return Map.of("orderingGroup", getGroup(segments[3]));
        boolean isCommitted = committedTasks.contains(new Task(segments[3], segments[5]));
        return isCommitted ? Map.of("taskId", "1", "state", "ready") : createProblem("TASK_NOT_FOUND");
    }

    private List<?> enqueueTasks(JsonNode tasks) {
        Map<String, List<Task>> tasksByKey = new LinkedHashMap<>();
        for (JsonNode task : tasks) {
            tasksByKey
                    .computeIfAbsent(task.get("orderingKey").asText(), key -> new ArrayList<>())
                    .add(new Task(
                            task.get("queue").asText(), task.get("taskKey").asText()));
        }
        Map<String, Map<String, ?>> resultsByKey = new HashMap<>();
        tasksByKey.forEach((key, keyTasks) -> resultsByKey.put(key, enqueueAtomically(key, keyTasks)));
        return tasks.findValuesAsText("orderingKey").stream()
                .map(resultsByKey::get)
                .toList();
    }

    private Map<String, ?> enqueueAtomically(String key, List<Task> tasks) {
        List<Task> newTasks = tasks.stream()
                .filter(task -> !committedTasks.contains(task))
                .distinct()
                .toList();
        SdkApplication application = applicationsByKey.get(key);
        synchronized (application) {
            List<Task> expectedTasks = application.tasks.stream()
                    .filter(task ->
                            getGroup(task.queue()).equals(getGroup(tasks.get(0).queue())))
                    .filter(task -> !committedTasks.contains(task))
                    .limit(newTasks.size())
                    .toList();
            if (!expectedTasks.equals(newTasks)) violations.add("sent " + newTasks + ", expected " + expectedTasks);
        }
        if (faults.nextBoolean()) committedTasks.addAll(lateTasksByKey.getOrDefault(key, List.of()));
        if (injectsFault(3)) {
            String code = PROBLEM_CODES.get(faults.nextInt(PROBLEM_CODES.size()));
            if (code.equals("OUTCOME_UNKNOWN")) lateTasksByKey.put(key, tasks);
            return Map.of("problem", createProblem(code));
        }
        committedTasks.addAll(tasks);
        return Map.of("task", Map.of("taskId", "1", "partition", 0, "duplicate", newTasks.isEmpty(), "state", "ready"));
    }

    private boolean injectsFault(int period) {
        return hasFaults && faults.nextInt(period) == 0;
    }

    private static Map<String, ?> createProblem(String code) {
        return Map.of("code", code, "retryable", !code.startsWith("TASK_"), "detail", "scripted");
    }

    private static String getGroup(String queue) {
        return queue.substring(0, queue.indexOf('.'));
    }
}
