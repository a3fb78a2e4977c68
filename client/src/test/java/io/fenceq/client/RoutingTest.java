package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import io.fenceq.client.ScriptedEnvironment.ScriptedStream;
import io.fenceq.client.connection.BrokerConnection;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.BrokerIdentity;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.WorkerHint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How producers and workers follow hints. Broker 1 is behind the only configured address. */
class RoutingTest {
    private static final long IDLE_TIMEOUT_MILLIS = 60_000;
    private static final ClientOptions OPTIONS = ClientOptions.of(List.of("balancer:1"));

    private final ScriptedEnvironment environment = new ScriptedEnvironment();
    private final CompletableFuture<Void> handlerResult = new CompletableFuture<>();
    private Producer producer;

    @BeforeEach
    void silenceNewStreams() {
        environment.areNewStreamsSilent = true;
    }

    /** The TypeScript SDK's test has the same values. */
    @Test
    void hashesKeysOfEachLengthClass() {
        assertEquals(
                List.of(113, 714, 120, 373, 594, 747),
                Stream.of(1, 2, 5, 10, 20, 100)
                        .map(count -> Partitioning.getPartition("€".repeat(count), 1_000))
                        .toList());
    }

    @Test
    void sendsToOwnerOnceItAnswersAndRetriesElsewhereInOrder() {
        ScriptedStream first = startProducer(OPTIONS, 2);
        enqueueTask("other", "other");
        first.accept(first.takeRequest());
        ScriptedStream owner = acceptStream(2);
        assertEquals("broker-2:1", owner.address);

        enqueueTask("account", "charge");
        enqueueTask("account", "refund");
        assertEquals(
                List.of("charge", "refund"),
                owner.takeRequests().stream()
                        .map(request -> request.getEnqueueTask().getTaskKey())
                        .toList());
        owner.disconnect();
        assertEquals("charge", first.takeRequest().getEnqueueTask().getTaskKey());
    }

    @Test
    void leavesSilentOwnerWithin625MillisIfAnotherConnectionIsReady() {
        ScriptedStream first = startProducer(OPTIONS, 2);
        first.isSilent = false;
        enqueueTask("other", "other");
        first.accept(first.takeRequest());
        ScriptedStream owner = acceptStream(2);
        enqueueTask("account", "charge");

        environment.advance(500);
        assertFalse(owner.isClosed);
        environment.advance(125);
        assertEquals("charge", first.takeRequest().getEnqueueTask().getTaskKey());
    }

    @Test
    void movesWaitingRequestFromUnreachableAddressToConnectedOwner() {
        ScriptedStream first = startProducer(OPTIONS, 2);
        enqueueTask("account", "charge");
        ScriptedStream owner = environment.getStream();
        first.disconnect();
        owner.deliver(ServerFrame.newBuilder().setBroker(createIdentity(2)));
        environment.advance(BrokerConnection.TICK_MILLIS);

        assertEquals("charge", owner.takeRequest().getEnqueueTask().getTaskKey());
    }

    @Test
    void returnsToOwnerWhileConfiguredAddressIsUnreachable() {
        ScriptedStream first = startProducer(OPTIONS, 2);
        enqueueTask("account", "charge");
        acceptStream(2).disconnect();
        first.disconnect();
        List<ScriptedStream> ownerStreams = List.of();
        for (int tick = 0; tick < 100 && ownerStreams.isEmpty(); tick++) {
            environment.advance(BrokerConnection.TICK_MILLIS);
            ownerStreams = environment.streams.stream()
                    .filter(stream -> !stream.isClosed && stream.address.equals("broker-2:1"))
                    .toList();
        }
        ScriptedStream owner = Iterables.getOnlyElement(ownerStreams);
        owner.deliver(ServerFrame.newBuilder().setBroker(createIdentity(2)));

        environment.advance(BrokerConnection.TICK_MILLIS);
        assertEquals("charge", owner.takeRequest().getEnqueueTask().getTaskKey());
    }

