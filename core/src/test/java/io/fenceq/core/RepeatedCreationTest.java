package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.DeleteQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import org.junit.jupiter.api.Test;

class RepeatedCreationTest {
    private static final String CREATION = "create_queue {queue: 'q' ordering_group: 'g' request_id: 'declaration'}";

    private final SingleBroker broker = new SingleBroker();

    @Test
    void creationThatMetARefusedDeletionDoesNotUndoALaterOne() {
        long queueId = broker.call("create_queue {queue: 'q' ordering_group: 'g'}")
                .getCreateQueue()
                .getQueueId();
        broker.enqueueTasks("q", "account", "charge");
        // Only the catalog sees this deletion, so the creation's gateway finishes it, and finds the task.
        var deletion = Request.newBuilder()
                .setDeleteQueue(DeleteQueueRequest.newBuilder().setQueue("q"));
        var response =
                broker.callOwner(ShardRequest.newBuilder().addQueueIds(queueId).setRequest(deletion));
        assertEquals(QueueDescriptor.Status.DELETING, response.getQueues(0).getStatus());
        broker.call(CREATION);
        broker.drainTasks();
        broker.call("delete_queue {queue: 'q'}");

        broker.assertFails(ErrorCode.QUEUE_CONFLICT, CREATION);
        broker.assertFails(ErrorCode.QUEUE_NOT_FOUND, "get_queue {queue: 'q'}");
    }
}
