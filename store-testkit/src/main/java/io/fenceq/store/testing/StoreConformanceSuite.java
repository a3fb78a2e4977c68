package io.fenceq.store.testing;

import static io.fenceq.store.Mutations.NEVER_EXPIRES;
import static io.fenceq.store.testing.ReadResults.formatResult;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * The contract of {@link Store}. A subclass starts one empty store of at least {@link #MIN_SHARD_COUNT} shards for the
 * whole class, without fault injection. Each test uses shards that no other test has used.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class StoreConformanceSuite {
    public static final int MIN_SHARD_COUNT = 64;

    private static final long FIRST_OWNER = 11;
    private static final long SECOND_OWNER = -22;
    private static final String UNSCANNED_KEY = "\u0080digest";

    private final List<BlockingStore> connections = new ArrayList<>();
    private int nextShard;
    private int shard;
    private BlockingStore store;

    /** Returns a new connection, which the suite closes. It is called on the test thread. */
    protected abstract Store connect() throws Exception;

    /** Returns the thread of every connection. */
    protected abstract Executor getStoreThread();

    /** For a store that has a wall clock, and runs on this machine. */
    protected final void checkReportsWallClock() {
        long startMillis = System.currentTimeMillis();
        long storeMillis = BlockingStore.retryUntil(
                () -> store.callOnStoreThread(connection -> connection.getWallMillis(0)),
                millis -> millis >= startMillis);
        assertTrue(storeMillis < System.currentTimeMillis() + 60_000, "storeMillis=" + storeMillis);
    }

    @BeforeEach
    final void setUpConnection() throws Exception {
        store = openConnection();
        shard = nextShard++;
    }

    @AfterEach
    final void closeConnections() {
        connections.forEach(BlockingStore::close);
        connections.clear();
    }

    @Test
    final void acquiresOnlyAtExpectedEpochAndAcceptsRepeat() {
        LeaseRecord first = new LeaseRecord(1, 1, FIRST_OWNER, "brøker", 7, 0, 0);
        assertEquals(new WriteResult.Fenced(LeaseRecord.INITIAL), acquireLease(FIRST_OWNER, 1));
        assertEquals(new WriteResult.Acquired(first), acquireLease(FIRST_OWNER, 0));
        assertEquals(new WriteResult.Acquired(first), acquireLease(FIRST_OWNER, 0));
        assertEquals(new WriteResult.Fenced(first), acquireLease(SECOND_OWNER, 0));
    }

    @Test
    final void fencesCommitToShardWithoutOwner() {
        assertEquals(new WriteResult.Fenced(LeaseRecord.INITIAL), commitPuts(FIRST_OWNER, 1, 1, "a", "1"));
    }

    @Test
    final void transfersSequenceAndShardTimeToNextOwnerAndFencesPreviousOwner() {
        acquireLease(FIRST_OWNER, 0);
        commitMutations(1, 500, createPuts("a", "1"));
        LeaseRecord second = new LeaseRecord(2, 2, SECOND_OWNER, "brøker", 7, 1, 500);
        assertEquals(new WriteResult.Acquired(second), acquireLease(SECOND_OWNER, 1));

        assertEquals(new WriteResult.Fenced(second), commitPuts(FIRST_OWNER, 1, 2, "a", "late"));
        assertEquals(new WriteResult.Fenced(second), commitPuts(FIRST_OWNER, 9, 2, "a", "late renewal"));
        assertEquals(new WriteResult.Fenced(second), commitPuts(FIRST_OWNER, 1, 1, "a", "1"));
        assertEquals(new WriteResult.Fenced(second), acquireLease(FIRST_OWNER, 0));
        BlockingStore.retryUntil(() -> store.read(createGet(1, 1, "a")), ReadResult.FENCED::equals);
        assertEquals(ReadResult.FENCED, store.read(createGet(1, 99, "a")));
        assertEquals("1", getValues(2, 1, "a"));
    }

    @Test
    final void ignoresMutationsOfRepeatedCommit() {
        acquireLease(FIRST_OWNER, 0);
        assertEquals(new WriteResult.Committed(1), commitPuts(FIRST_OWNER, 1, 1, "a", "1"));
        assertEquals(new WriteResult.Committed(2), commitPuts(FIRST_OWNER, 1, 2, "a", "2"));
        assertEquals(new WriteResult.Committed(2), commitPuts(FIRST_OWNER, 1, 1, "a", "1"));
        assertEquals("2", getValues(1, 2, "a"));
    }

    @Test
    final void rejectsReorderedCommitUntilItsPredecessorIsApplied() {
        acquireLease(FIRST_OWNER, 0);
        assertEquals(new WriteResult.SequenceGap(0), commitPuts(FIRST_OWNER, 1, 2, "b", "2"));
        assertEquals("absent", getValues(1, 0, "b"));
        commitPuts(FIRST_OWNER, 1, 1, "a", "1");
        assertEquals(new WriteResult.Committed(2), commitPuts(FIRST_OWNER, 1, 2, "b", "2"));
        assertEquals("1 2", getValues(1, 2, "a", "b"));
    }

    @Test
    final void renewsAtAnySequenceAndFencesLateWriteOfPreviousEpoch() {
        acquireLease(FIRST_OWNER, 0);
        assertEquals(new WriteResult.Committed(1), commitPuts(FIRST_OWNER, 2, 1, "a", "1"));
        assertEquals(new WriteResult.Committed(1), commitPuts(FIRST_OWNER, 3, 1, "a", "1"));
        assertInstanceOf(WriteResult.Fenced.class, commitPuts(FIRST_OWNER, 2, 2, "a", "late"));
        assertEquals(new WriteResult.SequenceGap(1), commitPuts(FIRST_OWNER, 4, 3, "a", "early"));

        LeaseRecord renewed = new LeaseRecord(4, 1, FIRST_OWNER, "brøker", 7, 1, 0);
        assertEquals(new WriteResult.Fenced(renewed), commitPuts(FIRST_OWNER, 3, 2, "a", "late"));
        assertEquals(new WriteResult.Fenced(renewed), acquireLease(SECOND_OWNER, 1));
        assertEquals(new WriteResult.Acquired(renewed), acquireLease(FIRST_OWNER, 0));
        assertEquals("1", getValues(1, 1, "a"));
    }

    @Test
    final void appliesOperationsInListOrderAndKeepsShardsSeparate() {
        int otherShard = allocateShardOfSameGroup();
        List<WriteResult> results = store.write(List.of(
                new WriteOperation.AcquireLease(shard, FIRST_OWNER, 0, "a", 1),
                new WriteOperation.Commit(otherShard, FIRST_OWNER, 1, 1, 0, createPuts("a", "other")),
                new WriteOperation.Commit(shard, FIRST_OWNER, 1, 1, 0, createPuts("a", "1", "b", "1", "b", "")),
                new WriteOperation.Commit(shard, FIRST_OWNER, 1, 2, 0, createPuts("a", "2"))));
        assertEquals(new WriteResult.Fenced(LeaseRecord.INITIAL), results.get(1));
        assertEquals(new WriteResult.Committed(2), results.get(3));
        assertEquals("2 ", getValues(1, 2, "a", "b"));
        shard = otherShard;
        assertEquals("absent", getValues(0, 0, "a"));
    }

    @Test
    final void neverAnswersReadBelowMinSequence() {
        acquireLease(FIRST_OWNER, 0);
        assertEquals(List.of(ReadResult.UNAVAILABLE), store.readOnce(List.of(createGet(1, 1, "a"))));
    }

    @Test
    final void hidesRowOnceShardTimeReachesExpiryAndNeverLowersShardTime() {
        acquireLease(FIRST_OWNER, 0);
        Mutations.Builder mutations = new Mutations.Builder();
        for (String key : List.of("a", "b", UNSCANNED_KEY)) mutations.put(toBytes(key), toBytes("1"), 100);
        commitMutations(1, 99, mutations.build());
        assertEquals("1 1 1", getValues(1, 1, "a", "b", UNSCANNED_KEY));

        commitMutations(2, 100, createPuts("b", "2"));
        commitMutations(3, 50, Mutations.EMPTY);
        assertEquals("absent 2 absent", getValues(1, 3, "a", "b", UNSCANNED_KEY));
        assertEquals("b", formatKeys(scanRows(3, "", "z", 9, 999)));
    }

    @Test
    final void scansHalfOpenRangeInUnsignedOrderWithinLimits() {
        acquireLease(FIRST_OWNER, 0);
        commitPuts(FIRST_OWNER, 1, 1, "c", "123", "aÿ", "12", "a\0", "12", "a", "123", "b", "1", UNSCANNED_KEY, "1");
        Mutations.Builder mutations = new Mutations.Builder();
        mutations.delete(toBytes("b"));
        commitMutations(2, 0, mutations.build());

        assertEquals("a a\0 aÿ c", formatKeys(scanRows(2, "", "ÿ", 9, 999)));
        assertEquals("a\0 aÿ", formatKeys(scanRows(2, "a\0", "c", 9, 999)));
        assertFalse(scanRows(2, "a\0", "c", 9, 999).hasMore());
        assertEquals("", formatKeys(scanRows(2, "c", "a", 9, 999)));
        for (ReadResult.Rows limited :
                List.of(scanRows(2, "", "z", 2, 999), scanRows(2, "", "z", 9, 5), scanRows(2, "", "z", 9, 8))) {
            assertEquals("a a\0", formatKeys(limited));
            assertTrue(limited.hasMore());
        }
    }

    @Test
    final void storesLongestKeyWithValueNearRequestLimit() {
        acquireLease(FIRST_OWNER, 0);
        String key = "k".repeat(Mutations.MAX_KEY_BYTES);
        byte[] value = new byte[Store.MAX_REQUEST_BYTES - 1024];
        new Random(1).nextBytes(value);
        Mutations.Builder mutations = new Mutations.Builder();
        mutations.put(toBytes(key), value, NEVER_EXPIRES);
        commitMutations(1, 0, mutations.build());

        assertArrayEquals(
                value,
                ((ReadResult.Values) store.read(createGet(1, 1, key))).values().get(0));
        assertArrayEquals(
                value, scanRows(1, key, key + "\0", 9, 1).rows().get(0).value());
    }

    @Test
    final void matchesModelUnderSeededOperations() {
        InMemoryState model = new InMemoryState();
        RandomOperations generator = new RandomOperations(42, 3);
        List<Integer> shards = List.of(shard, allocateShardOfSameGroup(), allocateShardOfSameGroup());
        for (int step = 0; step < 300; step++) {
            List<WriteOperation> writes = shards.stream()
                    .map(index -> generator.createWrite(index, model.getLease(index)))
                    .toList();
            assertEquals(writes.stream().map(model::write).toList(), store.write(writes), "step " + step);
            List<ReadOperation> reads = shards.stream()
                    .map(index -> generator.createRead(index, model.getLease(index)))
                    .toList();
            List<String> expected =
                    reads.stream().map(read -> formatResult(model.read(read))).toList();
            // A replica that lags may still serve a tenure that has ended; it must fence it after it catches up.
            List<ReadResult> actual = BlockingStore.retryUntil(
                    () -> store.read(reads), results -> isEveryExpectedReadFenced(expected, results));
            assertEquals(
                    expected, actual.stream().map(ReadResults::formatResult).toList(), "step " + step);
        }
    }

    @Test
    final void listsMembersByNameAndRaisesVersionOnUpdate() throws Exception {
        Member second = createMember("list-b", 1, false);
        Member first = createMember("list-a", 2, false);
        BlockingStore other = openConnection();
        MembershipView before = BlockingStore.retryUntil(
                () -> {
                    other.sendHeartbeatsUntil(second, view -> true);
                    return store.sendHeartbeatsUntil(first, view -> true);
                },
                view -> view.members().equals(List.of(first, second)));

        Member draining = createMember("list-a", 2, true);
        MembershipView after = store.sendHeartbeatsUntil(draining, view -> true);
        assertTrue(after.members().contains(draining) && !after.members().contains(first), after.toString());
        assertTrue(0 < before.version() && before.version() < after.version());

        String state = "A".repeat(Member.MAX_PLACEMENT_STATE_CHARS);
        Member withState = new Member("list-a", 2, draining.peerAddress(), draining.httpAddress(), true, state);
        MembershipView last = store.sendHeartbeatsUntil(withState, view -> true);
        assertTrue(last.members().contains(withState) && after.version() < last.version(), last.toString());
    }

    @Test
    final void keepsNewIncarnationWhenConnectionOfOldIncarnationCloses() throws Exception {
        BlockingStore old = openConnection();
        old.sendHeartbeatsUntil(createMember("restarted", 1, false), view -> true);
        Member restarted = createMember("restarted", 2, false);
        store.sendHeartbeatsUntil(restarted, view -> view.members().equals(List.of(restarted)));
        old.close();
        assertEquals(
                List.of(restarted),
                store.sendHeartbeatsUntil(restarted, view -> true).members());
    }

    @Test
    final void readmitsReplacedIncarnationOnlyWhenItsNameIsFree() throws Exception {
        Member replaced = createMember("duplicate", 1, false);
        Member successor = createMember("duplicate", 2, false);
        List<MembershipView> pushedViews = new CopyOnWriteArrayList<>();
        store.setViewListener(pushedViews::add);
        // A stall of this process expires the successor, which frees the name. The sequence then starts again.
        for (int attempt = 1; ; attempt++) {
            store.sendHeartbeatsUntil(replaced, view -> view.members().contains(replaced));
            try (BlockingStore other = openConnection()) {
                long version = other.sendHeartbeatsUntil(
                                successor, view -> view.members().contains(successor))
                        .version();
                BlockingStore.retryUntil(
                        () -> pushedViews, views -> views.stream().anyMatch(view -> view.version() >= version));
                if (store.sendHeartbeatsUntil(replaced, view -> true).members().contains(successor)) break;
            }
            assertTrue(attempt < 5, "the replaced incarnation took its name back");
        }
        store.sendHeartbeatsUntil(replaced, view -> view.members().contains(replaced));
    }

    @Test
    final void pushesViewWithoutMemberWhoseConnectionClosed() throws Exception {
        Member observer = createMember("observer", 1, false);
        Member closed = createMember("closed", 1, false);
        List<MembershipView> pushedViews = new CopyOnWriteArrayList<>();
        store.setViewListener(pushedViews::add);
        BlockingStore other = openConnection();
        MembershipView before = BlockingStore.retryUntil(
                () -> {
                    other.sendHeartbeatsUntil(closed, view -> true);
                    return store.sendHeartbeatsUntil(observer, view -> true);
                },
                view -> view.members().contains(closed));
        other.close();
        BlockingStore.retryUntil(
                () -> pushedViews,
                views -> views.stream()
                        .anyMatch(view -> view.version() > before.version()
                                && !view.members().contains(closed)));
    }

    @Test
    final void removesMemberWhoseHeartbeatsStop() throws Exception {
        Member observer = createMember("observer", 1, false);
        Member silent = createMember("silent", 1, false);
        assertTrue(openConnection()
                .sendHeartbeatsUntil(silent, view -> true)
                .members()
                .contains(silent));
        store.sendHeartbeatsUntil(observer, view -> view.members().equals(List.of(observer)));
    }

    private static boolean isEveryExpectedReadFenced(List<String> expected, List<ReadResult> results) {
        for (int i = 0; i < results.size(); i++) {
            if (expected.get(i).equals(formatResult(ReadResult.FENCED))
                    && !results.get(i).equals(ReadResult.FENCED)) return false;
        }
        return true;
    }

    private BlockingStore openConnection() throws Exception {
        BlockingStore connection = new BlockingStore(connect(), getStoreThread());
        connections.add(connection);
        return connection;
    }

    private int allocateShardOfSameGroup() {
        StoreLayout layout = store.callOnStoreThread(Store::getLayout);
        while (layout.getGroup(nextShard) != layout.getGroup(shard)) nextShard++;
        return nextShard++;
    }

    private WriteResult acquireLease(long owner, long expectedEpoch) {
        return store.write(new WriteOperation.AcquireLease(shard, owner, expectedEpoch, "brøker", 7));
    }

    private WriteResult commitPuts(long owner, long epoch, long sequence, String... keysAndValues) {
        return store.write(new WriteOperation.Commit(shard, owner, epoch, sequence, 0, createPuts(keysAndValues)));
    }

    private void commitMutations(long sequence, long shardTimeMillis, Mutations mutations) {
        assertEquals(
                new WriteResult.Committed(sequence),
                store.write(new WriteOperation.Commit(shard, FIRST_OWNER, 1, sequence, shardTimeMillis, mutations)));
    }

    private ReadOperation createGet(long tenureEpoch, long minSequence, String... keys) {
        return new ReadOperation.Get(
                shard,
                tenureEpoch,
                minSequence,
                Arrays.stream(keys).map(StoreConformanceSuite::toBytes).toList());
    }

    private String getValues(long tenureEpoch, long sequence, String... keys) {
        ReadResult.Values result =
                assertInstanceOf(ReadResult.Values.class, store.read(createGet(tenureEpoch, sequence, keys)));
        assertEquals(sequence, result.sequence());
        List<String> values = new ArrayList<>();
        for (byte[] value : result.values()) values.add(value == null ? "absent" : new String(value, ISO_8859_1));
        return String.join(" ", values);
    }

    private ReadResult.Rows scanRows(long sequence, String fromKey, String toKey, int maxRows, int maxBytes) {
        return assertInstanceOf(
                ReadResult.Rows.class,
                store.read(new ReadOperation.Scan(
                        shard, 1, sequence, toBytes(fromKey), toBytes(toKey), maxRows, maxBytes)));
    }

    private static String formatKeys(ReadResult.Rows rows) {
        return rows.rows().stream()
                .map(row -> new String(row.key(), ISO_8859_1))
                .collect(Collectors.joining(" "));
    }

    private static Mutations createPuts(String... keysAndValues) {
        Mutations.Builder mutations = new Mutations.Builder();
        for (int i = 0; i < keysAndValues.length; i += 2) {
            mutations.put(toBytes(keysAndValues[i]), toBytes(keysAndValues[i + 1]), NEVER_EXPIRES);
        }
        return mutations.build();
    }

    private static Member createMember(String name, long incarnation, boolean isDraining) {
        return new Member(name, incarnation, "127.0.0.1:1", "127.0.0.1:2", isDraining);
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(ISO_8859_1);
    }
}
