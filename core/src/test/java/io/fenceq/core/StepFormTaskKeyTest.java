package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.LookUpQueue;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Releases before 0.4.0 accepted task keys that have the form of a step's key. */
class StepFormTaskKeyTest {
    private final SingleBroker broker = new SingleBroker();

    @ParameterizedTest
    @ValueSource(
            strings = {"fenceq:q/step-2/q/charge", "fenceq:q/step-2/absent/charge", "fenceq:q/step-2/no name/charge"})
    void repairsSuchATask(String taskKey) {
        broker.createQueue("q", "");
        enqueueWithoutValidation(taskKey);
        broker.enqueueTasks("q", "account", "refund");
        broker.failTask(broker.leaseTask(taskKey), "permanent: true");

        assertEquals(TaskState.BLOCKED, broker.getTask("q", taskKey).getState());
        broker.call("repair_task {queue: 'q' task_key: '" + taskKey + "' action: RETRY}");
        assertEquals(List.of(taskKey, "refund"), broker.drainTasks());
    }

    @Test
    void acceptsSuchATaskAsAPredecessorButRefusesAStep() {
        broker.createQueue("q", "");
        broker.createQueue("captures", "");
        enqueueWithoutValidation("fenceq:q/step-2/q/charge");
        String enqueue = "enqueue_task {queue: '%s' ordering_key: 'account' task_key: '%s' payload: '' after {%s}}";
        broker.call(enqueue.formatted("q", "refund", "task_key: 'fenceq:q/step-2/q/charge'"));

        String step = "task_key: 'fenceq:captures/step-2/q/refund'";
        String expected =
                "after.taskKey=fenceq:captures/step-2/q/refund names a next step; name its first step instead:"
                        + " queue=q, taskKey=refund";
        assertEquals(
                expected, broker.assertFails(ErrorCode.INVALID_ARGUMENT, enqueue.formatted("captures", "fee", step)));
        assertEquals(
                expected,
                broker.assertFails(
                        ErrorCode.INVALID_ARGUMENT, enqueue.formatted("q", "fee", step + " queue: 'captures'")));
        // In another queue it is an ordinary task key.
        broker.assertFails(ErrorCode.PREDECESSOR_MISSING, enqueue.formatted("q", "fee", step));
    }

    private void enqueueWithoutValidation(String taskKey) {
        QueueDescriptor queue = broker.callOwner(ShardRequest.newBuilder()
                        .setLookUpQueue(LookUpQueue.newBuilder().setName("q")))
                .getQueues(0);
        var task = EnqueueTaskRequest.newBuilder()
                .setQueue("q")
                .setOrderingKey("account")
                .setTaskKey(taskKey)
                .setPayload(ByteString.copyFromUtf8("payload of " + taskKey));
        broker.callOwner(ShardRequest.newBuilder()
                .setShard(queue.getGroup().getFirstShard())
                .addQueueIds(queue.getQueueId())
                .addCallIds(1)
                .setGroupId(queue.getGroup().getGroupId())
                .setRequest(Request.newBuilder().setEnqueueTask(task)));
    }
}