    @Test
    void sendsNothingToAnotherBrokerAtHintedAddress() {
        ScriptedStream first = startProducer(OPTIONS, 2);
        enqueueTask("account-1", "charge");
        ScriptedStream foreign = acceptStream(7);
        enqueueTask("account-2", "charge");

        assertEquals(2, first.takeRequests().size());
        assertTrue(foreign.isClosed);
        assertEquals(List.of(), foreign.frames);
    }

    @Test
    void sendsTokenWithoutTlsOnlyToConfiguredAddresses() {
        ClientOptions options = OPTIONS.withSecurity(ClientSecurity.NONE.withToken("ID.secret"));
        var unused = startProducer(options, 2);
        enqueueTask("account", "charge");
        sendHint(startWorker(options), 1, 2);

        assertEquals(
                List.of("balancer:1", "balancer:1"),
                environment.streams.stream().map(stream -> stream.address).toList());
    }

    @Test
    void leavesSlowBrokerForHintedAddressOnlyIfThatBrokerAnswers() {
        ScriptedStream first = startWorker(OPTIONS);
        first.deliver(ServerFrame.newBuilder().setSlow(true));
        sendHint(first, 2);
        ScriptedStream foreign = acceptStream(7);

        assertEquals(List.of(), foreign.frames);
        assertFalse(first.isClosed);
    }

    @Test
    void connectsToEveryOwnerAndClosesIdleConnections() {
        ScriptedStream first = startProducer(OPTIONS, IntStream.range(2, 100).toArray());
        first.isSilent = false;
        for (int index = 0; index < 1_000; index++) enqueueTask("account-" + index, "charge");
        first.takeRequests().forEach(first::accept);
        assertEquals(1 + 98, environment.streams.size());

        environment.advance(IDLE_TIMEOUT_MILLIS);
        int streamCount = environment.streams.size();
        environment.advance(IDLE_TIMEOUT_MILLIS);
        assertEquals(streamCount, environment.streams.size());
        assertEquals(
                List.of(first),
                environment.streams.stream().filter(stream -> !stream.isClosed).toList());
    }

    @Test
    void grantsSlotsToSecondStreamOnlyAfterFirstHasReturnedThem() {
        ScriptedStream first = startWorker(OPTIONS);
        sendHint(first, 1, 2);
        assertEquals(16, Iterables.getLast(first.frames).getMaxCredits(), "an unreachable broker gets no slot");

        ScriptedStream second = acceptStream(2);
        assertEquals(8, Iterables.getLast(first.frames).getMaxCredits());
        assertEquals(0, second.countCredits());
        first.deliver(ServerFrame.newBuilder().setReturnedCredits(8));
        assertEquals(8, second.countCredits());
        assertNotEquals(
                first.frames.get(0).getSubscription().getSessionId(),
                second.frames.get(0).getSubscription().getSessionId());
    }

    @Test
    void claimsLostHandOutOnlyWithReturnedCredit() {
        ScriptedStream stream = startWorker(OPTIONS);
        stream.deliver(ServerFrame.newBuilder()
                .addLeaseNotices(LeaseNotice.newBuilder().setReceipt("lost")));
        ClientFrame recall = Iterables.getLast(stream.frames);
        assertTrue(recall.hasMaxCredits() && recall.getMaxCredits() == 0);
        assertEquals(List.of(), stream.takeRequests());

        stream.deliver(ServerFrame.newBuilder().setReturnedCredits(16));
        assertEquals("lost", stream.takeRequest().getExtendLease().getReceipt());
        assertEquals(16, Iterables.getLast(stream.frames).getMaxCredits());
        assertEquals(15, Iterables.getLast(stream.frames).getCredits());
    }

    @Test
    void awaitsSlowCreditRecallAndThenReleasesLostHandOutAsUndelivered() {
        ScriptedStream stream = startWorker(OPTIONS);
        stream.deliver(ServerFrame.newBuilder()
                .addLeaseNotices(LeaseNotice.newBuilder().setReceipt("lost")));
        for (int elapsedMillis = 0; elapsedMillis < 5_000; elapsedMillis += 100) {
            assertEquals(List.of(), stream.takeRequests());
            stream.deliver(ServerFrame.newBuilder());
            environment.advance(100);
        }

        assertTrue(stream.takeRequest().getReleaseTask().getUndelivered());
    }

