package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.TextFormat;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.WriteOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A task that an idle worker gets in the commit that creates it, and the tasks that wait behind it. */
class CombinedTaskTest {
    private static final byte LEASED_INDEX = RowKeys.getStateTable(TaskState.LEASED);
    private static final Set<Byte> TASK_TABLES =
            Set.of(RowKeys.COMBINED_TASK, RowKeys.BODY, LEASED_INDEX, RowKeys.KEY, RowKeys.TASK);

    private static final Set<Byte> WAITING_INDEXES = Set.of(
            RowKeys.SUCCESSOR,
            RowKeys.TIMER,
            RowKeys.FAIR_READY,
            RowKeys.getStateTable(TaskState.READY),
            RowKeys.getStateTable(TaskState.WAITING),
            RowKeys.getStateTable(TaskState.DELAYED));

    /** Has no row cache, so a row that is neither pinned nor stored is missing at once. */
    private SingleBroker broker = new SingleBroker();

    private LeasedTask charge;

    @BeforeEach
    void enqueueForIdleWorker() throws TextFormat.ParseException {
        broker.createQueue("q", "");
        List<ServerFrame> frames = new ArrayList<>();
        broker.openStream(frames)
                .onFrame(TextFormat.parse("subscription {queues: 'q' session_id: 7} credits: 1", ClientFrame.class));
        broker.advanceMillis(100);
        broker.enqueueTasks("q", "account", "charge");
        broker.advanceMillis(10);
        charge = frames.stream()
                .flatMap(frame -> frame.getTasksList().stream())
                .findFirst()
                .orElseThrow();
        assertEquals(List.of(RowKeys.COMBINED_TASK), listStoredTables());
    }

