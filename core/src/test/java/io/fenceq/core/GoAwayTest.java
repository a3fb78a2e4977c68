package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.TextFormat;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GoAwayTest {
    private final SingleBroker broker = new SingleBroker();

    @ParameterizedTest
    @CsvSource({"1, task go_away", "400, go_away notice"})
    void pushesNoTaskAfterGoAway(long commitDelayMillis, String expectedEvents) throws TextFormat.ParseException {
        broker.createQueue("payouts", "");
        broker.enqueueTasks("payouts", "account", "payout");
        List<ServerFrame> frames = new ArrayList<>();
        var stream = broker.openStream(frames);
        stream.onFrame(TextFormat.parse("subscription {queues: 'payouts' session_id: 7}", ClientFrame.class));
        broker.advanceMillis(10);
        broker.setWritesFailing(true);
        stream.onFrame(ClientFrame.newBuilder().setCredits(1).build());
        broker.advanceMillis(5);

        broker.getGateway().startDraining();
        broker.advanceMillis(commitDelayMillis);
        broker.setWritesFailing(false);
        broker.advanceMillis(2_000);

        List<String> events = new ArrayList<>();
        for (ServerFrame frame : frames) {
            if (frame.getTasksCount() > 0) events.add("task");
            if (frame.getLeaseNoticesCount() > 0) events.add("notice");
            if (frame.getGoAway()) events.add("go_away");
        }
        assertEquals(expectedEvents, String.join(" ", events));
    }
}
