package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.OVERLOADED;
import static io.fenceq.protocol.v1.ErrorCode.PERMISSION_DENIED;
import static io.fenceq.protocol.v1.ErrorCode.QUEUE_CONFLICT;
import static io.fenceq.protocol.v1.ErrorCode.QUEUE_NOT_FOUND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every copy of a change gets the success or the final refusal of the first. */
class RecordedOutcomeTest {
    private static final String CREATION = "create_queue {queue: 'q' ordering_group: 'g'}";
    private static final String DELETION = "delete_queue {queue: 'q' request_id: 'deletion'}";

    private final SingleBroker broker = new SingleBroker();

    @Test
    void repeatOfADeletionSucceedsAndSparesALaterQueue() {
        broker.call(CREATION);
        broker.call(DELETION);
        broker.restart();
        assertTrue(broker.call(DELETION).hasDeleteQueue());

        broker.call(CREATION);

        assertTrue(broker.call(DELETION).hasDeleteQueue());
        assertTrue(broker.call("get_queue {queue: 'q'}").hasGetQueue());
    }

    @Test
    void refusedDeletionStaysRefused() {
        long queueId = broker.call(CREATION).getCreateQueue().getQueueId();
        broker.enqueueTasks("q", "a", "charge");
        broker.assertFails(QUEUE_CONFLICT, DELETION);
        broker.drainTasks();
        broker.assertFails(QUEUE_CONFLICT, DELETION);

        broker.call("delete_queue {queue: 'q'}");
        broker.call(CREATION);

        broker.assertFails(QUEUE_CONFLICT, DELETION);
        assertEquals(queueId, broker.await(broker.submit(DELETION)).getProblem().getQueueId());
    }

    @Test
    void deletionOfAMissingQueueStaysRefused() {
        broker.assertFails(QUEUE_NOT_FOUND, DELETION);
        broker.assertFails(QUEUE_NOT_FOUND, DELETION);

        broker.call(CREATION);

        broker.assertFails(QUEUE_NOT_FOUND, DELETION);
    }

    @Test
    void refusedSplitStaysRefused() {
        broker.call(CREATION);
        broker.call("enqueue_task {queue: 'q' task_key: 't' payload: '' deduplication {id: 'id' window_millis: 1000}}");
        String split = "update_group {group: 'g' partition_count: 4 request_id: 'split'}";
        broker.assertFails(QUEUE_CONFLICT, split);
        broker.call("update_group {group: 'g' partition_count: 2 narrow_deduplication: true}");

        broker.assertFails(QUEUE_CONFLICT, split);

        assertEquals(2, broker.call("get_group {group: 'g'}").getGetGroup().getPartitionCount());
    }

    /** The gateway denies the scope "g", which lacks the request's queue. The owner denies "q", which lacks "foreign". */
    @ParameterizedTest
    @ValueSource(strings = {"g", "q"})
    void deniedPauseOfAKeyStaysDenied(String scope) {
        broker.call(CREATION);
        broker.call("create_queue {queue: 'foreign' ordering_group: 'g'}");
        String pause = "update_ordering_key {queue: 'q' ordering_key: 'a' paused: true request_id: 'pause'}";
        broker.setPrincipal(new Principal("scoped", "ID", EnumSet.allOf(Action.class), List.of(scope)));
        broker.assertFails(PERMISSION_DENIED, pause);
        broker.setPrincipal(new Principal("scoped", "ID", EnumSet.allOf(Action.class), List.of("q", "foreign")));

        broker.assertFails(PERMISSION_DENIED, pause);

        broker.setPrincipal(new Principal("scoped", "ID", EnumSet.allOf(Action.class), List.of(Principal.ALL_QUEUES)));
        broker.assertFails(PERMISSION_DENIED, pause);
        assertFalse(broker.call("get_ordering_key {queue: 'q' ordering_key: 'a'}")
                .getGetOrderingKey()
                .getPaused());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "create_queue {queue: 'other' ordering_group: 'other'",
                "update_queue {queue: 'q' settings {paused: true}",
                "delete_queue {queue: 'q'",
                "update_group {group: 'g' partition_count: 2",
                "set_rate_limit {rate_limit: 'limit' max_leased: 2",
                "delete_rate_limit {rate_limit: 'limit'"
            })
    void changeThatTheGatewayHasDeniedStaysDeniedOnlyForItsToken(String change) {
        broker.call(CREATION);
        broker.call("set_rate_limit {rate_limit: 'limit' max_leased: 1}");
        String request = change + " request_id: 'change'}";
        broker.setPrincipal(createPrincipal("widened", EnumSet.of(Action.READ)));
        broker.assertFails(PERMISSION_DENIED, request);
        broker.restart();
        broker.setPrincipal(createPrincipal("widened", EnumSet.allOf(Action.class)));

        broker.assertFails(PERMISSION_DENIED, request);

        broker.setPrincipal(createPrincipal("other", EnumSet.allOf(Action.class)));
        broker.call(request);
    }

    @Test
    void floodOfDeniedChangesIsRefusedWithoutRecords() {
        broker.setPrincipal(createPrincipal("reader", EnumSet.of(Action.READ)));
        for (int index = 0; index < 1_000; index++)
            broker.submit("delete_queue {queue: 'q' request_id: '" + index + "'}");

        broker.assertFails(OVERLOADED, "delete_queue {queue: 'q' request_id: 'last'}");

        broker.advanceMillis(1_000);
        broker.assertFails(PERMISSION_DENIED, "delete_queue {queue: 'q' request_id: 'last'}");
    }

    private static Principal createPrincipal(String name, EnumSet<Action> actions) {
        return new Principal(name, "ID", actions, List.of(Principal.ALL_QUEUES));
    }

    @Test
    void deniedUpdateOfAGroupStaysDenied() {
        broker.call(CREATION);
        broker.call("create_queue {queue: 'foreign' ordering_group: 'g'}");
        var scoped = new Principal("scoped", "ID", EnumSet.allOf(Action.class), List.of("q", "g"));
        String split = "update_group {group: 'g' partition_count: 2 request_id: 'split'}";
        broker.setPrincipal(scoped);
        broker.assertFails(PERMISSION_DENIED, split);
        broker.setPrincipal(Principal.ANONYMOUS);
        broker.call("delete_queue {queue: 'foreign'}");
        broker.setPrincipal(scoped);

        broker.assertFails(PERMISSION_DENIED, split);

        assertTrue(broker.call(split.replace("'split'", "'later'")).hasUpdateGroup());
    }
}
