package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import org.junit.jupiter.api.Test;

class BlockingHandlerAdapterTest {
    @Test
    void releasesTaskIfNoThreadCanBeStarted() {
        var adapter = new BlockingHandlerAdapter(this, task -> {}, call -> {
            throw new OutOfMemoryError("unable to create native thread");
        });
        var task = new Task(LeasedTask.getDefaultInstance());

        Throwable failure = assertThrows(TaskReleasedException.class, () -> adapter.handleTask(task));

        assertEquals(
                Request.OperationCase.RELEASE_TASK,
                HandlerFailures.createOutcome(task.attemptId(), failure).getOperationCase());
    }
}