    @Test
    void leavesOnlyTheRetainedRowAfterItsCompletion() {
        broker.completeTask(charge);

        assertEquals(List.of(RowKeys.TASK), listStoredTables());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTaskKeyOrderAndPayloadAfterTakeover(boolean isRestore) {
        if (isRestore) {
            broker.restoreShards(broker.takeSnapshot(), shard -> true);
            broker.call("update_queue {queue: 'q' settings {paused: false}}");
        } else {
            broker.restart();
        }

        assertEquals(charge.getTaskId(), broker.getTask("q", "charge").getTaskId());
        assertEquals(
                isRestore
                        ? List.of(RowKeys.KEY, RowKeys.TASK, RowKeys.BODY, LEASED_INDEX)
                        : List.of(RowKeys.COMBINED_TASK),
                listStoredTables());
        broker.enqueueTasks("q", "account", "refund");
        assertEquals(TaskState.WAITING, broker.getTask("q", "refund").getState());
        broker.advanceMillis(31_000);
        LeasedTask retry = broker.leaseTask("charge");
        assertEquals(charge.getPayload(), retry.getPayload());
        assertTrue(retry.getAttempt() > charge.getAttempt());
    }

    @Test
    void staysCombinedBesideTheOrdinaryRowsOfASuccessor() {
        broker.enqueueTasks("q", "account", "refund");

        assertEquals(List.of(RowKeys.KEY, RowKeys.TASK, RowKeys.BODY, RowKeys.COMBINED_TASK), listStoredTables());
        broker.completeTask(charge);
        assertEquals(List.of("refund"), broker.drainTasks());
    }

    /** A task that awaits its lease is combined only if the row cache has memory for it. */
    @Nested
    class WithRowCache {
        @BeforeEach
        void replaceBroker() throws TextFormat.ParseException {
            broker = SingleBroker.createWithCache();
            enqueueForIdleWorker();
        }

        @Test
        void needsNoOtherRowForSuccessorsAndReadyTasks() {
            broker.enqueueTasks("q", "account", "refund");
            broker.enqueueTasks("q", "other", "payout");
            assertEquals(Collections.nCopies(3, RowKeys.COMBINED_TASK), listStoredTables());

            broker.leaseTask("payout");
            broker.completeTask(charge);
            assertEquals(List.of(RowKeys.TASK, RowKeys.COMBINED_TASK, RowKeys.COMBINED_TASK), listStoredTables());
        }

        @Test
        void splitsASuccessorThatHasWaitedForTenSeconds() {
            broker.enqueueTasks("q", "account", "refund");
            broker.advanceMillis(9_900);
            assertEquals(Collections.nCopies(2, RowKeys.COMBINED_TASK), listStoredTables());
            broker.advanceMillis(110);
            assertEquals(List.of(RowKeys.KEY, RowKeys.TASK, RowKeys.BODY, RowKeys.COMBINED_TASK), listStoredTables());
        }

        @Test
        void combinesTheTasksOfAQueueWithoutLeasesUntilItsBacklogIsOld() {
            broker.createQueue("backlog", "");
            broker.enqueueTasks("backlog", "other", "payout");
            assertEquals(Collections.nCopies(2, RowKeys.COMBINED_TASK), listStoredTables());

            broker.advanceMillis(CombinedTasks.MAX_WAIT_MILLIS + 10);
            assertEquals(List.of(RowKeys.KEY, RowKeys.TASK, RowKeys.BODY, RowKeys.COMBINED_TASK), listStoredTables());
            broker.enqueueTasks("backlog", "third", "fee");
            assertEquals(1, Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK));
        }

        /** A second copy would nearly double the bytes of a cluster that is catching up. */
        @Test
        void writesTheBodyOfAWaitingTaskOfAKilobyteOnce() {
            String payload = "x".repeat(1_000);
            broker.call(
                    "enqueue_task {queue: 'q' task_key: 'payout' ordering_key: 'other' payload: '" + payload + "'}");
            assertEquals(List.of(RowKeys.BODY, RowKeys.COMBINED_TASK, RowKeys.COMBINED_TASK), listStoredTables());

            broker.restart();
            LeasedTask payout = broker.leaseTask("payout");
            broker.completeTask(payout);

            assertEquals(payload, payout.getPayload().toStringUtf8());
            assertEquals(List.of(RowKeys.BODY), listTablesWithValuesOfSize(payload.length()));
        }

        /** Its row is written at the enqueue and at the lease, and replaced by the retained row at the completion. */
        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void writesFourMutationsForATaskThatWaitsForFiveSeconds(boolean isRestarted) {
            int writeCount = broker.takeSnapshot().size();
            List<String> taskKeys = new ArrayList<>();
            for (int index = 0; index < 40; index++) {
                taskKeys.add("payout-" + index);
                broker.enqueueTasks("q", "other-" + index, "payout-" + index);
            }
            broker.advanceMillis(5_000);
            if (isRestarted) broker.restart();

            assertEquals(taskKeys, broker.drainTasks());
            assertEquals(4 * taskKeys.size(), countMutationsSince(writeCount));
        }

        /** The fourth cancellation leaves a gap in the key's rounds. Its scan splits tasks, whose rows fill the batch. */
        @Test
        void commitsNoPartOfATransitionThatStartsAScan() {
            for (int index = 0; index < 12; index++) {
                broker.call("enqueue_task {queue: 'q' task_key: 'payout-%d' payload: '%s' fairness_key: 'merchant'}"
                        .formatted(index, "x".repeat(400)));
            }

            for (int index = 2; index < 6; index++) {
                broker.call(("repair_task {queue: 'q' task_key: 'payout-%d' action: CANCEL"
                                + " successors: RELEASE_SUCCESSORS reason: 'test'}")
                        .formatted(index));
            }

            // The conversion only visits the stored values.
            broker.convertSnapshot((key, value) -> {
                if (key[0] != RowKeys.TASK && key[0] != RowKeys.COMBINED_TASK) return value;
                TaskRecord task = key[0] == RowKeys.TASK
                        ? TaskRecords.parseRecord(value)
                        : RowValues.parseValue(CombinedTask.parser(), value).getRecord();
                boolean hasCancellation =
                        task.getHistoryList().stream().anyMatch(event -> event.getType() == TaskEvent.Type.CANCELLED);
                assertEquals(hasCancellation, task.getState() == TaskState.CANCELLED, task.toString());
                return value;
            });
        }

        /** A delayed task writes its row once more, when it becomes ready. */
        @ParameterizedTest
        @CsvSource({
            "delay_millis: 5000, 5, false",
            "delay_millis: 5000, 5, true",
            "fairness_key: \"merchant\", 4, false",
            "fairness_key: \"merchant\", 4, true"
        })
        void combinesDelayedAndRankedTasks(String options, int mutationCount, boolean isRestarted) {
            int writeCount = broker.takeSnapshot().size();
            List<String> taskKeys = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                taskKeys.add("payout-" + index);
                broker.call("enqueue_task {queue: 'q' task_key: 'payout-%d' payload: 'payload of payout-%d' %s}"
                        .formatted(index, index, options));
            }
            broker.advanceMillis(4_000);
            if (isRestarted) broker.restart();
            if (options.startsWith("delay")) assertEquals(List.of(), broker.leaseTasks());
            for (int second = 0; broker.getTask("q", "payout-19").getState() != TaskState.READY; second++) {
                assertTrue(second < 6, "the delay has not ended");
                broker.advanceMillis(1_000);
            }

            assertEquals(taskKeys, broker.drainTasks());
            assertEquals(mutationCount * taskKeys.size(), countMutationsSince(writeCount));
        }

