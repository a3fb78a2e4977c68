package io.fenceq.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.FeedCursorState;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.testing.KnownIssue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFeedTest {
    private final SingleBroker broker = new SingleBroker();
    private String cursor = "";

    @BeforeEach
    void createFeed() {
        broker.call("create_queue {queue: 'charges' ordering_group: 'payments' partition_count: 3}");
        broker.assertFails(ErrorCode.FEED_DISABLED, createListing(""));
        setRetention(80_000);
    }

    @Test
    void recordsTransitionsAndOperatorActionsAcrossATakeover() {
        broker.setPrincipal(new Principal("alice", "ID", EnumSet.allOf(Action.class), List.of("*")));
        broker.enqueueTasks("charges", "account", "a", "a");
        broker.failTask(broker.leaseTask("a"), "error: 'sanctions hit' permanent: true");
        assertEquals(List.of("ENQUEUED a", "LEASED a worker-1", "FAILED a sanctions hit", "BLOCKED a"), readEvents());
        broker.restart();
        broker.call(
                "repair_task {queue: 'charges' task_key: 'a' ordering_key: 'account' action: RETRY reason: 'cleared'}");
        broker.drainTasks();
        for (int count = 0; count < 2; count++)
            broker.call("update_ordering_key {queue: 'charges' ordering_key: 'account' paused: true}");
        assertEquals(
                List.of("RETRIED a alice cleared", "LEASED a worker-1", "COMPLETED a", "KEY_PAUSED alice"),
                readEvents());
        broker.call("update_queue {queue: 'charges' settings {paused: true max_attempts: 3}}");
        assertEquals(List.of("QUEUE_PAUSED", "QUEUE_UPDATED"), readEvents());
    }

    /** The first three changes reach only the catalog before the last one is copied to the partitions. */
    @Test
    void recordsQueueChangesThatALaterOneHasOvertaken() {
        for (QueueSettings.Builder settings : List.of(
                QueueSettings.newBuilder().setPaused(true),
                QueueSettings.newBuilder().setMaxAttempts(3),
                QueueSettings.newBuilder().setPaused(false))) {
            var update = ShardRequest.newBuilder().setShard(Context.CATALOG_SHARD);
            update.getRequestBuilder()
                    .getUpdateQueueBuilder()
                    .setQueue("charges")
                    .setSettings(settings);
            assertEquals(1, broker.callOwner(update).getQueuesCount());
        }
        broker.call("update_queue {queue: 'charges' settings {max_attempts: 4}}");

        assertEquals(List.of("QUEUE_PAUSED", "QUEUE_RESUMED", "QUEUE_UPDATED", "QUEUE_UPDATED"), readEvents());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsTheRestorationOfAnExpiredLease(boolean allowsShortening) {
        broker.enqueueTasks("charges", "account", "a");
        LeasedTask task = broker.leaseTask("a");
        broker.advanceMillis(task.getLeaseMillis() + 100);
        for (int count = 0; count < 2; count++)
            broker.call(
                    "extend_lease {receipt: '" + task.getReceipt() + "' allow_shortening: " + allowsShortening + "}");

        assertEquals(List.of("ENQUEUED a", "LEASED a worker-1", "EXPIRED a", "LEASE_RESTORED a"), readEvents());
    }

    @Test
    void refusesTheCursorOfAnotherClusterWithTheSameFeedId() {
        broker.enqueueTasks("charges", "account", "a");
        readEvents();
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> key[0] == RowKeys.FORMAT && key.length == 1
                ? RowValues.parseValue(FormatRecord.parser(), value).toBuilder()
                        .setOriginalClusterId(2)
                        .build()
                        .toByteArray()
                : value));

        broker.assertFails(ErrorCode.HISTORY_CHANGED, createListing(""));
        cursor = "";
        assertEquals(List.of("ENQUEUED a"), readEvents());
    }

    @Test
    void acceptsACursorWithoutClusterIdOnlyForAFeedOfAnEarlierRelease() {
        broker.enqueueTasks("charges", "account", "a");
        readEvents();
        String currentCursor = cursor;
        cursor = removeClusterId(cursor);
        broker.assertFails(ErrorCode.HISTORY_CHANGED, createListing(""));

        broker.restartWithWrites(broker.convertSnapshot((key, value) -> {
            if (key[0] != RowKeys.GROUP_NAME) return value;
            GroupRecord.Builder group = RowValues.parseValue(GroupRecord.parser(), value).toBuilder();
            if (group.hasFeed()) group.getFeedBuilder().clearRequiresClusterId();
            return group.build().toByteArray();
        }));
        setRetention(90_000);
        assertEquals(
                currentCursor, broker.call(createListing("")).getListEvents().getCursor());
        broker.enqueueTasks("charges", "account", "b");
        assertEquals(List.of("ENQUEUED b"), readEvents());
    }

    @Test
    void refusesACursorWithoutClusterIdAtAnotherClusterOfAnEarlierRelease() {
        broker.enqueueTasks("charges", "account", "a");
        readEvents();
        cursor = removeClusterId(cursor);
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> {
            if (key[0] == RowKeys.FORMAT && key.length == 1)
                return RowValues.parseValue(FormatRecord.parser(), value).toBuilder()
                        .setOriginalClusterId(2)
                        .build()
                        .toByteArray();
            if (key[0] != RowKeys.GROUP_NAME) return value;
            GroupRecord.Builder group = RowValues.parseValue(GroupRecord.parser(), value).toBuilder();
            if (group.hasFeed()) group.getFeedBuilder().clearRequiresClusterId();
            return group.build().toByteArray();
        }));

        boolean isAccepted = broker.await(broker.submit(createListing(""))).hasListEvents();

        KnownIssue.expectFailure("the cursor was accepted", () -> assertFalse(isAccepted, "the cursor was accepted"));
    }

    /** Returns the text that release 0.5.0 issued for the same position. */
    private static String removeClusterId(String cursor) {
        byte[] bytes = Base64.getUrlDecoder().decode(cursor);
        byte[] state =
                RowValues.parseValue(FeedCursorState.parser(), Arrays.copyOf(bytes, bytes.length - Integer.BYTES))
                        .toBuilder()
                        .clearClusterId()
                        .build()
                        .toByteArray();
        int checksum = Hashing.crc32c()
                .hashBytes(Bytes.concat("payments".getBytes(UTF_8), state))
                .asInt();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(Bytes.concat(state, Ints.toByteArray(checksum)));
    }

    @Test
    void waitsWithoutReadingTheStore() {
        List<Response> responses = broker.submit(createListing("wait_millis: 20000"));
        broker.advanceMillis(100);
        broker.takeReads();
        broker.advanceMillis(15_000);
        assertEquals(List.of(), broker.takeReads());
        assertEquals(List.of(), responses);
        long startNanos = broker.getNanos();
        broker.enqueueTasks("charges", "account", "a");
        ListEventsResponse page = broker.await(responses).getListEvents();
        assertEquals("a", page.getEvents(0).getTaskKey());
        assertTrue(broker.getNanos() - startNanos < 50 * Context.MILLISECOND);

        cursor = page.getCursor();
        startNanos = broker.getNanos();
        assertEquals(
                cursor,
                broker.call(createListing("wait_millis: 60000")).getListEvents().getCursor());
        assertEquals(60, (broker.getNanos() - startNanos) / Context.SECOND);
    }

    @Test
    void cursorExpiresOnlyIfItHasMissedAnEvent() {
        broker.enqueueTasks("charges", "account", "a");
        readEvents();
        broker.advanceMillis(120_000);
        broker.enqueueTasks("charges", "account", "b");
        assertEquals(List.of("ENQUEUED b"), readEvents());
        broker.enqueueTasks("charges", "account", "c");
        broker.advanceMillis(120_000);
        broker.enqueueTasks("charges", "account", "d");
        broker.assertFails(ErrorCode.CURSOR_EXPIRED, createListing(""));
        cursor = "";
        assertEquals(List.of("ENQUEUED d"), readEvents());
    }

    @Test
    void shorterRetentionLeavesNoGap() {
        broker.enqueueTasks("charges", "account", "a");
        setRetention(1_000);
        broker.enqueueTasks("charges", "account", "b");
        broker.advanceMillis(30_000);
        broker.enqueueTasks("charges", "account", "c");
        assertEquals(List.of("ENQUEUED a", "ENQUEUED b", "ENQUEUED c"), readEvents());
    }

    @Test
    void turningTheFeedOffEndsItsCursorsAndWaits() {
        broker.enqueueTasks("charges", "account", "a");
        readEvents();
        List<Response> responses = broker.submit(createListing("wait_millis: 20000"));
        broker.advanceMillis(100);
        setRetention(0);
        assertEquals(
                ErrorCode.FEED_DISABLED, broker.await(responses).getProblem().getCode());
        broker.enqueueTasks("charges", "account", "b");
        setRetention(80_000);
        broker.enqueueTasks("charges", "account", "c");
        broker.assertFails(ErrorCode.CURSOR_EXPIRED, createListing(""));
        cursor = "";
        assertEquals(List.of("ENQUEUED c"), readEvents());
    }

    @Test
    void restoreEndsCursorsAndKeepsTheFeed() {
        broker.enqueueTasks("charges", "account", "a");
        var snapshot = broker.takeSnapshot();
        broker.enqueueTasks("charges", "account", "b");
        readEvents();
        broker.restoreShards(snapshot, shard -> true);
        broker.enqueueTasks("charges", "account", "c", "d");
        broker.assertFails(ErrorCode.HISTORY_CHANGED, createListing(""));
        cursor = "";
        assertEquals(List.of("ENQUEUED a", "ENQUEUED c", "ENQUEUED d"), readEvents());
    }

    @Test
    void shardRegainsLostSettingsFromTheCatalog() {
        setRetention(0);
        for (int account = 0; account < 12; account++)
            broker.enqueueTasks("charges", "account-" + account, "early" + account);
        var snapshot = broker.takeSnapshot();
        setRetention(80_000);
        broker.restoreShards(snapshot, shard -> shard != Context.CATALOG_SHARD);

        for (int account = 0; account < 12; account++)
            broker.enqueueTasks("charges", "account-" + account, "a" + account);

        assertEquals(12, readEvents().size());
    }

    /** The recovery's start of a replay is its only write to the intact catalog. */
    @Test
    void emptiedShardRegainsTheSettingsWithItsPartition() {
        broker.restartWithWrites(broker.convertSnapshot(
                (key, value) -> key[0] == RowKeys.CATALOG ? RestoredRows.convertValueInPlace(key, value) : value));
        broker.restoreShards(List.of(), shard -> shard != Context.CATALOG_SHARD);

        for (int account = 0; account < 12; account++)
            broker.enqueueTasks("charges", "account-" + account, "a" + account);

        assertEquals(12, readEvents().size());
    }

    @Test
    void catalogRegainsLostSettingsFromOtherShards() {
        var snapshot = broker.takeSnapshot();
        setRetention(90_000);
        broker.restoreShards(snapshot, shard -> shard == Context.CATALOG_SHARD);
        assertEquals(
                90_000,
                broker.call("get_group {group: 'payments'}").getGetGroup().getEventRetentionMillis());
    }

    @Test
    void omitsQueuesBeyondTheScope() {
        broker.createQueue("payments.refunds", "");
        broker.enqueueTasks("charges", "account", "a");
        broker.enqueueTasks("payments.refunds", "account", "b");
        broker.setPrincipal(new Principal("refunds", "ID", Set.of(Action.READ), List.of("payments*")));
        assertEquals(List.of("ENQUEUED b"), readEvents());
    }

    @Test
    void refusesInvalidInput() {
        readEvents();
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, "list_events {group: 'other' cursor: '" + cursor + "'}");
        for (String fields : List.of("wait_millis: 60001", "page_size: 0", "page_size: 10001"))
            broker.assertFails(ErrorCode.INVALID_ARGUMENT, createListing(fields));
        for (String malformed : List.of(cursor.substring(0, cursor.length() - 4), "?", "AA")) {
            cursor = malformed;
            broker.assertFails(ErrorCode.INVALID_ARGUMENT, createListing(""));
        }
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, "update_group {group: 'payments' event_retention_millis: 999}");
    }

    private void setRetention(long millis) {
        broker.call("update_group {group: 'payments' event_retention_millis: " + millis + "}");
    }

    private String createListing(String fields) {
        return "list_events {group: 'payments' cursor: '" + cursor + "' " + fields + "}";
    }

    private List<String> readEvents() {
        List<String> events = new ArrayList<>();
        ListEventsResponse page;
        do {
            page = broker.call(createListing("page_size: 3")).getListEvents();
            for (GroupEvent event : page.getEventsList())
                events.add(String.join(
                                " ", event.getType().name(), event.getTaskKey(), event.getActor(), event.getDetail())
                        .replaceAll(" +", " ")
                        .strip());
            cursor = page.getCursor();
        } while (page.getHasMore());
        return events;
    }
}
