package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.LoadModel.Load;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Enqueues that wait at their owner for a second, because the store is stalled. */
class AbandonedEnqueueTest {
    private final LoadModel model = new LoadModel(5_000, 1);
    private final List<Response> responses = new ArrayList<>();

    @BeforeEach
    void fillTheWindow() {
        Load load = model.addLoad("queue", 1);
        load.tasksPerSecond = 1_000;
        model.stallStoreMillis(2_000);
        model.runSeconds(1);
        load.tasksPerSecond = 0;
    }

    @Test
    void appliesAnEnqueueWhoseCallerStillWaits() {
        model.getGateway().submit(Principal.ANONYMOUS, createEnqueue(2_500), responses::add);

        assertTrue(getTaskAfterStall().hasGetTask());
        assertTrue(responses.get(0).hasEnqueueTask());
    }

    @Test
    void dropsAnEnqueueAfterItsCallersTimeout() {
        model.getGateway().submit(Principal.ANONYMOUS, createEnqueue(300), responses::add);

        assertEquals(ErrorCode.TASK_NOT_FOUND, getTaskAfterStall().getProblem().getCode());
        assertEquals(ErrorCode.OVERLOADED, responses.get(0).getProblem().getCode());
    }

    @Test
    void dropsABatchAfterItsCallersTimeout() {
        Request.Builder batch = createEnqueue(300).toBuilder();
        var task = batch.getEnqueueTask();
        batch.getEnqueueTasksBuilder().addTasks(task);
        model.getGateway().submit(Principal.ANONYMOUS, batch.build(), responses::add);

        assertEquals(ErrorCode.TASK_NOT_FOUND, getTaskAfterStall().getProblem().getCode());
        assertEquals(
                ErrorCode.OVERLOADED,
                responses.get(0).getEnqueueTasks().getResults(0).getProblem().getCode());
    }

    @Test
    void dropsTheEnqueueOfACancelledCall() {
        Runnable cancellation = model.getGateway().submit(Principal.ANONYMOUS, createEnqueue(0), responses::add);
        cancellation.run();

        assertEquals(ErrorCode.TASK_NOT_FOUND, getTaskAfterStall().getProblem().getCode());
    }

    @Test
    void dropsTheEnqueuesOfAClosedStream() {
        LinkListener<ClientFrame> stream = model.getGateway().acceptClient(Principal.ANONYMOUS, new Link<>() {
            @Override
            public void send(ServerFrame frame) {}

            @Override
            public void close() {}
        });
        stream.onFrame(ClientFrame.newBuilder().addRequests(createEnqueue(0)).build());
        stream.onClosed();

        assertEquals(ErrorCode.TASK_NOT_FOUND, getTaskAfterStall().getProblem().getCode());
    }

    private Response getTaskAfterStall() {
        model.runSeconds(3);
        Request.Builder query = Request.newBuilder();
        query.getGetTaskBuilder().setQueue("queue0").setTaskKey("charge");
        List<Response> results = new ArrayList<>();
        model.getGateway().submit(Principal.ANONYMOUS, query.build(), results::add);
        model.runSeconds(1);
        return results.get(0);
    }

    private static Request createEnqueue(int timeoutMillis) {
        Request.Builder request = Request.newBuilder().setTimeoutMillis(timeoutMillis);
        request.getEnqueueTaskBuilder().setQueue("queue0").setTaskKey("charge").setPayload(ByteString.EMPTY);
        return request.build();
    }
}
