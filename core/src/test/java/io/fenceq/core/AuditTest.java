package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.access.AuditListener;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditTest implements AuditListener {
    private final List<String> records = new ArrayList<>();

    @Override
    public void onOperatorChangeStart(Principal principal, Request request) {
        records.add("start of " + request.getOperationCase());
    }

    @Override
    public void onOperatorAction(Principal principal, Request request, Response response) {
        records.add("end of " + request.getOperationCase());
    }

    @Test
    void recordsAChangeBeforeItCanCommitAndNoReadTwice() {
        var broker = new SingleBroker();
        broker.createQueue("charges", "");
        broker.restartWithAuditListener(this);
        broker.enqueueTasks("charges", "account", "a");
        broker.call("get_task_payload {queue: 'charges' task_key: 'a'}");
        broker.setWritesFailing(true);

        broker.submit("repair_task {queue: 'charges' task_key: 'a' action: CANCEL successors: RELEASE_SUCCESSORS}");
        broker.advanceMillis(100);

        assertEquals(List.of("end of GET_TASK_PAYLOAD", "start of REPAIR_TASK"), records);
    }
}
