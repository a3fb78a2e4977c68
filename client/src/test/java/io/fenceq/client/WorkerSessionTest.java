package io.fenceq.client;

import static io.fenceq.client.SuccessResponses.LEASE_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.ScriptedEnvironment.ScriptedStream;
import io.fenceq.client.worker.WorkerSession;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerSessionTest {
    private record HandlerCall(Task task, CompletableFuture<Void> result) {}

    private final ScriptedEnvironment environment = new ScriptedEnvironment();
    private final List<HandlerCall> calls = new ArrayList<>();
    private final List<String> observedEvents = new ArrayList<>();
    private WorkerSession session;

    @BeforeEach
    void startWorker() {
        var listener = new WorkerListener() {
            @Override
            public void onHandOut(LeasedTask task, boolean isClaimed) {
                observedEvents.add(isClaimed ? "claimed" : "pushed");
            }

            @Override
            public void onTrySent(AttemptId id, Request request) {
                observedEvents.add("sent " + request.getOperationCase());
            }

            @Override
            public void onTryEnded(AttemptId id, Request request, Response response, long sentNanos) {
                observedEvents.add("ended "
                        + (response.hasProblem() ? response.getProblem().getCode() : "OK"));
            }
        };
        var options = WorkerOptions.getDefaults()
                .withConcurrency(1)
                .withAttemptTimeout(Duration.ofSeconds(10))
                .withListener(listener);
        session = ClientAssembly.createWorkerSession(
                environment, ClientOptions.of(List.of("a:1", "b:1")), List.of("q"), options, task -> {
                    calls.add(new HandlerCall(task, new CompletableFuture<>()));
                    return calls.get(calls.size() - 1).result();
                });
        session.start();
    }

    @Test
    void sendsCompletionAndItsCreditInOneFrame() {
        push(1);
        finishHandler(0);

        ClientFrame frame = getStream().frames.get(1);
        assertEquals("r1", frame.getRequests(0).getCompleteTask().getReceipt());
        assertEquals(1, frame.getCredits());
        assertEquals(2, getStream().frames.size());
    }

    @Test
    void reportsHandlerFailures() {
        push(1);
        calls.get(0).result().completeExceptionally(new IOException("x".repeat(10_000)));
        FailTaskRequest failure = getStream().takeRequest().getFailTask();
        assertTrue(failure.getError().startsWith("java.io.IOException: x")
                && failure.getError().length() <= 256);
        assertFalse(failure.getPermanent() || failure.hasRetryDelayMillis());

        push(2);
        calls.get(1).result().completeExceptionally(TaskFailedException.permanent("card closed"));
        assertTrue(getStream().takeRequest().getFailTask().getPermanent());

        push(3);
        calls.get(2).result().completeExceptionally(TaskFailedException.retryAfter("busy", Duration.ofSeconds(7)));
        assertEquals(7_000, getStream().takeRequest().getFailTask().getRetryDelayMillis());
    }

    @Test
    void keepsItsSlotIfListenersThrow() {
        session.abort();
        var listener = new WorkerListener() {
            @Override
            public void onHandOut(LeasedTask task, boolean isClaimed) {
                throw new IllegalStateException();
            }

            @Override
            public void onTrySent(AttemptId id, Request request) {
                throw new AssertionError();
            }
        };
        var options = WorkerOptions.getDefaults().withConcurrency(1).withListener(listener);
        ClientAssembly.createWorkerSession(
                        environment,
                        ClientOptions.of(List.of("a:1")),
                        List.of("q"),
                        options,
                        CompletableFuture::completedFuture)
                .start();
        push(1);

        assertTrue(getStream().takeRequest().hasCompleteTask());
        assertEquals(2, getStream().countCredits());
    }

    @Test
    void confirmsExpiredHandOutBeforeRunningIt() {
        getStream().deliver(ServerFrame.newBuilder().addTasks(createTask(1).setWorkerDeadlineMillis(-1)));
        getStream().refuse(getStream().takeRequest(), ErrorCode.STALE_ATTEMPT);
        assertEquals(2, getStream().countCredits());

        getStream().deliver(ServerFrame.newBuilder().addTasks(createTask(2).setWorkerDeadlineMillis(-1)));
        assertEquals(List.of(), calls);
        getStream().accept(getStream().takeRequest());
        assertEquals(2, calls.get(0).task().taskId());
    }

    @Test
    void extendsLeaseUntilAttemptTimeoutAndThenFailsTask() {
        push(1);
        while (environment.getTimeMillis() < 10_000) {
            assertFalse(calls.get(0).task().isCancelled());
            getStream().takeRequests().forEach(getStream()::accept);
            environment.advance(100);
        }
        assertTrue(calls.get(0).task().isCancelled());
        environment.advance(LEASE_MILLIS);
        assertEquals(1, getStream().countCredits(), "the handler keeps its slot until it ends");

        calls.get(0).result().cancel(false);
        assertTrue(getStream().takeRequest().getFailTask().getError().contains("attemptTimeout"));
    }

    @Test
    void cancelsHandlerOfSupersededAttemptAndReportsNothing() {
        push(1);
        environment.advance(LEASE_MILLIS / 2);
        getStream().refuse(getStream().takeRequest(), ErrorCode.STALE_ATTEMPT);
        assertTrue(calls.get(0).task().isCancelled());

        finishHandler(0);
        assertEquals(List.of(), getStream().takeRequests());
        assertEquals(2, getStream().countCredits());
    }

    @Test
    void cancelsHandlerAtLocalDeadlineButStillReportsItsSuccess() {
        push(1);
        environment.advance(LEASE_MILLIS);
        assertTrue(getStream().takeRequest().hasExtendLease());
        assertTrue(calls.get(0).task().isCancelled());

        finishHandler(0);
        assertTrue(getStream().takeRequest().hasCompleteTask());
    }

    @Test
    void exchangesReceiptOfStaleEpochAndRetriesUntilConfirmed() {
        push(1);
        finishHandler(0);
        getStream().disconnect();
        getStream().refuse(getStream().takeRequest(), ErrorCode.STALE_EPOCH);
        getStream().refuse(getStream().takeRequest(), ErrorCode.UNAVAILABLE);
        environment.advance(100);
        getStream().accept(getStream().takeRequest());
        Request completion = getStream().takeRequest();
        getStream().accept(completion);

        assertEquals("r1+", completion.getCompleteTask().getReceipt());
        assertEquals(
                List.of(
                        "pushed",
                        "sent COMPLETE_TASK",
                        "ended OUTCOME_UNKNOWN",
                        "sent COMPLETE_TASK",
                        "ended STALE_EPOCH",
                        "sent EXTEND_LEASE",
                        "ended UNAVAILABLE",
                        "sent EXTEND_LEASE",
                        "ended OK",
                        "sent COMPLETE_TASK",
                        "ended OK"),
                observedEvents);
    }

    @Test
    void resumesSessionAndIgnoresNoticesOfAttemptsThatItHolds() {
        Subscription first = getStream().frames.get(0).getSubscription();
        push(1);
        getStream().disconnect();
        assertFalse(first.getResumed());
        assertEquals(
                first.toBuilder().setResumed(true).build(),
                getStream().frames.get(0).getSubscription());
        assertEquals(0, getStream().countCredits());

        sendNotice(1);
        finishHandler(0);
        sendNotice(1);
        assertTrue(getStream().takeRequest().hasCompleteTask());
        assertEquals(1, calls.size());
    }

    @Test
    void claimsLostHandOutAndRepaysItsSlotWithWithheldCredit() {
        sendNotice(1);
        returnCredit();
        acceptClaim(1);
        assertEquals(1, calls.size());
        assertEquals(1, getStream().countCredits());

        finishHandler(0);
        assertEquals(2, getStream().countCredits());
    }

    @Test
    void delaysPushedTaskUntilClaimedTaskFreesItsSlot() {
        sendNotice(1);
        returnCredit();
        acceptClaim(1);
        push(2);
        assertEquals(1, calls.size());

        finishHandler(0);
        assertEquals(2, calls.size());
        assertEquals(2, getStream().countCredits(), "one credit was returned, and the push has used the other");
        finishHandler(1);
        assertEquals(3, getStream().countCredits());
    }

    @Test
    void runsAttemptOnceIfItsPushArrivesDuringItsClaim() {
        sendNotice(1);
        push(1);
        acceptClaim(1);
        finishHandler(0);

        assertEquals(1, calls.size());
        assertEquals(2, getStream().countCredits());
    }

    @Test
    void releasesTaskThatFindsNoSlot() {
        push(1);
        sendNotice(2);
        assertEquals(List.of(), getStream().takeRequests());
        environment.advance(1_000);

        assertEquals(
                List.of("r2"),
                getStream().takeRequests().stream()
                        .filter(Request::hasReleaseTask)
                        .map(request -> request.getReleaseTask().getReceipt())
                        .toList());
    }

    @Test
    void takesResponsesButNoPushesFromStreamAfterGoAway() {
        push(1);
        finishHandler(0);
        ScriptedStream oldStream = getStream();
        Request completion = oldStream.takeRequest();
        oldStream.deliver(ServerFrame.newBuilder().setGoAway(true));
        oldStream.deliver(ServerFrame.newBuilder().addTasks(createTask(2)));
        oldStream.accept(completion);

        assertEquals(List.of("pushed", "sent COMPLETE_TASK", "ended OK"), observedEvents);
        assertTrue(oldStream.isClosed);
        assertEquals(1, getStream().countCredits());
    }

    @Test
    void sendsHeartbeatsWhileIdle() {
        environment.advance(2_000);
        assertEquals(
                List.of(0L, 1_000L, 2_000L),
                getStream().frames.stream()
                        .map(ClientFrame::getWorkerTimeMillis)
                        .toList());
    }

    @Test
    void shutdownFinishesRunningHandler() {
        push(1);
        session.shutdown();
        assertTrue(getStream().frames.get(1).getUnsubscribe());
        getStream().deliver(ServerFrame.newBuilder().setUnsubscribed(true));
        finishHandler(0);
        assertFalse(session.whenTerminated().isDone());
        getStream().accept(getStream().takeRequest());

        assertTrue(session.whenTerminated().isDone());
        assertEquals(1, getStream().countCredits());
    }

    @Test
    void shutdownReleasesTaskThatWasAlreadyInFlight() {
        getStream();
        session.shutdown();
        getStream().deliver(ServerFrame.newBuilder().addTasks(createTask(1)).setUnsubscribed(true));
        Request release = getStream().takeRequest();
        getStream().accept(release);

        assertTrue(release.hasReleaseTask());
        assertEquals(List.of(), calls);
        assertTrue(session.whenTerminated().isDone());
    }

    @Test
    void shutdownAwaitsNoticesAfterLostStream() {
        getStream();
        session.shutdown();
        getStream().disconnect();
        assertTrue(getStream().frames.get(0).getSubscription().getResumed());
        getStream().deliver(ServerFrame.newBuilder().setUnsubscribed(true));
        sendNotice(1);
        Request release = getStream().takeRequest();
        getStream().accept(release);
        environment.advance(1_250);

        assertTrue(release.hasReleaseTask());
        assertEquals(0, getStream().countCredits());
        assertTrue(session.whenTerminated().isDone());
    }

    @Test
    void shutdownInOutageAwaitsNextStreamAndItsNotices() {
        environment.isRefusingConnections = true;
        getStream().disconnect();
        session.shutdown();
        environment.advance(10_000);
        environment.isRefusingConnections = false;
        while (getStream().isClosed && !session.whenTerminated().isDone()) environment.advance(10);

        assertShutdownReleasesNoticeAfter(500);
    }

    @Test
    void shutdownAfterSilentStreamAwaitsNoticesOfNextOwner() {
        getStream().isSilent = true;
        environment.advance(1_000);
        session.shutdown();

        assertShutdownReleasesNoticeAfter(4_000);
    }

    /** The second stream ends after the gateway has returned its credit, and before {@code unsubscribed}. */
    @Test
    void shutdownAwaitsNoticesAfterSecondLossOfItsStream() {
        getStream().disconnect();
        session.shutdown();
        environment.advance(2_000);
        getStream().deliver(ServerFrame.newBuilder().setReturnedCredits(1));

        shutdownInOutageAwaitsNextStreamAndItsNotices();
    }

    private void assertShutdownReleasesNoticeAfter(long delayMillis) {
        getStream().deliver(ServerFrame.newBuilder().setUnsubscribed(true));
        environment.advance(delayMillis);
        sendNotice(1);
        Request release = getStream().takeRequest();
        getStream().accept(release);
        environment.advance(3_000);

        assertTrue(release.hasReleaseTask());
        assertTrue(session.whenTerminated().isDone());
    }

    @Test
    void shutdownAwaitsNoticesOfSlowTakeover() {
        getStream().disconnect();
        session.shutdown();
        environment.advance(500);
        environment.advance(10_000);

        assertFalse(getStream().isClosed, "the stream closed before `unsubscribed`");
        sendNotice(1);
        assertTrue(getStream().takeRequest().hasReleaseTask());
    }

    @Test
    void claimsNoLostHandOutBeyondItsSlotsAfterResuming() {
        getStream().disconnect();
        environment.advance(500);
        if (getStream().countCredits() > 0) push(2);
        sendNotice(1);
        long claimCount = getStream().takeRequests().stream()
                .filter(Request::hasExtendLease)
                .count();

        assertEquals(1, calls.size() + claimCount, "held task count");
    }

    @Test
    void keepsStreamAndClaimWhileBytesOfLargeFrameArrive() {
        sendNotice(1);
        returnCredit();
        ScriptedStream stream = getStream();
        stream.isSilent = true;
        for (int count = 0; count < 100; count++) {
            stream.listener.onBytesReceived();
            environment.advance(300);
        }

        assertFalse(stream.isClosed);
        assertTrue(stream.takeRequest().hasExtendLease());
    }

    @Test
    void extendsLeaseOfLatePushAsUndelivered() {
        getStream()
                .deliver(ServerFrame.newBuilder()
                        .addTasks(createTask(1).setWorkerDeadlineMillis(environment.getTimeMillis())));

        assertTrue(getStream().takeRequest().getExtendLease().getUndelivered());
    }

    @Test
    void releasesTaskAsUndeliveredIfItsHandlerNeverStarted() {
        push(1);
        calls.get(0).task().cancel();
        calls.get(0).result().completeExceptionally(new BlockingHandlerAdapter.NotStartedException());
        environment.advance(0);

        assertTrue(getStream().takeRequest().getReleaseTask().getUndelivered());
    }

    @Test
    void releasesTaskWhoseClaimsNeverReturn() {
        sendNotice(1);
        returnCredit();
        for (int count = 0; count < 3; count++) {
            assertTrue(getStream().takeRequest().getExtendLease().getReturnTask());
            getStream().disconnect();
            environment.advance(500);
        }

        assertTrue(getStream().takeRequest().hasReleaseTask());
    }

    @Test
    void runsAttemptOfRecreatedQueueWhileOutcomeOfEqualIdIsUnconfirmed() {
        getStream().deliver(ServerFrame.newBuilder().addTasks(createTask(1).setQueueId(7)));
        finishHandler(0);
        Request oldCompletion = getStream().takeRequest();
        getStream().deliver(ServerFrame.newBuilder().addTasks(createTask(1).setQueueId(8)));
        getStream().accept(oldCompletion);
        getStream().deliver(ServerFrame.newBuilder().addTasks(createTask(1).setQueueId(8)));
        finishHandler(1);

        assertEquals(
                List.of(7L, 8L),
                calls.stream().map(call -> call.task().attemptId().queueId()).toList());
    }

    @Test
    void shutdownAbortsAfterItsTimeout() {
        push(1);
        session.shutdown();
        environment.advance(30_000);

        assertTrue(session.whenTerminated().isDone());
        assertTrue(getStream().isClosed);
    }

    @Test
    void stopsIfBrokerRefusesSubscription() {
        getStream().deliver(ServerFrame.newBuilder().setProblem(Problems.create(ErrorCode.INVALID_ARGUMENT, "queues")));
        environment.advance(5_000);

        assertTrue(session.whenTerminated().isCompletedExceptionally());
        assertTrue(environment.streams.stream().allMatch(stream -> stream.isClosed));
    }

    private ScriptedStream getStream() {
        return environment.getStream();
    }

    private LeasedTask.Builder createTask(long taskId) {
        return LeasedTask.newBuilder()
                .setQueue("q")
                .setTaskId(taskId)
                .setAttempt(1)
                .setReceipt("r" + taskId)
                .setLeaseMillis(LEASE_MILLIS)
                .setWorkerDeadlineMillis(environment.getTimeMillis() + LEASE_MILLIS);
    }

    private void push(long taskId) {
        getStream().deliver(ServerFrame.newBuilder().addTasks(createTask(taskId)));
    }

    private void sendNotice(long taskId) {
        getStream()
                .deliver(ServerFrame.newBuilder()
                        .addLeaseNotices(LeaseNotice.newBuilder()
                                .setQueue("q")
                                .setTaskId(taskId)
                                .setAttempt(1)
                                .setReceipt("r" + taskId)));
    }

    private void returnCredit() {
        getStream().deliver(ServerFrame.newBuilder().setReturnedCredits(1));
    }

    private void acceptClaim(long taskId) {
        Request claim = getStream().takeRequest();
        assertTrue(claim.getExtendLease().getReturnTask());
        Response.Builder response = SuccessResponses.create(claim);
        response.getExtendLeaseBuilder().setTask(createTask(taskId));
        getStream().respond(claim, response);
    }

    private void finishHandler(int callIndex) {
        calls.get(callIndex).result().complete(null);
        environment.advance(0);
    }
}
