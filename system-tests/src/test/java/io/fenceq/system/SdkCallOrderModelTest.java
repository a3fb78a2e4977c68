package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.system.CallOrderModel.Call;
import io.fenceq.system.CallOrderModel.Outage;
import io.fenceq.system.SdkApplication.Task;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the same seeded sequences of calls, outages and resumes on each SDK, and checks them against {@link CallOrderModel}. Each
 * seed has its own ordering key and queues, so it starts without cached groups. The model permits a timeout of any call.
 */
@Timeout(300)
class SdkCallOrderModelTest {
    private static final int FIRST_SEED = Integer.getInteger("fenceq.firstSeed", 0);
    private static final int SEED_COUNT = 150;
    private static final int STEP_COUNT = 30;
    private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(60);

    @Test
    void javaFollowsModel() throws Exception {
        runSeeds(new JavaSdkScenarioTest.JavaDriver(), /* usesHttp= */ false);
    }

    @Test
    @EnabledIf("io.fenceq.system.TypeScriptSdkScenarioTest#isSdkBuilt")
    void typeScriptFollowsModel() throws Exception {
        runSeeds(TypeScriptSdkScenarioTest.startNodeDriver(), /* usesHttp= */ false);
    }

    /** The driver of PYTHON_THREADS does not keep the order of its blocking calls. */
    @ParameterizedTest
    @EnumSource(names = "PYTHON_THREADS", mode = EnumSource.Mode.EXCLUDE)
    @EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
    void httpSdkFollowsModel(HttpSdk sdk) throws Exception {
        runSeeds(sdk.startDriver(Redirect.DISCARD), /* usesHttp= */ true);
    }

    private static void runSeeds(SdkDriver driver, boolean usesHttp) throws Exception {
        ExecutorService executor = Executors.newCachedThreadPool();
        try (var broker = new ModelBroker();
                driver) {
            Map<String, ?> options = Map.of(
                    "addresses",
                    List.of(broker.getAddress(usesHttp)),
                    "callTimeoutMillis",
                    500,
                    "directRouting",
                    false);
            assertEquals("OK", driver.runCommand("connect", options).get());
            List<Future<?>> runs = new ArrayList<>();
            for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
                var sequence = new RandomSequence(driver, seed);
                broker.modelsByKey.put(sequence.key, sequence.model);
                runs.add(executor.submit(sequence::runSteps));
            }
            for (Future<?> run : runs) run.get();
            var models = broker.modelsByKey.values();
            assertEquals(
                    Optional.empty(),
                    models.stream()
                            .flatMap(model -> model.findViolation().stream())
                            .findFirst());
            assertTrue(
                    models.stream().anyMatch(model -> model.getGivenUpCallCount() > 0), "no resume met a pending call");
        } finally {
            executor.shutdownNow();
        }
    }

    private static final class RandomSequence {
        final String key;
        final CallOrderModel model;

        private final SdkDriver driver;
        private final SplittableRandom random;
        private final List<String> queues;
        private final List<Task> tasks = new ArrayList<>();

        RandomSequence(SdkDriver driver, int seed) {
            this.driver = driver;
            key = "seed-" + seed;
            random = new SplittableRandom(seed);
            model = new CallOrderModel(random.nextLong());
            queues = Stream.of("pay.charges.", "pay.refunds.", "mail.receipts.")
                    .map(prefix -> prefix + key)
                    .toList();
        }

        void runSteps() {
            model.outage = drawElement(List.of(Outage.values()));
            enqueueTasks(createTask(queues.get(0)));
            for (int step = 0; step < STEP_COUNT; step++) runRandomStep();
            model.hasRandomFaults = false;
            model.outage = Outage.NONE;
            checkThatReplayEndsSuspensions();
        }

        private void runRandomStep() {
            String queue = drawElement(queues);
            Task earlierTask = drawElement(tasks);
            switch (random.nextInt(16)) {
                case 0, 1 -> enqueueTasks(earlierTask);
                case 2 -> enqueueTasks(earlierTask, createTask(earlierTask.queue()));
                case 3 -> enqueueTasks(createTask(earlierTask.queue()), earlierTask);
                case 4 -> model.listPositions(queue).forEach(this::enqueueTasks);
                case 5 -> awaitResults(model.listPendingCalls());
                case 6 -> model.commitFailedTask(queue);
                case 7 -> model.outage = drawElement(List.of(Outage.values()));
                case 8, 9, 10 -> resumeKey(queue);
                default -> enqueueTasks(createTask(queue));
            }
        }

        /** Resumes as soon as the first position has failed, without awaiting the calls behind it. */
        private void resumeKey(String queue) {
            while (!model.resumeGroup(queue)) awaitResults(model.listCallsOfFirstPosition(queue));
            var unused = driver.runCommand("resumeOrderingKey", Map.of("queue", queue, "orderingKey", key));
        }

        /** The replay omits the tasks that a resume has given up. It can exceed the call timeout, and is then repeated. */
        private void checkThatReplayEndsSuspensions() {
            awaitResults(model.listPendingCalls());
            for (String queue : queues) enqueueTasks(createTask(queue));
            long deadlineNanos = System.nanoTime() + REPLAY_TIMEOUT.toNanos();
            for (String queue : queues) {
                awaitResults(model.listPendingCalls());
                while (!model.listPositions(queue).isEmpty()
                        && model.findViolation().isEmpty()) {
                    model.listPositions(queue).forEach(this::enqueueTasks);
                    awaitResults(model.listPendingCalls());
                    if (System.nanoTime() - deadlineNanos > 0) model.addViolation(queue + " stays suspended");
                }
            }
        }

        private Task createTask(String queue) {
            var task = new Task(queue, "task-" + tasks.size());
            tasks.add(task);
            return task;
        }

        private void enqueueTasks(Task... batch) {
            Call call = model.addCall(List.of(batch));
            List<Map<String, ?>> fields = Stream.of(batch)
                    .<Map<String, ?>>map(task -> Map.of(
                            "queue", task.queue(),
                            "taskKey", task.taskKey(),
                            "orderingKey", key,
                            "payload", "",
                            "traceContext", Map.of("traceparent", call.traceparent)))
                    .toList();
            var result = batch.length == 1
                    ? driver.runCommand("enqueueTask", fields.get(0))
                    : driver.runCommand(
                            "enqueueTasks", Map.of("queue", batch[0].queue(), "tasks", fields, "isAsync", true));
            var unused = result.thenAccept(text -> model.finishCall(call, text));
        }

        private static void awaitResults(List<Call> calls) {
            calls.forEach(call -> call.result.join());
        }

        private <T> T drawElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }
}
