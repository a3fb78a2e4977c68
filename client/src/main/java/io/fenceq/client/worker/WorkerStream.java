package io.fenceq.client.worker;

import io.fenceq.client.connection.BrokerConnection;
import io.fenceq.protocol.v1.BrokerIdentity;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import io.fenceq.protocol.v1.WorkerHint;
import io.fenceq.protocol.v1.WorkerRouting;
import org.jspecify.annotations.Nullable;

/**
 * One subscription of a worker, with a share of its slots and a session ID of its own, which it resumes on each new
 * stream of its connection. An attempt is reported on the connection that delivered it.
 */
final class WorkerStream implements BrokerConnection.Observer {
    /** The worker that takes the stream's tasks. */
    interface Session {
        void recordConnection();

        void handleRefusal(Problem problem);

        void acceptPush(WorkerStream stream, LeasedTask task);

        void acceptNotice(WorkerStream stream, LeaseNotice notice);

        void startHandlers();

        int countFreeSlots();

        /** Meanwhile the streams recall their credits, so that a claim and a push cannot take the same slot. */
        boolean hasUnclaimedAttempts();
    }

    /** All streams of the worker. */
    interface Group {
        long createRequestId();

        /** Returns the sum over all streams. */
        int getUnusedCredits();

        void addUnusedCredits(int delta);

        void followHint(WorkerHint hint);

        void distributeSlots();

        long addEndedSessions(WorkerStream stream, ClientFrame.Builder frame, long reportedCount);

        void removeIfFinished(WorkerStream stream);
    }

    /** The progress of the subscription on the current stream. */
    private enum State {
        NONE,
        ACTIVE,
        ENDING,
        ENDED
    }

    private static final long HEARTBEAT_MILLIS = 1_000;

    /** A lost stream keeps its slots this long, and the notices of lost hand-outs get this long on the next stream. */
    private static final long RECOVERY_MILLIS = 1_000;

    /** A silent broker may be cut off and hold its shards for 3 s. Only their next owner can send the notices. */
    private static final long TAKEOVER_MILLIS = 6_000;

    final BrokerConnection connection;
    final long sessionId;

    /** The attempts that arrived here and are not finished. */
    int attemptCount;

    /** Those of them whose outcome was sent and awaits its confirmation. They need no slot. */
    int reportingCount;

    private final WorkerContext context;
    private final Session session;
    private final Group streams;
    private State state = State.NONE;
    private @Nullable BrokerIdentity hintedBroker;
    private int slotCount;

    /** Credits granted on the current stream, and neither used nor returned. */
    private int unusedCredits;

    /** The last max_credits sent on the current stream. */
    private int creditLimit;

    /** How many of the worker's ended sessions the current stream has been told. */
    private long reportedSessionCount;

    private boolean hasConnected;
    private boolean hasSubscribed;
    private boolean isStopping;
    private long recoveryEndMillis = Long.MIN_VALUE;
    private long lastFrameMillis;

    /**
     * A stream has ended before {@code unsubscribed}, and no later one has had the time to deliver the notices. Even a
     * stream without credits can be owed those of an earlier one.
     */
    private boolean mayHaveLostPush;

    private long noticeDeadlineMillis = Long.MIN_VALUE;

    WorkerStream(WorkerContext context, Session session, Group streams) {
        this.context = context;
        this.session = session;
        this.streams = streams;
        connection = new BrokerConnection(
                context.environment(), context.settings().connection(), streams::createRequestId, this);
        sessionId = context.environment().getRandom().nextLong() | 1;
    }

    void followHint(@Nullable BrokerIdentity broker) {
        hintedBroker = broker;
        connection.followHint(broker);
    }

    @Nullable
    BrokerIdentity getHintedBroker() {
        return hintedBroker;
    }

    /** Returns whether the stream should have slots. It keeps them over a short reconnection. */
    boolean isAvailable() {
        return !isStopping && (connection.isReady() || isRecovering());
    }

    void setSlotCount(int slotCount) {
        this.slotCount = slotCount;
        if (isCreditLimitOutdated()) connection.scheduleFlush();
        offerCredits();
    }

    void offerCredits() {
        if (countGrantableCredits() > 0) connection.scheduleFlush();
    }

    /** Takes no more tasks. The stream is closed once it {@linkplain #isFinished is finished}. */
    void stop() {
        isStopping = true;
        connection.scheduleFlush();
    }

    boolean isStopping() {
        return isStopping;
    }

    boolean hasConnected() {
        return hasConnected;
    }

    boolean isFinished() {
        return isStopping && !mayReceivePush() && attemptCount == 0 && !isRecovering() && !mayHaveLostPush;
    }

    @Override
    public void onStreamReady(ServerFrame firstFrame) {
        hasConnected = true;
        streams.distributeSlots();
        session.recordConnection();
    }

    @Override
    public void onStreamSilent() {
        if (unusedCredits > 0) postponeNoticeDeadline(TAKEOVER_MILLIS);
    }

