package io.fenceq.core.owner;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.SECOND;

import com.google.common.primitives.Ints;
import io.fenceq.core.proto.CreditOffer;
import io.fenceq.core.proto.CreditRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests the credits of one subscription before its tasks arrive, so that a task's enqueue and lease share a commit.
 * The number follows this owner's rate of tasks, and not the number of gateways. See docs/dispatch.md.
 */
final class Prefetcher {
    private static final double RATE_WINDOW_NANOS = SECOND;
    private static final int STANDARD_DEVIATIONS = 3;

    /** Requested beyond the recent tasks, and so also before the first one. */
    private static final int MIN_BURST_CREDITS = 8;

    /** Limits the messages between brokers while most gateways have no spare credit. */
    private static final int REMOTE_REQUESTS_PER_CREDIT = 3;

    /** Tasks exceed the local workers in bursts, so other brokers' credits cover this multiple of their mean use. */
    private static final int OVERFLOW_BURST_FACTOR = 2;

    /** Gives the workers of other brokers some tasks, but too few to affect the 99th percentile of latency. */
    private static final int HAND_OUTS_PER_RANDOM_REQUEST = 128;

    // A declined request to another broker adds 1 to a score, and a granted one takes this away. So the score rises
    // while under a fifth succeed, and at its maximum only one in so many occasions leads to a request.
    private static final int DECLINES_PER_GRANT = 4;
    private static final int MAX_DECLINE_SCORE = 16;
    private static final int OCCASIONS_PER_TRIAL = 8;

    /** The credits from the gateways of this broker, or from those of all others. */
    private static final class Supply {
        /** The leases so far, each weighted by exp(-age / RATE_WINDOW_NANOS) at {@link #decayNanos}. */
        double recentLeaseCount;

        /** The unused credits of prefetch pulls. */
        int prefetchedCredits;

        /** The sum of {@link Subscriber#requestedCredits}. */
        int requestedCredits;

        /** Below this number, credits for a burst are requested. It is half of the credits after the last answer. */
        int burstThreshold;

        int countMissing(int targetCredits) {
            return Math.max(0, targetCredits - prefetchedCredits - requestedCredits);
        }

        boolean needsCredits(int minCredits) {
            return countMissing(Math.max(minCredits, burstThreshold)) > 0;
        }
    }

    private final Dispatcher dispatcher;
    private final ArrayDeque<Subscriber> localSubscribers = new ArrayDeque<>(1);
    private final List<Subscriber> remoteSubscribers = new ArrayList<>();

    private final Supply local = new Supply();
    private final Supply remote = new Supply();
    private long decayNanos;
    private int remoteRequestBudget;
    private int declineScore;
    private int handOutsSinceRandomRequest;
    private long localLeasesInSequence;

    /** A request to this subscriber shares the frame of a hand-out. */
    private @Nullable Subscriber lastRecipient;

