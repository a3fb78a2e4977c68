package io.fenceq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceq.broker.Broker;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.store.memory.InMemoryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the queue, task, key and status commands in this process, against two brokers on an in-memory store. */
@Timeout(300)
class ApiCommandTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<Broker> BROKERS = new ArrayList<>();
    private static final AtomicReference<Throwable> FATAL_ERROR = new AtomicReference<>();

    private record Outcome(int exitStatus, String output, String errors) {}

    @BeforeAll
    @Timeout(120)
    static void startBrokers() throws Exception {
        InMemoryCluster store = new InMemoryCluster(16);
        for (String name : List.of("broker-0", "broker-1")) {
            BROKERS.add(Broker.start(
                    new BrokerConfig(name, "127.0.0.1:0", "127.0.0.1:0", null, 1, 64 << 20),
                    BrokerSecurity.NONE,
                    eventLoop -> CompletableFuture.completedFuture(store.connect(eventLoop)),
                    FATAL_ERROR::set));
        }
        Outcome status;
        do {
            // A starting broker is listed before it is assigned a shard.
            status = runCommand("cluster status --json");
        } while (status.exitStatus() != 0
                || JSON.readTree(status.output()).findValues("ownedShardCount").size() < BROKERS.size());
    }

    @AfterAll
    static void stopBrokers() {
        BROKERS.forEach(Broker::close);
        assertNull(FATAL_ERROR.get());
    }

    @Test
    void printsVersion() {
        var output = new StringWriter();
        assertEquals(
                0,
                FenceqCommand.createCommandLine()
                        .setOut(new PrintWriter(output, true))
                        .execute("--version"));
        assertTrue(output.toString().matches("fenceq \\S+, wire version \\d+\\R"), output.toString());
    }

    @Test
    void leadsFromStuckAccountToRepair() throws Exception {
        runSuccessfully("queue create charges --group payments --partitions 4");
        runSuccessfully("queue create refunds --group payments");
        runSuccessfully("task enqueue charges charge-1 --payload 12 --ordering-key account-7");
        runSuccessfully("task enqueue refunds refund-1 --payload 12 --ordering-key account-7");
        runSuccessfully("task fail --permanent --error declined", leaseTask("charges"));

        assertEquals(
                "12",
                readJson("task payload charges charge-1 --ordering-key account-7")
                        .get("payload")
                        .asText());
        String diagnosis = runSuccessfully("search account-7");
        assertTrue(
                diagnosis.matches("(?s).*is BLOCKED.*charge-1 .* blocked .* declined.*refund-1 .* waiting.*"),
                diagnosis);
        runSuccessfully(diagnosis.replaceAll("(?s).*fenceq (key retry [^\n]*).*", "$1") + " --reason fixed");
        runSuccessfully(
                "task release",
                runSuccessfully("task extend --lease 1m", leaseTask("charges")).strip());

        Outcome unconfirmed = runCommand("key cancel charges account-7 --successors release");
        assertEquals(1, unconfirmed.exitStatus());
        assertTrue(unconfirmed.errors().contains("confirm with --yes"), unconfirmed.errors());
        assertEquals(
                "ready",
                readJson("task show charges charge-1 --ordering-key account-7")
                        .get("state")
                        .asText());
        runSuccessfully("key cancel charges account-7 --successors release --yes");
        runSuccessfully("key pause charges account-7");
        assertEquals(3, runCommand("task lease refunds").exitStatus());
        runSuccessfully("key resume charges account-7");
        runSuccessfully("task complete", leaseTask("refunds"));
        assertEquals(
                "idle", readJson("key show refunds account-7").get("status").asText());
        assertTrue(runSuccessfully("search charge-1").matches("(?s).*retried .* fixed.*cancelled.*"));
        assertTrue(runSuccessfully("key history charges account-7 --from 2020-01-01T00:00:00Z")
                .matches("(?s).*completed +refunds.*cancelled +charges +charge-1.*"));
    }

    @Test
    void findsTheScheduledTaskOfAKeyWhoseOtherTasksHaveFinished() throws Exception {
        for (String queue : List.of("deposits", "rents")) runSuccessfully("queue create --group tenants", queue);
        runSuccessfully("task enqueue deposits deposit-1 --payload 1 --ordering-key tenant");
        runSuccessfully("task complete", leaseTask("deposits"));
        runSuccessfully("task enqueue rents rent-1 --payload 1 --ordering-key tenant --schedule-at "
                + Instant.now().plusSeconds(86_400));

        String output = runSuccessfully("search tenant");
        assertTrue(output.matches("(?s).*queue rents.*scheduled tasks .* rent-1.*"), output);
    }

    @Test
    void suggestsRetryOfDelayedStepOnlyAfterItsFirstAttempt() throws Exception {
        runSuccessfully("queue create holds --group holds");
        runSuccessfully("task enqueue holds hold-1 --payload x --ordering-key delayed-step");
        runSuccessfully("task complete --next-queue holds --payload x --delay 1h", leaseTask("holds"));
        assertFalse(runSuccessfully("key show holds delayed-step").contains("key retry"));
        assertEquals(4, runCommand("key retry holds delayed-step").exitStatus());

        runSuccessfully("task enqueue holds hold-2 --payload x --ordering-key failed-step");
        runSuccessfully("task complete --next-queue holds --payload x", leaseTask("holds"));
        runSuccessfully("task fail --retry-delay 1h", leaseTask("holds"));
        assertTrue(runSuccessfully("key show holds failed-step").contains("key retry holds failed-step"));
        runSuccessfully("key retry holds failed-step");
    }

    @Test
    void repairsOnlyTheNamedStep() throws Exception {
        runSuccessfully("queue create transfers --group transfers");
        runSuccessfully("queue create bookings --group transfers");
        runSuccessfully("task enqueue transfers transfer-1 --payload x");
        runSuccessfully("task complete --next-queue bookings --payload booking", leaseTask("transfers"));
        runSuccessfully("task fail --permanent", leaseTask("bookings"));
        String stepKey = "fenceq:bookings/step-2/transfers/transfer-1";

        for (String repair : List.of("retry", "retry --payload y", "cancel --successors release", "retry --dry-run")) {
            Outcome outcome = runCommand("task " + repair + " transfers transfer-1 --yes");
            assertEquals(4, outcome.exitStatus(), repair);
            assertTrue(outcome.errors().contains("has continued as taskKey=" + stepKey), outcome.errors());
        }
        runSuccessfully("task retry bookings", stepKey);
        assertEquals(
                "booking",
                readJson("task lease --wait 30s bookings").get("payload").asText());
    }

    @Test
    void repairsOnlyMatchingTasksAndOnlyAfterConfirmation() throws Exception {
        runSuccessfully("queue create emails --group emails --dead-letter");
        for (String error : List.of("timeout-1", "bounced", "timeout-2")) {
            runSuccessfully("task enqueue emails --payload x", error);
            runSuccessfully("task fail --permanent --error " + error, leaseTask("emails"));
        }
        // An owner reuses its counts for a second.
        while (!runSuccessfully("queue top e --by dead-lettered").matches("(?s).*emails +active +0 +3 .*"))
            Thread.sleep(100);
        String redrive = "task redrive emails --all dead-lettered --error-contains timeout";
        assertEquals(2, runSuccessfully(redrive + " --dry-run --json").lines().count());
        assertTrue(runCommand(redrive).errors().contains("(now 2)"));
        assertEquals(
                0,
                runSuccessfully("task list emails --state ready --json").lines().count());

        assertEquals(
                "Repaired 2 of 2 matching tasks.\n",
                runCommand(redrive + " --yes").errors());
        assertEquals(
                "bounced",
                readJson("task list emails --state dead-lettered")
                        .get("taskKey")
                        .asText());
        Outcome limited = runCommand("task list emails --state ready --limit 1 --json");
        assertEquals(1, limited.output().lines().count());
        assertTrue(limited.errors().contains("--limit 0"), limited.errors());
    }

    @Test
    void changesAndDeletesQueue() throws Exception {
        runSuccessfully("queue create reports --group reports --lease 1m30s --dead-letter --label team=risk");
        runSuccessfully("queue update reports --no-dead-letter --key-retention forever");
        runSuccessfully("queue pause reports");
        JsonNode queue = readJson("queue list rep");
        assertEquals(90_000, queue.get("leaseMillis").asLong());
        assertEquals(-1, queue.get("taskKeyRetentionMillis").asLong());
        assertFalse(queue.get("deadLetter").asBoolean());
        assertTrue(queue.get("paused").asBoolean());
        assertTrue(runSuccessfully("queue show reports").matches("(?s).*paused.*1m30s.*team=risk.*"));

        assertEquals(1, runCommand("queue delete reports").exitStatus());
        assertFalse(readJson("queue resume reports").get("paused").asBoolean());
        runSuccessfully("queue delete reports --yes");
        assertEquals(3, runCommand("queue show reports").exitStatus());
    }

    @Test
    void printsChangeFeed() throws Exception {
        runSuccessfully("queue create audited --group audited");
        assertEquals(4, runCommand("group events audited").exitStatus());
        assertEquals(
                604_800_000,
                readJson("group update audited --event-retention 7d")
                        .get("eventRetentionMillis")
                        .asLong());
        runSuccessfully("task enqueue audited transfer-1 --payload x");
        assertEquals("enqueued", readJson("group events audited").get("type").asText());
        assertEquals(1, runCommand("group update audited --event-retention 0s").exitStatus());
        assertTrue(runSuccessfully("group show audited").contains("7d"));
        runSuccessfully("group update audited --event-retention 0s --yes");
        assertEquals(4, runCommand("group events audited").exitStatus());
    }

    @ParameterizedTest
    @CsvSource({
        "queue update invalid --max-leased -1, '--max-leased must not be negative, but is -1'",
        "group update invalid --partitions -1, '--partitions must not be negative, but is -1'",
        "task enqueue invalid a --payload x --schedule-at +1000000000-01-01T00:00:00Z, is not a time"
    })
    void namesAValueThatIsOutOfRange(String command, String expectedMessage) {
        Outcome outcome = runCommand(command);
        assertEquals(2, outcome.exitStatus());
        assertTrue(outcome.errors().contains(expectedMessage), outcome.errors());
    }

    @Test
    void waitsForResult() throws Exception {
        runSuccessfully("queue create quotes --group quotes");
        runSuccessfully("task enqueue quotes quote-1 --payload x");
        assertEquals(
                "ready",
                readJson("task show quotes quote-1 --wait 50ms").get("state").asText());
        runSuccessfully("task complete " + leaseTask("quotes") + " --result approved");
        assertTrue(runSuccessfully("task show quotes quote-1 --wait 60s").contains("approved"));
    }

    @Test
    void runsSchedulingRecipes() throws Exception {
        for (String queue : List.of("bulk", "urgent")) runSuccessfully("queue create " + queue + " --group scheduling");
        runSuccessfully("task enqueue bulk payout-82 --ordering-key payee-8 --fairness-key merchant-3 --payload {}");
        assertTrue(runSuccessfully("queue update urgent --priority 10").matches("(?s).*Priority +10\\s.*"));
        runSuccessfully("task enqueue urgent refund-82 --ordering-key payee-8 --payload {}");
        String task = runSuccessfully("task show bulk payout-82");
        assertTrue(task.matches("(?s).*Inherited priority +10\\s+Fairness key +merchant-3\\s.*"), task);

        assertTrue(runSuccessfully("queue update bulk --max-leased 1").matches("(?s).*Max leased +1\\s.*"));
        runSuccessfully("task enqueue bulk payout-83 --payload {}");
        leaseTask("bulk");
        assertEquals(3, runCommand("task lease bulk").exitStatus());

        runSuccessfully("rate-limit set provider --max-leased 50");
        String limit = runSuccessfully("rate-limit set provider --max-dispatch-per-second 400");
        assertTrue(limit.matches("(?s).*provider +50 +400.0 +0\\s*"), limit);
        runSuccessfully("rate-limit delete provider --yes");
    }

    @Test
    void signalsWaitingStep() throws Exception {
        runSuccessfully("queue create settlements --group settlements");
        runSuccessfully("task enqueue settlements payment-1 --payload x");
        runSuccessfully("task complete " + leaseTask("settlements")
                + " --next-queue settlements --payload y --await-signal settled --signal-timeout 1h");
        assertEquals(
                "settled",
                readJson("task show settlements payment-1").get("awaitedSignal").asText());
        assertFalse(readJson("task signal settlements payment-1 settled --payload ok")
                .get("duplicate")
                .asBoolean());
        assertEquals(
                "{\"name\":\"settled\",\"payload\":\"ok\"}",
                readJson("task lease --wait 30s settlements").get("signal").toString());
    }

    @Test
    void correctsBlockedTaskOnlyAfterConfirmation() throws Exception {
        runSuccessfully("queue create ibans --group ibans");
        runSuccessfully("task enqueue ibans payout-1 --payload wrong");
        runSuccessfully("task fail --permanent " + leaseTask("ibans"));
        assertEquals(1, runCommand("task retry ibans payout-1 --payload right").exitStatus());
        assertEquals(
                2,
                runCommand("task retry ibans --all blocked --payload right --yes")
                        .exitStatus());
        runSuccessfully("task retry ibans payout-1 --payload right --yes");
        assertEquals(
                "right", readJson("task lease --wait 30s ibans").get("payload").asText());
    }

    @Test
    void sharesRateLimitBetweenQueues() throws Exception {
        assertEquals(
                3,
                runCommand("queue create wires --group wires --rate-limit bank").exitStatus());
        runSuccessfully("rate-limit set bank --max-dispatch-per-second 0.001");
        for (String queue : List.of("wires", "debits")) {
            runSuccessfully("queue create " + queue + " --rate-limit bank --group " + queue);
            runSuccessfully("task enqueue " + queue + " transfer-1 --payload x");
        }
        leaseTask("wires");
        assertEquals(3, runCommand("task lease debits").exitStatus());
        assertTrue(runSuccessfully("rate-limit list").matches("(?s).*bank +- +0.001 +2\\s*"));
        assertEquals(4, runCommand("rate-limit delete bank --yes").exitStatus());

        for (String queue : List.of("wires", "debits")) runSuccessfully("queue update " + queue + " --rate-limit", "");
        leaseTask("debits");
        assertEquals(1, runCommand("rate-limit delete bank").exitStatus());
        runSuccessfully("rate-limit delete bank --yes");
        assertEquals(3, runCommand("rate-limit show bank").exitStatus());
    }

    @Test
    void exitStatusNamesKindOfFailure() {
        runSuccessfully("queue create orders --group orders");
        runSuccessfully("task enqueue orders order-1 --payload a");
        assertEquals(2, runCommand("queue create bad/name --group orders").exitStatus());
        assertEquals(2, runCommand("queue update orders --lease 30").exitStatus());
        assertEquals(2, runCommand("task cancel orders order-1 --yes").exitStatus());
        assertEquals(2, runCommand("task retry orders").exitStatus());
        assertEquals(
                2,
                runCommand("task enqueue orders --payload a", "undecoded-\uFFFD")
                        .exitStatus());
        assertEquals(3, runCommand("search unknown-key").exitStatus());
        assertEquals(4, runCommand("task enqueue orders order-1 --payload b").exitStatus());
        assertEquals(4, runCommand("task redrive orders order-1").exitStatus());
    }

    @Test
    void usersTextCannotControlTerminal() throws Exception {
        String text = "-a\u001b[2J\u009b\r\n\u202e'$(exit 1)\u00e9";
        runSuccessfully("queue create escapes --group escapes");
        runSuccessfully("task enqueue escapes", "--payload=" + text, "--ordering-key=" + text, "--", text);
        Outcome lease = runCommand("task lease escapes", "--worker-id=" + text);
        runSuccessfully(
                "task fail --permanent", "--error=" + text, lease.output().replaceAll("(?s).*Receipt +(\\S+).*", "$1"));

        Outcome key = runCommand("key show escapes --", text);
        Outcome json = runCommand("task list escapes --state blocked --json");
        for (Outcome outcome : List.of(
                lease,
                key,
                json,
                runCommand("search --", text),
                runCommand("task payload escapes --", text),
                runCommand("task show escapes --", text + "x"),
                runCommand("queue list", "--limit=" + text))) {
            String printed = outcome.output() + outcome.errors();
            assertTrue(printed.contains("\\u001B[2J\\u009B"), printed);
            assertTrue(
                    printed.chars().allMatch(unit -> (unit >= ' ' && unit <= '~') || unit == '\n' || unit == 0xe9),
                    printed);
        }
        assertEquals(text, JSON.readTree(json.output()).get("taskKey").asText());

        String suggestedWord = key.output().replaceAll("(?s).*fenceq key retry escapes -- ([^\n]*).*", "$1");
        Process shell = new ProcessBuilder("bash", "-c", "printf %s " + suggestedWord).start();
        assertEquals(text, new String(shell.getInputStream().readAllBytes(), UTF_8));
    }

    @Test
    void schedulesAndContinuesATask() throws Exception {
        runSuccessfully("queue create payouts --group payouts --partitions 4");
        runSuccessfully("queue create notices --group payouts");
        Instant tomorrow = Instant.now().plusSeconds(86_400);
        runSuccessfully("task enqueue payouts payout-1 --payload 9 --schedule-at " + tomorrow);
        assertEquals(
                tomorrow.plusSeconds(60).toEpochMilli(),
                readJson("task reschedule payouts payout-1 --schedule-at " + tomorrow.plusSeconds(60))
                        .get("scheduleAt")
                        .asLong());
        runSuccessfully("task run-now payouts --all scheduled --yes");

        JsonNode payout = readJson("task lease --wait 30s payouts");
        assertEquals(
                "61ec98432df5af851f7b645d4885d7abe2b4cdcbd85a271c135d4b5c8a11ad3b",
                payout.get("idempotencyKey").asText());
        runSuccessfully(
                "task complete --next-queue notices --payload sent",
                payout.get("receipt").asText());
        String stepKey =
                readJson("task list notices --state ready").get("taskKey").asText();
        assertEquals(
                "sent",
                readJson("task payload notices " + stepKey).get("payload").asText());
        assertTrue(
                runCommand("task payload payouts payout-1").errors().contains("has continued as taskKey=" + stepKey));
    }

    @Test
    void statusSumsShardsOfAllBrokers() throws Exception {
        JsonNode brokers = readJson("cluster status").get("brokers");
        assertEquals(2, brokers.size());
        assertEquals(
                16,
                brokers.get(0).get("ownedShardCount").asInt()
                        + brokers.get(1).get("ownedShardCount").asInt());
    }

    private static String leaseTask(String queue) throws IOException {
        return readJson("task lease --wait 30s " + queue).get("receipt").asText();
    }

    private static JsonNode readJson(String words) throws IOException {
        return JSON.readTree(runSuccessfully(words + " --json"));
    }

    private static String runSuccessfully(String words, String... furtherArguments) {
        Outcome outcome = runCommand(words, furtherArguments);
        assertEquals(0, outcome.exitStatus(), outcome.errors());
        return outcome.output();
    }

    private static Outcome runCommand(String words, String... furtherArguments) {
        List<String> arguments = new ArrayList<>(List.of(words.split(" ")));
        arguments.addAll(
                words.startsWith("search") ? 1 : 2,
                List.of("--address=" + BROKERS.get(0).getHttpAddress(), "--timeout=1m"));
        arguments.addAll(List.of(furtherArguments));
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitStatus = FenceqCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments.toArray(String[]::new));
        return new Outcome(exitStatus, output.toString(), errors.toString());
    }
}