    @Override
    public void onStreamEnded() {
        mayHaveLostPush |= mayReceivePush();
        if (mayReceivePush()) recoveryEndMillis = context.environment().getTimeMillis() + RECOVERY_MILLIS;
        state = State.NONE;
        creditLimit = 0;
        reportedSessionCount = 0;
        addUnusedCredits(-unusedCredits);
    }

    @Override
    public void onFrame(ServerFrame frame) {
        if (mayHaveLostPush && state != State.NONE && context.environment().getTimeMillis() >= noticeDeadlineMillis)
            mayHaveLostPush = false;
        addUnusedCredits(-frame.getTasksCount() - frame.getReturnedCredits());
        for (int index = 0; index < frame.getTasksCount(); index++) session.acceptPush(this, frame.getTasks(index));
        for (int index = 0; index < frame.getLeaseNoticesCount(); index++)
            session.acceptNotice(this, frame.getLeaseNotices(index));
        session.startHandlers();
        if (frame.getUnsubscribed()) {
            state = State.ENDED;
            addUnusedCredits(-unusedCredits);
        }
        if (frame.hasWorkerHint() && !isStopping) streams.followHint(frame.getWorkerHint());
        if (frame.getUnsubscribed() || frame.getReturnedCredits() > 0) streams.distributeSlots();
        streams.removeIfFinished(this);
    }

    @Override
    public void onStreamRefused(Problem problem) {
        session.handleRefusal(problem);
    }

    @Override
    public boolean fillFrame(ClientFrame.Builder frame) {
        if (state == State.NONE) {
            state = State.ACTIVE;
            frame.setSubscription(createSubscription());
            hasSubscribed = true;
            postponeNoticeDeadline(RECOVERY_MILLIS);
        }
        if (state == State.ACTIVE && isStopping) {
            state = State.ENDING;
            frame.setUnsubscribe(true);
        }
        if (isCreditLimitOutdated()) {
            creditLimit = computeCreditLimit();
            frame.setMaxCredits(creditLimit);
        }
        reportedSessionCount = streams.addEndedSessions(this, frame, reportedSessionCount);
        int credits = Math.max(0, countGrantableCredits());
        addUnusedCredits(credits);
        long nowMillis = context.environment().getTimeMillis();
        frame.setCredits(credits);
        boolean isNeeded = frame.getRequestsCount() > 0
                || credits > 0
                || frame.hasMaxCredits()
                || frame.getEndedSessionIdsCount() > 0
                || frame.hasSubscription()
                || frame.getUnsubscribe()
                || nowMillis - lastFrameMillis >= HEARTBEAT_MILLIS;
        if (isNeeded) lastFrameMillis = nowMillis;
        return isNeeded;
    }

    @Override
    public void onTick() {
        if (context.environment().getTimeMillis() - lastFrameMillis >= HEARTBEAT_MILLIS) connection.scheduleFlush();
        if (slotCount > 0 && !isAvailable()) streams.distributeSlots();
        offerCredits(); // Another stream may have freed slots beyond its share.
        streams.removeIfFinished(this);
    }

    private Subscription.Builder createSubscription() {
        Subscription.Builder subscription = context.settings().subscription().toBuilder()
                .setSessionId(sessionId)
                .setResumed(hasSubscribed);
        if (context.settings().connection().usesDirectRouting()) {
            subscription.setRouting(WorkerRouting.newBuilder()
                    .setSlotCount(context.settings().concurrency())
                    .setPreferredBroker(connection.getConfiguredBrokerName()));
        }
        return subscription
                .setHeartbeatMillis(HEARTBEAT_MILLIS)
                .setDefersCompletionResponses(true)
                .setOmitIdempotencyKey(true);
    }

    /** A claimed attempt used no credit but counts against the slots, so it is repaid by a credit withheld. */
    private int countGrantableCredits() {
        int freeSlotCount = computeCreditLimit() - (attemptCount - reportingCount) - unusedCredits;
        return isStopping ? 0 : Math.min(freeSlotCount, session.countFreeSlots() - streams.getUnusedCredits());
    }

    private void addUnusedCredits(int delta) {
        unusedCredits += delta;
        streams.addUnusedCredits(delta);
    }

    private boolean isCreditLimitOutdated() {
        return !isStopping && creditLimit != computeCreditLimit();
    }

    private int computeCreditLimit() {
        return session.hasUnclaimedAttempts() ? 0 : slotCount;
    }

    private boolean mayReceivePush() {
        return state == State.ACTIVE || state == State.ENDING;
    }

    private void postponeNoticeDeadline(long delayMillis) {
        noticeDeadlineMillis =
                Math.max(noticeDeadlineMillis, context.environment().getTimeMillis() + delayMillis);
    }

    private boolean isRecovering() {
        return context.environment().getTimeMillis() < recoveryEndMillis;
    }
}