    Prefetcher(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    void addSubscriber(Subscriber subscriber) {
        if (subscriber.isLocal()) localSubscribers.add(subscriber);
        else remoteSubscribers.add(subscriber);
    }

    void removeSubscriber(Subscriber subscriber) {
        if (subscriber.isLocal()) localSubscribers.remove(subscriber);
        else remoteSubscribers.remove(subscriber);
        endRequest(subscriber);
        subscriber.isRemoved = true;
    }

    boolean hasLocalSubscriber() {
        return !localSubscribers.isEmpty();
    }

    /** Returns whether a gateway of this broker has offered credits that have not arrived yet. */
    boolean expectsLocalCredits() {
        for (Subscriber subscriber : localSubscribers) {
            if (subscriber.spareCredits > 0) return true;
        }
        return false;
    }

    void addPrefetchedCredits(Subscriber subscriber, int delta) {
        Supply supply = getSupply(subscriber);
        supply.prefetchedCredits += delta;
        checkState(supply.prefetchedCredits >= 0, "prefetchedCredits=%s is negative", supply.prefetchedCredits);
    }

    void recordLease(Subscriber subscriber) {
        decayLeaseCounts();
        getSupply(subscriber).recentLeaseCount++;
        localLeasesInSequence = subscriber.isLocal() ? localLeasesInSequence + 1 : 0;
    }

    /** Returns whether the next task should use another broker's credit, even if there is a local one. */
    boolean isRemoteTurn() {
        return localLeasesInSequence >= HAND_OUTS_PER_RANDOM_REQUEST;
    }

    /** Returns how many tasks this broker's workers take, at their recent rate, while another broker answers. */
    int estimateLocalLeasesPerRoundTrip() {
        decayLeaseCounts();
        return (int) (local.recentLeaseCount * dispatcher.getLatency(false).getMedianNanos() / RATE_WINDOW_NANOS);
    }

    void recordHandOut(Subscriber subscriber) {
        handOutsSinceRandomRequest++;
        if (subscriber.isLocal()) {
            // One request at a time finds a first credit elsewhere.
            if (remote.requestedCredits == 0) remoteRequestBudget = Math.max(1, remoteRequestBudget);
        } else {
            lastRecipient = subscriber;
            allowReplacement();
        }
    }

    /** A credit was used or recalled, so other brokers may be asked for another. */
    void allowReplacement() {
        remoteRequestBudget += REMOTE_REQUESTS_PER_CREDIT;
    }

    void recordOffer(Subscriber subscriber, CreditOffer offer) {
        Supply supply = getSupply(subscriber);
        subscriber.spareCredits = offer.getSpareCredits();
        // A pool that has subscribed again can answer a request to its earlier subscriber.
        if (offer.getIsAnswer() && subscriber.isAnswerPending) {
            dispatcher.getLatency(subscriber.isLocal()).recordLatency(getNanos() - subscriber.requestNanos);
            if (!subscriber.isLocal()) {
                declineScore += supply.prefetchedCredits == 0 ? 1 : -DECLINES_PER_GRANT;
                declineScore = Ints.constrainToRange(declineScore, 0, MAX_DECLINE_SCORE);
            }
            endRequest(subscriber);
            supply.burstThreshold = supply.prefetchedCredits / 2;
        } else if (subscriber.spareCredits > 0) {
            supply.burstThreshold = Math.max(supply.burstThreshold, 1);
        }
    }

    /** {@code isSaturated} says that most gateways of other brokers have no free credit. */
    void requestCredits(boolean isSaturated) {
        decayLeaseCounts();
        boolean isLocalSupplyExhausted = requestLocalCredits();
        if (isSaturated || remoteSubscribers.isEmpty()) {
            remoteRequestBudget = 0;
            handOutsSinceRandomRequest = 0;
        }
        if (isLocalSupplyExhausted) requestRemoteCredits();
        else remoteRequestBudget = 0;
        if (handOutsSinceRandomRequest >= HAND_OUTS_PER_RANDOM_REQUEST) {
            handOutsSinceRandomRequest = 0;
            sendRequest(drawRemoteSubscriber(), 1, 1);
        }
        lastRecipient = null;
    }

    /** Returns whether all spare credits of this broker's gateways are requested. */
    private boolean requestLocalCredits() {
        int minCredits = computeMinCredits(true, countRecentLeases());
        for (int count = localSubscribers.size(); count > 0 && local.needsCredits(minCredits); count--) {
            Subscriber subscriber = localSubscribers.remove();
            localSubscribers.add(subscriber);
            if (subscriber.spareCredits == 0) continue;
            sendRequest(
                    subscriber,
                    Math.min(subscriber.spareCredits, local.countMissing(minCredits)),
                    countBurstCredits(local));
        }
        for (Subscriber subscriber : localSubscribers) {
            if (subscriber.spareCredits > subscriber.requestedCredits) return false;
        }
        return true;
    }

    /**
     * Requests credits only for the tasks that local workers do not take. Credits for all tasks would exhaust the other
     * brokers' gateways, whose owners would then do the same. See journal/dispatch.md.
     */
    private void requestRemoteCredits() {
        if (remoteRequestBudget > 0 && declineScore == MAX_DECLINE_SCORE)
            remoteRequestBudget = dispatcher.context.random.nextInt(OCCASIONS_PER_TRIAL) == 0 ? 1 : 0;
        if (remoteRequestBudget == 0) return;
        double leaseCount = Math.min(countRecentLeases(), OVERFLOW_BURST_FACTOR * remote.recentLeaseCount);
        int minCredits = Math.max(
                computeMinCredits(false, leaseCount), local.countMissing(computeMinCredits(true, countRecentLeases())));
        // Credits for a burst would keep other brokers' workers idle long after the local ones are free again.
        boolean allowsBurst = !hasLocalSubscriber();
        while (remoteRequestBudget > 0
                && (allowsBurst ? remote.needsCredits(minCredits) : remote.countMissing(minCredits) > 0)) {
            remoteRequestBudget--;
            Subscriber subscriber = selectRemoteSubscriber();
            int credits = Math.min(Math.max(1, subscriber.spareCredits), remote.countMissing(minCredits));
            sendRequest(subscriber, credits, allowsBurst ? countBurstCredits(remote) : credits);
        }
        // What remains is only for replacing the requests that are declined.
        remoteRequestBudget = Math.min(remoteRequestBudget, REMOTE_REQUESTS_PER_CREDIT * remote.requestedCredits);
    }

    private Subscriber selectRemoteSubscriber() {
        Subscriber recipient = lastRecipient;
        lastRecipient = null;
        // A few gateways receive frequent frames anyway, and drawing among them spreads the tasks.
        boolean hasFewSubscribers = remoteSubscribers.size() <= Announcer.MAX_BROADCAST_SUBSCRIBERS;
        return recipient == null || recipient.isRemoved || recipient.isAnswerPending || hasFewSubscribers
                ? drawRemoteSubscriber()
                : recipient;
    }

    private Subscriber drawRemoteSubscriber() {
        return remoteSubscribers.get(dispatcher.context.random.nextInt(remoteSubscribers.size()));
    }

    /** Returns a number of tasks that is rarely exceeded while a credit is being replaced. */
    private int computeMinCredits(boolean isLocal, double recentLeaseCount) {
        double meanTaskCount = recentLeaseCount * dispatcher.getLatency(isLocal).getTimeoutNanos() / RATE_WINDOW_NANOS;
        return (int) Math.ceil(meanTaskCount + STANDARD_DEVIATIONS * Math.sqrt(meanTaskCount));
    }

    private int countBurstCredits(Supply supply) {
        return supply.countMissing(MIN_BURST_CREDITS + (int) countRecentLeases());
    }

    private double countRecentLeases() {
        return local.recentLeaseCount + remote.recentLeaseCount;
    }

    private Supply getSupply(Subscriber subscriber) {
        return subscriber.isLocal() ? local : remote;
    }

    private void sendRequest(Subscriber subscriber, int minCredits, int maxCredits) {
        if (subscriber.isAnswerPending) return;
        subscriber.isAnswerPending = true;
        subscriber.requestNanos = getNanos();
        subscriber.requestedCredits = minCredits;
        getSupply(subscriber).requestedCredits += minCredits;
        getSupply(subscriber).burstThreshold = 0;
        subscriber
                .connection
                .append()
                .addCreditRequests(CreditRequest.newBuilder()
                        .setPoolId(subscriber.poolId)
                        .setMinCredits(minCredits)
                        .setMaxCredits(maxCredits));
    }

    private void endRequest(Subscriber subscriber) {
        Supply supply = getSupply(subscriber);
        supply.requestedCredits -= subscriber.requestedCredits;
        checkState(supply.requestedCredits >= 0, "requestedCredits=%s is negative", supply.requestedCredits);
        subscriber.requestedCredits = 0;
        subscriber.isAnswerPending = false;
    }

    private void decayLeaseCounts() {
        long nowNanos = getNanos();
        if (nowNanos == decayNanos) return;
        double factor = StrictMath.exp((decayNanos - nowNanos) / RATE_WINDOW_NANOS);
        local.recentLeaseCount *= factor;
        remote.recentLeaseCount *= factor;
        decayNanos = nowNanos;
    }

    private long getNanos() {
        return dispatcher.context.getNanos();
    }
}