        @Test
        void listsADelayedTask() {
            broker.call("enqueue_task {queue: 'q' task_key: 'payout' payload: 'x' delay_millis: 5000}");
            assertEquals(Collections.nCopies(2, RowKeys.COMBINED_TASK), listStoredTables());

            assertEquals(List.of("payout"), listTaskKeys(TaskState.DELAYED));
        }

        @Test
        void mergesCombinedTasksIntoAStoredBacklogInOrder() {
            List<String> taskKeys = new ArrayList<>();
            for (int index = 0; index < 40; index++) {
                taskKeys.add("payout-" + index);
                int payloadBytes = index % 10 < 3 ? CombinedTasks.MAX_BODY_BYTES + 1 : 1;
                broker.call("enqueue_task {queue: 'q' task_key: 'payout-%d' payload: '%s'}"
                        .formatted(index, "x".repeat(payloadBytes)));
            }
            assertEquals(1 + 28, Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK));

            List<String> leasedKeys = new ArrayList<>();
            for (int index = 0; index < taskKeys.size(); index++) {
                Response response = broker.call("lease_tasks {queues: 'q' max_tasks: 1 wait_millis: 1000}");
                leasedKeys.add(response.getLeaseTasks().getTasks(0).getTaskKey());
            }
            assertEquals(taskKeys, leasedKeys);
        }

        @Test
        void pinsNoPartitionsBeyondTheirLimit() {
            BrokerOptions options = BrokerOptions.getDefaults()
                    .scaleLimits(64.0 / BrokerOptions.getDefaults().maxLeases());
            broker = new SingleBroker(options);
            for (int index = 0; index < 80; index++) {
                broker.createQueue("q" + index, "");
                broker.enqueueTasks("q" + index, "account-" + index, "charge");
            }
            int combinedCount = Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK);
            assertTrue(
                    combinedCount > 0 && combinedCount <= options.getMaxPartitions(), "combinedCount=" + combinedCount);
            assertEquals(80, broker.drainTasks().size());
        }

        @Test
        void splitsWaitingTasksWhoseMemoryLeasesNeed() throws TextFormat.ParseException {
            broker = new SingleBroker(BrokerOptions.getDefaults()
                    .scaleLimits(64.0 / BrokerOptions.getDefaults().maxLeases()));
            enqueueForIdleWorker();
            for (int index = 0; index < 100; index++) broker.enqueueTasks("q", "account", "refund-" + index);
            int waitingCount = Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK) - 1;
            assertTrue(waitingCount > 40 && waitingCount < 100, "waitingCount=" + waitingCount);

            leaseAtEnqueue(40, "x");
            broker.advanceMillis(1_000);

            int remainingCount = Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK) - 41;
            assertTrue(remainingCount > 0 && remainingCount < 40, "remainingCount=" + remainingCount);
        }

        @Test
        void reportsTheAgeOfACombinedSuccessor() {
            broker.enqueueTasks("q", "account", "refund");
            broker.advanceMillis(5_000);

            long heldMillis =
                    broker.call("get_cluster {}").getGetCluster().getBacklog().getOldestHeldMillis();
            assertEquals(5_000, (double) heldMillis, 1_000);
            assertEquals(Collections.nCopies(2, RowKeys.COMBINED_TASK), listStoredTables());
        }

        /** The window of an index has four entries. */
        @ParameterizedTest
        @CsvSource({"3, false", "3, true", "9, false", "9, true"})
        void deliversWaitingTasksInOrder(int taskCount, boolean isRestarted) {
            List<String> successors = new ArrayList<>();
            List<String> readyTasks = new ArrayList<>();
            for (int index = 0; index < taskCount; index++) {
                successors.add("refund-" + index);
                broker.enqueueTasks("q", "account", "refund-" + index);
                readyTasks.add("payout-" + index);
                broker.enqueueTasks("q", "other-" + index, "payout-" + index);
            }
            assertEquals(Collections.nCopies(2 * taskCount + 1, RowKeys.COMBINED_TASK), listStoredTables());
            if (isRestarted) broker.restart();

            assertEquals(readyTasks, broker.drainTasks());
            broker.call("repair_task {queue: 'q' task_key: 'charge' action: CANCEL successors: RELEASE_SUCCESSORS"
                    + " expected_attempt: 1 allow_leased: true}");
            assertEquals(successors, broker.drainTasks());
        }

        @Test
        void continuesATakeoverAfterEachOfItsCommits() {
            broker.enqueueTasks("q", "account", "refund", "fee");
            broker.enqueueTasks("q", "other", "debit", "credit", "payout");
            assertEquals(Collections.nCopies(6, RowKeys.COMBINED_TASK), listStoredTables());
            int firstWriteCount = broker.takeSnapshot().size();
            replaceOwner(SingleBroker.OPTIONS);
            broker.advanceMillis(10);
            List<WriteOperation> writes = broker.takeSnapshot();

            Set<Integer> combinedCounts = new TreeSet<>();
            for (int writeCount = firstWriteCount; writeCount <= writes.size(); writeCount++) {
                combinedCounts.add(
                        Collections.frequency(listStoredTables(writes.subList(0, writeCount)), RowKeys.COMBINED_TASK));
                broker.restartWithWrites(writes.subList(0, writeCount));
                assertEquals(List.of("debit", "credit", "payout"), broker.drainTasks());
                broker.advanceMillis(31_000);
                assertEquals(List.of("charge", "refund", "fee"), broker.drainTasks());
            }
            assertTrue(combinedCounts.size() > 2, combinedCounts::toString);
        }

        @Test
        void listsWaitingAndReadyTasks() {
            broker.enqueueTasks("q", "account", "refund");
            broker.enqueueTasks("q", "other", "payout");
            assertEquals(List.of("refund"), listTaskKeys(TaskState.WAITING));
            assertEquals(List.of("payout"), listTaskKeys(TaskState.READY));
            assertEquals(1, Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK));
        }
    }

    @Test
    void holdsTheAckWatermarkWithoutBeingSplit() {
        broker.enqueueTasks("q", "other", "payout");
        broker.completeTask(broker.leaseTask("payout"));

        Response queue = broker.call("get_queue {queue: 'q'}");

        assertEquals(
                charge.getTaskId() - 1, queue.getGetQueue().getPartitions(0).getAckWatermark());
        assertEquals(List.of(RowKeys.TASK, RowKeys.COMBINED_TASK), listStoredTables());
    }

    @Test
    void advancesTheAckWatermarkWithoutAScan() throws TextFormat.ParseException {
        leaseAtEnqueue(1, "x");
        broker.completeTask(charge);
        broker.takeReads();

        long ackWatermark = getAckWatermark();

        assertEquals(broker.getTask("q", "payout-0").getTaskId() - 1, ackWatermark);
        assertEquals(
                List.of(),
                broker.takeReads().stream()
                        .filter(ReadOperation.Scan.class::isInstance)
                        .toList());
    }

    @Test
    void keepsTheAckWatermarkBelowAnEarlierTaskWithOrdinaryRows() throws TextFormat.ParseException {
        broker.failTask(charge, "retry_delay_millis: 60000");
        leaseAtEnqueue(1, "x");
        assertEquals(1, Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK));

        assertEquals(charge.getTaskId() - 1, getAckWatermark());
    }

    private long getAckWatermark() {
        return broker.call("get_queue {queue: 'q'}")
                .getGetQueue()
                .getPartitions(0)
                .getAckWatermark();
    }

    /** A page has two rows, and one task is combined already. */
    @Test
    void combinesUpTo64PagesAndAdoptsThemWithoutAWrite() throws TextFormat.ParseException {
        leaseAtEnqueue(131, "x");
        assertEquals(128, Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK));
        int writeCount = broker.takeSnapshot().size();

        broker.restart();

        assertEquals(TaskState.LEASED, broker.getTask("q", "charge").getState());
        assertEquals(0, countMutationsSince(writeCount));
        broker.advanceMillis(31_000);
        assertEquals(
                132,
                broker.call("get_queue {queue: 'q'}").getGetQueue().getCounts().getReady());
    }

    @Test
    void splitsTheLeasesThatExceedHalfOfTheNextOwnersBudget() throws TextFormat.ParseException {
        leaseAtEnqueue(19, "x");

        replaceOwner(SingleBroker.OPTIONS.scaleLimits(16.0 / 4096));

        assertEquals(TaskState.LEASED, broker.getTask("q", "charge").getState());
        assertEquals(9, Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK));
        assertEquals(11, Collections.frequency(listStoredTables(), LEASED_INDEX));
    }

    @Test
    void takesOverAFewLeasesWithOneScanPerShard() throws TextFormat.ParseException {
        broker = new SingleBroker(BrokerOptions.getDefaults());
        enqueueForIdleWorker();
        leaseAtEnqueue(9, "x");
        broker.takeReads();

        broker.restart();
        broker.getTask("q", "charge");

        List<ReadOperation> scans = broker.takeReads().stream()
                .filter(read -> read instanceof ReadOperation.Scan scan && TASK_TABLES.contains(scan.fromKey()[0]))
                .toList();
        assertFalse(scans.isEmpty());
        assertEquals(scans.stream().map(ReadOperation::shard).distinct().count(), scans.size());
    }

    @Test
    void writesOneRowForAnExtensionOfAnOldLease() throws TextFormat.ParseException {
        leaseAtEnqueue(9, "x");
        int writeCount = broker.takeSnapshot().size();
        broker.advanceMillis(20_000);

        broker.call("extend_lease {receipt: '" + charge.getReceipt() + "' lease_millis: 60000}");

        assertEquals(1, countMutationsSince(writeCount));
        broker.restart();
        broker.advanceMillis(50_000);
        assertEquals(TaskState.LEASED, broker.getTask("q", "charge").getState());
    }

    @Test
    void splitsOnlyTheTasksOfAListedPage() throws TextFormat.ParseException {
        leaseAtEnqueue(9, "x");

        List<String> taskKeys = new ArrayList<>();
        String pageToken = "";
        do {
            var page = broker.call("list_tasks {queue: 'q' state: LEASED page_size: 1 page_token: '" + pageToken + "'}")
                    .getListTasks();
            page.getTasksList().forEach(task -> taskKeys.add(task.getTaskKey()));
            assertEquals(taskKeys.size(), Collections.frequency(listStoredTables(), LEASED_INDEX));
            pageToken = page.getNextPageToken();
        } while (!pageToken.isEmpty());

        assertEquals(10, Set.copyOf(taskKeys).size());
    }

    @Test
    void writesALargePayloadOnceDespiteATakeover() throws TextFormat.ParseException {
        // A commit of the other broker is full before the lease of such a task.
        broker = new SingleBroker(BrokerOptions.getDefaults());
        enqueueForIdleWorker();
        String payload = "x".repeat(2_000);
        leaseAtEnqueue(1, payload);
        assertEquals(2, Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK));

        broker.restart();
        broker.advanceMillis(31_000);

        assertEquals(List.of(RowKeys.BODY), listTablesWithValuesOfSize(payload.length()));
        assertEquals(
                Set.of("payload of charge", payload),
                broker.leaseTasks().stream()
                        .map(task -> task.getPayload().toStringUtf8())
                        .collect(Collectors.toSet()));
    }

    @Test
    void writesALargePayloadOnceAlthoughATakeoverSplitsItsTask() throws TextFormat.ParseException {
        broker = new SingleBroker(BrokerOptions.getDefaults());
        enqueueForIdleWorker();
        String payload = "x".repeat(2_000);
        leaseAtEnqueue(2, payload);
        assertEquals(3, Collections.frequency(listStoredTables(), RowKeys.COMBINED_TASK));

        replaceOwner(SingleBroker.OPTIONS.scaleLimits(1.0 / 4096));

        assertEquals(TaskState.LEASED, broker.getTask("q", "payout-0").getState());
        assertEquals(2, Collections.frequency(listStoredTables(), LEASED_INDEX));
        assertEquals(List.of(RowKeys.BODY, RowKeys.BODY), listTablesWithValuesOfSize(payload.length()));
    }

    @Test
    void splitsEachPageOfATakeoverBeforeItReadsTheNext() throws TextFormat.ParseException {
        leaseAtEnqueue(9, "x");

        replaceOwner(SingleBroker.OPTIONS.scaleLimits(1.0 / 4096));
        broker.getTask("q", "charge");

        List<Long> minSequences = new ArrayList<>();
        for (ReadOperation read : broker.takeReads()) {
            if (read instanceof ReadOperation.Scan scan
                    && scan.fromKey()[0] == RowKeys.COMBINED_TASK
                    && scan.fromKey().length > 1) minSequences.add(scan.minSequence());
        }
        assertTrue(minSequences.size() >= 4, minSequences::toString);
        assertEquals(minSequences.size(), Set.copyOf(minSequences).size(), minSequences::toString);
    }

    /** Like a later restart, this resets the view version, with which the leases are acquired. */
    private void replaceOwner(BrokerOptions options) {
        List<WriteOperation> writes = broker.takeSnapshot();
        broker = new SingleBroker(options);
        broker.restartWithWrites(writes);
    }

    /** Returns the number of puts and deletes of tasks, ordering keys and indexes since the first {@code writeCount} writes. */
    private int countMutationsSince(int writeCount) {
        List<WriteOperation> writes = broker.takeSnapshot();
        List<Byte> tables = new ArrayList<>();
        for (WriteOperation operation : writes.subList(writeCount, writes.size())) {
            if (!(operation instanceof WriteOperation.Commit commit)) continue;
            commit.mutations().forEach(new Mutations.Visitor() {
                @Override
                public void put(byte[] key, byte[] value, long expiresAtMillis) {
                    tables.add(key[0]);
                }

                @Override
                public void delete(byte[] key) {
                    tables.add(key[0]);
                }
            });
        }
        tables.removeIf(table -> !TASK_TABLES.contains(table) && !WAITING_INDEXES.contains(table));
        return tables.size();
    }

    private void leaseAtEnqueue(int taskCount, String payload) throws TextFormat.ParseException {
        broker.openStream(new ArrayList<>())
                .onFrame(TextFormat.parse(
                        "subscription {queues: 'q' session_id: 8} credits: " + taskCount, ClientFrame.class));
        for (int index = 0; index < taskCount; index++) {
            broker.advanceMillis(10);
            broker.call("enqueue_task {queue: 'q' task_key: 'payout-%d' ordering_key: 'account-%d' payload: '%s'}"
                    .formatted(index, index, payload));
        }
    }

    @Test
    void isListedAsLeased() {
        Response page = broker.call("list_tasks {queue: 'q' state: LEASED}");

        assertEquals(charge.getTaskId(), page.getListTasks().getTasks(0).getTaskId());
    }

    @Test
    void isFoundByItsTaskKeyAndOrderingKey() {
        assertEquals(
                1, broker.call("search_tasks {text: 'charge'}").getSearchTasks().getTasksCount());
        assertEquals(
                1,
                broker.call("search_tasks {text: 'account'}").getSearchTasks().getOrderingKeysCount());
    }

    /** Returns the table of each put so far whose value has at least {@code minBytes}. */
    private List<Byte> listTablesWithValuesOfSize(int minBytes) {
        List<Byte> tables = new ArrayList<>();
        broker.convertSnapshot((key, value) -> {
            if (value.length >= minBytes) tables.add(key[0]);
            return value;
        });
        return tables;
    }

    private List<String> listTaskKeys(TaskState state) {
        return broker.call("list_tasks {queue: 'q' state: " + state + "}").getListTasks().getTasksList().stream()
                .map(TaskStatus::getTaskKey)
                .toList();
    }

    private List<Byte> listStoredTables() {
        return listStoredTables(broker.takeSnapshot());
    }

    /** Returns the table of each stored row of a task or ordering key, in the order of signed bytes. */
    private static List<Byte> listStoredTables(List<WriteOperation> writes) {
        Set<byte[]> keys = new TreeSet<>(Arrays::compare);
        for (WriteOperation operation : writes) {
            if (!(operation instanceof WriteOperation.Commit commit)) continue;
            commit.mutations().forEach(new Mutations.Visitor() {
                @Override
                public void put(byte[] key, byte[] value, long expiresAtMillis) {
                    keys.add(key);
                }

                @Override
                public void delete(byte[] key) {
                    keys.remove(key);
                }
            });
        }
        List<Byte> tables = new ArrayList<>();
        for (byte[] key : keys) {
            if (TASK_TABLES.contains(key[0])) tables.add(key[0]);
        }
        return tables;
    }
}