    @Test
    void closesUnneededStreamOnlyAfterItsHandlersHaveReported() {
        ScriptedStream first = startWorker(OPTIONS);
        sendHint(first, 1, 2);
        ScriptedStream second = acceptStream(2);
        first.deliver(ServerFrame.newBuilder().addTasks(LeasedTask.newBuilder().setWorkerDeadlineMillis(60_000)));
        sendHint(second, 2);
        assertTrue(Iterables.getLast(first.frames).getUnsubscribe());
        first.deliver(ServerFrame.newBuilder().setUnsubscribed(true));
        assertEquals(15, second.countCredits());
        assertFalse(first.isClosed);

        handlerResult.complete(null);
        first.accept(first.takeRequest());
        environment.advance(BrokerConnection.TICK_MILLIS);
        assertTrue(first.isClosed);
        assertEquals(16, second.countCredits());
        assertEquals(
                List.of(first.frames.get(0).getSubscription().getSessionId()),
                second.frames.stream()
                        .flatMap(frame -> frame.getEndedSessionIdsList().stream())
                        .toList());
    }

    @Test
    void keepsSlotUntilOutcomeIsSent() {
        ScriptedStream first = startWorker(OPTIONS);
        sendHint(first, 1, 2);
        ScriptedStream second = acceptStream(2);
        second.isSilent = false;
        first.deliver(ServerFrame.newBuilder().addTasks(LeasedTask.newBuilder().setWorkerDeadlineMillis(60_000)));
        first.disconnect();
        handlerResult.complete(null);
        environment.advance(1_500);

        assertEquals(15, second.countCredits());
    }

    /** Returns the first stream, which has hinted that the queue has one partition at each of the brokers. */
    private ScriptedStream startProducer(ClientOptions options, int... brokerNumbers) {
        producer = ClientAssembly.createProducer(environment, options);
        enqueueTask("first", "first");
        ScriptedStream first = acceptStream(1);
        first.accept(first.takeRequest());
        assertTrue(first.frames.get(0).getRequestsRouteHints());
        ServerFrame.Builder hints = ServerFrame.newBuilder();
        hints.addQueueShardsBuilder().setQueue("q").setPartitionCount(brokerNumbers.length);
        var owners = hints.getShardOwnersBuilder();
        for (int number : brokerNumbers)
            owners.addBrokers(createIdentity(number)).addBrokerNumbers(owners.getBrokersCount());
        first.deliver(hints);
        return first;
    }

    private ScriptedStream startWorker(ClientOptions options) {
        ClientAssembly.createWorkerSession(
                        environment, options, List.of("q"), WorkerOptions.getDefaults(), task -> handlerResult)
                .start();
        return acceptStream(1);
    }

    private void enqueueTask(String orderingKey, String taskKey) {
        producer.enqueueTask(
                TaskRequest.of(taskKey, "").withOrderingKey(orderingKey).toProto("q"), new CompletableFuture<>());
    }

    private ScriptedStream acceptStream(int brokerNumber) {
        ScriptedStream stream = environment.getStream();
        stream.deliver(ServerFrame.newBuilder().setBroker(createIdentity(brokerNumber)));
        return stream;
    }

    private static void sendHint(ScriptedStream stream, int... brokerNumbers) {
        WorkerHint.Builder hint = WorkerHint.newBuilder();
        for (int number : brokerNumbers) hint.addBrokers(createIdentity(number));
        stream.deliver(ServerFrame.newBuilder().setWorkerHint(hint));
    }

    private static BrokerIdentity.Builder createIdentity(int number) {
        return BrokerIdentity.newBuilder()
                .setName("broker-" + number)
                .setIncarnation(number)
                .setAddress("broker-" + number + ":1");
    }
}
