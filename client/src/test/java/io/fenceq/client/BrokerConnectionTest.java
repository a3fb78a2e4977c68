package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.ScriptedEnvironment.ScriptedStream;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a connection moves between brokers, observed through a producer. */
class BrokerConnectionTest {
    private static final String PREFERRED_ADDRESS = "a:1";
    private static final long MAX_RETURN_MILLIS = 10_500;

    private final ScriptedEnvironment environment = new ScriptedEnvironment();
    private final Producer producer = ClientAssembly.createProducer(
            environment, ClientOptions.of(List.of(PREFERRED_ADDRESS, "b:1")).withPreferredAddress(PREFERRED_ADDRESS));
    private ScriptedStream firstStream;

    @BeforeEach
    void connect() {
        var unused = enqueueTask();
        firstStream = environment.getStream();
        firstStream.accept(firstStream.takeRequest());
        environment.advance(1_000);
    }

    @Test
    void sendsToStoppingBrokerUntilNextBrokerAnswers() {
        ScriptedStream nextStream = sendGoAwayWhileOthersAreSilent();
        assertServedBy(firstStream);
        assertFalse(firstStream.isClosed);

        nextStream.deliver(ServerFrame.newBuilder());
        assertTrue(firstStream.isClosed);
        assertServedBy(nextStream);
    }

    @Test
    void leavesStoppingBrokerIfNextConnectionFails() {
        sendGoAwayWhileOthersAreSilent().disconnect();
        assertTrue(firstStream.isClosed);
    }

    @Test
    void awaitsPendingConnectionIfStoppingBrokerDisconnects() {
        ScriptedStream nextStream = sendGoAwayWhileOthersAreSilent();
        firstStream.disconnect();
        assertSame(nextStream, environment.getStream());

        nextStream.deliver(ServerFrame.newBuilder());
        assertServedBy(nextStream);
    }

    @Test
    void returnsToPreferredAddressOnlyOnceItAcceptsStream() {
        firstStream.disconnect();
        ScriptedStream otherStream = environment.getStream();
        environment.isRefusingConnections = true;
        environment.advance(2 * MAX_RETURN_MILLIS);
        assertServedBy(otherStream);

        environment.isRefusingConnections = false;
        environment.advance(MAX_RETURN_MILLIS);
        assertEquals(PREFERRED_ADDRESS, environment.getStream().address);
        assertTrue(otherStream.isClosed);
        assertServedBy(environment.getStream());
    }

    @Test
    void avoidsPreferredAddressThatSendsGoAway() {
        firstStream.disconnect();
        ScriptedStream otherStream = environment.getStream();
        environment.areNewStreamsSilent = true;
        for (int step = 0; step < MAX_RETURN_MILLIS / 100 && environment.streams.size() == 2; step++)
            environment.advance(100);

        ScriptedStream preferredStream = environment.getStream();
        assertEquals(PREFERRED_ADDRESS, preferredStream.address);
        preferredStream.deliver(ServerFrame.newBuilder().setGoAway(true));
        assertTrue(preferredStream.isClosed);
        assertServedBy(otherStream);
    }

    @Test
    void leavesSlowBrokerOnlyForOneThatIsNotSlow() {
        environment.isRefusingConnections = true;
        firstStream.deliver(ServerFrame.newBuilder().setSlow(true));
        environment.advance(MAX_RETURN_MILLIS);
        assertServedBy(firstStream);

        environment.isRefusingConnections = false;
        waitForSilentStream().deliver(ServerFrame.newBuilder().setSlow(true));
        assertServedBy(firstStream);

        ScriptedStream otherStream = waitForSilentStream();
        otherStream.isSilent = false;
        otherStream.deliver(ServerFrame.newBuilder());
        assertTrue(firstStream.isClosed);
        waitForSilentStream().deliver(ServerFrame.newBuilder().setSlow(true));
        assertServedBy(otherStream);

        ScriptedStream preferredStream = waitForSilentStream();
        preferredStream.deliver(ServerFrame.newBuilder());
        assertEquals(PREFERRED_ADDRESS, preferredStream.address);
        assertServedBy(preferredStream);
    }

    @Test
    void doesNotReturnToBrokerThatServedNoRequest() {
        var unused = enqueueTask();
        for (int step = 0; step < 60 && !firstStream.isClosed; step++) {
            firstStream.takeRequests().forEach(request -> firstStream.refuse(request, ErrorCode.UNAVAILABLE));
            environment.advance(100);
        }
        assertTrue(firstStream.isClosed);
        for (int elapsedMillis = 0; elapsedMillis < MAX_RETURN_MILLIS; elapsedMillis += 100) {
            environment.getStream().takeRequests().forEach(environment.getStream()::accept);
            environment.advance(100);
        }
        assertEquals(2, environment.streams.size());
    }

    @Test
    void usesFurtherAddressIfConnectingBrokerIsPaused() {
        ScriptedStream pausedStream = reconnectWhileBrokersAreSilent();
        environment.areNewStreamsSilent = false;
        environment.advance(400);

        assertTrue(pausedStream.isClosed);
        assertServedBy(environment.getStream());
    }

    @Test
    void keepsConnectingStreamThatAnswersBeforeFurtherAddress() {
        ScriptedStream slowStream = reconnectWhileBrokersAreSilent();
        environment.advance(2_500);
        assertEquals(3, environment.streams.size(), "each address is tried once");
        assertFalse(environment.getStream().isClosed);

        slowStream.deliver(ServerFrame.newBuilder());
        assertTrue(environment.getStream().isClosed);
        assertServedBy(slowStream);
    }

    @Test
    void keepsConnectingStreamIfFurtherAddressSendsGoAway() {
        ScriptedStream slowStream = reconnectWhileBrokersAreSilent();
        ScriptedStream stoppingStream = waitForSilentStream();
        stoppingStream.deliver(ServerFrame.newBuilder().setGoAway(true));
        assertTrue(stoppingStream.isClosed);

        slowStream.deliver(ServerFrame.newBuilder());
        assertServedBy(slowStream);
    }

    private ScriptedStream reconnectWhileBrokersAreSilent() {
        environment.areNewStreamsSilent = true;
        firstStream.disconnect();
        return environment.getStream();
    }

    private ScriptedStream waitForSilentStream() {
        environment.areNewStreamsSilent = true;
        int streamCount = environment.streams.size();
        for (int step = 0; step < MAX_RETURN_MILLIS / 100 && environment.streams.size() == streamCount; step++)
            environment.advance(100);
        return environment.streams.get(streamCount);
    }

    private ScriptedStream sendGoAwayWhileOthersAreSilent() {
        environment.areNewStreamsSilent = true;
        firstStream.deliver(ServerFrame.newBuilder().setGoAway(true));
        return environment.getStream();
    }

    private void assertServedBy(ScriptedStream stream) {
        var result = enqueueTask();
        stream.accept(stream.takeRequest());
        assertTrue(result.isDone() && !result.isCompletedExceptionally());
    }

    private CompletableFuture<EnqueueTaskResponse> enqueueTask() {
        var result = new CompletableFuture<EnqueueTaskResponse>();
        producer.enqueueTask(
                EnqueueTaskRequest.newBuilder()
                        .setQueue("q")
                        .setTaskKey("charge")
                        .build(),
                result);
        return result;
    }
}
