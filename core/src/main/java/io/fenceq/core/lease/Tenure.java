package io.fenceq.core.lease;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.environment.Preloader;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteOperation.Commit;
import io.fenceq.store.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One broker's uninterrupted ownership of one shard: its epochs, task IDs, shard time and pipelined commits.
 *
 * <p>The owner decides requests in memory and collects their effects in the open batch. Batches have consecutive
 * sequences and the store applies them only in order, so the committed state is always a prefix of the decided state.
 * Nothing is rolled back: an uncertain batch is resent unchanged under the next epoch, which fences every copy that is
 * still in flight. A tenure ends when another owner fences it, and never resumes.
 *
 * <p>A large resend is preceded by a {@link SequenceProbe}, because each copy could outlast the store's timeout too.
 */
public final class Tenure extends RequestPipeline.Source<WriteOperation, WriteResult> {
    /** Leaves room for the commits that precede it in its request. */
    private static final int MAX_COMMIT_BYTES = Store.MAX_REQUEST_BYTES - (1 << 20);

    /** The limit on the rows of one atomic change. It leaves room for the changes that precede it in its commit. */
    public static final int MAX_CHANGE_BYTES = MAX_COMMIT_BYTES - (4 << 20);

    /** A batch of this fraction of the maximum has so many tasks that the rows which each commit writes do not matter. */
    private static final int LARGE_BATCH_DIVISOR = 16;

    private static final int ID_OFFSET_BITS = 20;
    private static final int COMMIT_OVERHEAD_BYTES = 48;

    /** Keeps a shard's epoch below that of a later restore. See {@link LeaseRecord#deriveEpochFromClock}. */
    private static final long NANOS_PER_FENCING_EPOCH = 2 * MILLISECOND;

    /** After a time without resends, this many more are not delayed. */
    private static final int MAX_FENCING_EPOCH_BURST = 16;

    /** The state that this tenure commits. It preloads what {@link #encodeChanges} reads. */
    public interface Listener extends Preloadable {
        /** Writes every row change since the last call. */
        void encodeChanges(Mutations.Builder mutations);

        /** Returns by how much the encoding of the changed rows has grown since the last call. */
        int countAddedBytes();

        /** Called once, before the unconfirmed callbacks are abandoned. */
        void onFenced();
    }

    public interface CommitCallback extends Preloadable {
        void onCommitted();

        /** The tenure ended first. If {@code wasSent}, the batch may have been committed. */
        default void onAbandoned(boolean wasSent) {}
    }

    private static final class Batch {
        final long sequence;
        final List<CommitCallback> callbacks = new ArrayList<>(0);

        /** Runs after the callbacks. */
        @Nullable
        CommitCallback release;

        long estimatedBytes;
        boolean isNeeded;
        boolean isLarge;
        boolean hasCompletion;
        boolean wasSent;
        long shardTimeMillis;
        Mutations mutations = Mutations.EMPTY;

        Batch(long sequence) {
            this.sequence = sequence;
        }
    }

    private final Context context;
    private final StorePipelines pipelines;
    private final RequestPipeline<WriteOperation, WriteResult> pipeline;
    private final Listener listener;
    private final int shard;
    private final ShardLocation location;
    private final long owner;
    private final long tenureEpoch;
    private final long shardTimeOffsetNanos;
    private final long startShardTimeMillis;

    // Invariant: the sequences of sent, then unsent, then open are consecutive from confirmedSequence + 1.
    private final ArrayDeque<Batch> sent = new ArrayDeque<>();
    private final ArrayDeque<Batch> unsent = new ArrayDeque<>();
    private Batch open;
    private long confirmedSequence;
    private long releasedSequence;

    // Invariant: tenureEpoch <= resendEpoch <= epoch, and every allocated ID has an epoch of at most epoch.
    private long epoch;
    private long resendEpoch;
    private int nextIdOffset;
    private long lastSealNanos;
    private boolean isFenced;
    /** The size of the batches that await their resend, until that begins or a probe has been answered. */
    private long unprobedResendBytes;

    private @Nullable SequenceProbe pendingProbe;

    // Nothing is sent before nextSendNanos, and only a sent commit or probe can cause a resend.
    // Invariant: resends and probes have used at most 3 epochs, plus one per NANOS_PER_FENCING_EPOCH of this tenure.
    private long nextSendNanos;
    private final Timers.Timer sendTimer;

    public Tenure(
            Context context, StorePipelines pipelines, ShardLocation location, LeaseRecord lease, Listener listener) {
        this.context = context;
        this.pipelines = pipelines;
        this.listener = listener;
        this.location = location;
        shard = context.layout.getShardOfSlot(location.slot());
        pipeline = pipelines.getWritePipeline(location.group());
        owner = lease.owner();
        tenureEpoch = lease.tenureEpoch();
        epoch = lease.epoch();
        resendEpoch = epoch;
        confirmedSequence = lease.lastSequence();
        releasedSequence = confirmedSequence;
        open = new Batch(confirmedSequence + 1);
        lastSealNanos = context.getNanos();
        nextSendNanos = lastSealNanos - NANOS_PER_FENCING_EPOCH;
        sendTimer = context.timers.create(() -> pipeline.schedule(this));
        startShardTimeMillis = lease.shardTimeMillis();
        shardTimeOffsetNanos = lease.shardTimeMillis() * MILLISECOND - lastSealNanos;
    }

    public int getShard() {
        return shard;
    }

    /** The location of a tenure never changes. */
    public ShardLocation getLocation() {
        return location;
    }

    /** Returns a random number that no client learns. */
    public long getOwnerId() {
        return owner;
    }

    public long getTenureEpoch() {
        return tenureEpoch;
    }

    public long getEpoch() {
        return epoch;
    }

    public long getConfirmedSequence() {
        return confirmedSequence;
    }

    /** Returns the sequence of the last confirmed commit whose callbacks have all returned. */
    public long getReleasedSequence() {
        return releasedSequence;
    }

    /** Returns the sequence with which a change that is decided now will commit. */
    public long getOpenSequence() {
        return open.sequence;
    }

    public long getLastSealNanos() {
        return lastSealNanos;
    }

    public boolean isFenced() {
        return isFenced;
    }

    /**
     * Returns shard time, which continues from the last commit of the previous owner. It stands still while the shard
     * has no owner, so a deadline can pass late but never early.
     */
    public long getShardTimeMillis() {
        return toShardTimeMillis(context.getNanos());
    }

    public long getStartShardTimeMillis() {
        return startShardTimeMillis;
    }

    public long toShardTimeMillis(long brokerNanos) {
        return (brokerNanos + shardTimeOffsetNanos) / MILLISECOND;
    }

    /** See {@link Store#getWallMillis}. */
    public long getStoreWallMillis() {
        return pipelines.getStoreWallMillis(location.group());
    }

    /** See {@link Store#isSpaceLow}. */
    public boolean isStoreSpaceLow() {
        return pipelines.isSpaceLow(location.group());
    }

    /** See {@link Store#isSpaceCritical}. */
    public boolean isStoreSpaceCritical() {
        return pipelines.isSpaceCritical(location.group());
    }

    /** Returns the {@link Context#getNanos} at which shard time reaches {@code shardTimeMillis}. */
    public long toBrokerNanos(long shardTimeMillis) {
        return shardTimeMillis * MILLISECOND - shardTimeOffsetNanos;
    }

    /** Returns an ID above every ID that any owner has committed, or can still commit, before the open batch. */
    public long allocateTaskId() {
        if (nextIdOffset >= context.options.idBlockSize()) advanceEpoch();
        return epoch << ID_OFFSET_BITS | nextIdOffset++;
    }

    /**
     * Makes all further IDs exceed {@code taskId}, which another shard may have allocated. This continues that ID's epoch, because
     * shards that each began the next one would raise each other's epochs faster than the clock.
     */
    public void skipTaskIds(long taskId) {
        if (taskId < getTaskIdLimit()) return;
        // The other shard may have just used its burst of fencing epochs.
        if (taskId >> ID_OFFSET_BITS > epoch) nextSendNanos = Math.max(nextSendNanos, context.getNanos());
        epoch = taskId >> ID_OFFSET_BITS;
        nextIdOffset = (int) (taskId - (epoch << ID_OFFSET_BITS)) + 1;
    }

    /** Returns an ID above all that this or an earlier tenure has allocated. */
    public long getTaskIdLimit() {
        return (epoch << ID_OFFSET_BITS) + nextIdOffset;
    }

    /** Calls {@code callback} once everything decided so far is committed by a commit that has not been sent yet. */
    public void afterCommit(CommitCallback callback) {
        if (isFenced) {
            callback.onAbandoned(false);
            return;
        }
        open.callbacks.add(callback);
        requestCommit(0);
    }

    /** Like {@link #afterCommit}, but it waits for a commit that other work or the renewal of the lease requests. */
    public void afterUnrequestedCommit(Runnable callback) {
        open.callbacks.add(callback::run);
    }

    /** Calls {@code release} when {@link #getReleasedSequence} has reached the batch that is being encoded. */
    public void setRelease(CommitCallback release) {
        open.release = release;
    }

    /** Returns the writer of one message that must await the next commit. {@link #sendAfterCommit} ends the message. */
    public FieldWriter beginOutput() {
        checkState(pipelines.output.size() == 0, "a message of %s bytes was not ended", pipelines.output.size());
        return pipelines.output;
    }

    /** Like {@link #afterCommit}, for the message that has been written since {@link #beginOutput}. */
    public void sendAfterCommit(CommitOutput output) {
        output.appendBytes(pipelines.output);
        afterCommit(output);
    }

    /** Returns the open batch's last callback, or null. */
    public @Nullable CommitCallback findLastCallback() {
        return isFenced || open.callbacks.isEmpty() ? null : open.callbacks.get(open.callbacks.size() - 1);
    }

    /** Instead of {@link #sendAfterCommit}, appends the message to that of {@code output}, which is in the open batch. */
    public void extendOutput(CommitOutput output) {
        output.appendBytes(pipelines.output);
    }

    /** Makes the open batch commit, with about {@code bytes} more of changes. */
    public void requestCommit(int bytes) {
        open.estimatedBytes += bytes;
        open.isNeeded = true;
        pipeline.schedule(this);
    }

    public void recordCompletion() {
        open.hasCompletion = true;
    }

    /** Commits under a new epoch, which saves shard time and reveals whether another owner has taken the shard. */
    public void renewLease() {
        if (open.isNeeded || !sent.isEmpty() || !unsent.isEmpty()) return;
        advanceEpoch();
        requestCommit(0);
    }

    /** Bounds the size of a commit. The caller is between two atomic changes. */
    public void sealBatchIfFull() {
        open.estimatedBytes += listener.countAddedBytes();
        if (open.estimatedBytes >= context.options.maxBatchBytes()) {
            sealBatch();
        } else if (!open.isLarge && open.estimatedBytes >= context.options.maxBatchBytes() / LARGE_BATCH_DIVISOR) {
            open.isLarge = true;
            pipelines.tenuresWithLargeBatch.add(this);
        }
    }

    /** See {@link StorePipelines#sealLargeBatches}. */
    void sealBatchIfLarge() {
        if (open.isLarge && !isFenced) sealBatch();
    }

    /** Preloads what a change reads. */
    public int preloadOpenBatch() {
        return (int) (open.sequence + epoch + releasedSequence) + open.callbacks.size() + location.group();
    }

    @Override
    public int preloadMemory() {
        return preloadOpenBatch() + sent.size() + unsent.size() + listener.preloadMemory();
    }

    @Override
    public void addChildren(List<Preloadable> children) {
        listener.addChildren(children);
    }

    @Override
    boolean collectOperations(RequestPipeline.Request<WriteOperation, WriteResult> request) {
        while (!isFenced && (!unsent.isEmpty() || open.isNeeded)) {
            if (request.isFull()) return true;
            if (context.getNanos() < nextSendNanos) {
                sendTimer.scheduleBy(nextSendNanos);
                return false;
            }
            if (needsProbe()) {
                if (pendingProbe != null) return false;
                advanceFencingEpoch();
                pendingProbe = new SequenceProbe();
                request.add(
                        new Commit(location.slot(), owner, epoch, 0, 0, Mutations.EMPTY),
                        COMMIT_OVERHEAD_BYTES,
                        pendingProbe);
                return false;
            }
            unprobedResendBytes = 0;
            if (unsent.isEmpty()) sealBatch();
            if (unsent.element().mutations.getByteCount() > MAX_COMMIT_BYTES) {
                // The store would refuse every copy. The next tenure starts from the committed state.
                fence();
                return false;
            }
            Batch batch = unsent.remove();
            batch.wasSent = true;
            sent.add(batch);
            request.add(
                    new Commit(location.slot(), owner, epoch, batch.sequence, batch.shardTimeMillis, batch.mutations),
                    COMMIT_OVERHEAD_BYTES + (long) batch.mutations.getEncoded().length,
                    new CommitAttempt(batch));
        }
        return false;
    }

    /** Ends the tenure. Requests in batches that were sent have an unknown outcome. */
    public void fence() {
        if (isFenced) return;
        isFenced = true;
        listener.onFenced();
        sent.addAll(unsent);
        unsent.clear();
        sent.add(open);
        for (Batch batch; (batch = sent.poll()) != null; ) {
            for (CommitCallback callback : batch.callbacks) callback.onAbandoned(batch.wasSent);
        }
    }

    /** Stops the broker if the store reports less than it had confirmed before the request was sent. */
    void checkNoDataLoss(long storedSequence, long confirmedBeforeSend) {
        checkState(
                storedSequence >= confirmedBeforeSend,
                "the store lost data: shard=%s, lastSequence=%s, confirmedSequence=%s",
                shard,
                storedSequence,
                confirmedBeforeSend);
    }

    private boolean needsProbe() {
        return unprobedResendBytes > 0
                && !unsent.isEmpty()
                && unsent.element().wasSent
                && (pendingProbe != null
                        || unprobedResendBytes >= context.options.maxBatchBytes()
                        || pipeline.hasLargeTimedOutRequests());
    }

    private void sealBatch() {
        listener.encodeChanges(pipelines.mutations);
        open.mutations = pipelines.mutations.build();
        open.shardTimeMillis = getShardTimeMillis();
        lastSealNanos = context.getNanos();
        context.metrics.increment(Counter.SHARD_COMMITS);
        unsent.add(open);
        open = new Batch(open.sequence + 1);
    }

    private void advanceEpoch() {
        epoch++;
        nextIdOffset = 0;
    }

    /** Starts the epoch of a resend or probe, which fences the commits in flight. */
    private void advanceFencingEpoch() {
        advanceEpoch();
        nextSendNanos = Math.max(nextSendNanos, context.getNanos() - MAX_FENCING_EPOCH_BURST * NANOS_PER_FENCING_EPOCH)
                + NANOS_PER_FENCING_EPOCH;
    }

    private void confirmThrough(long sequence) {
        checkState(sequence < open.sequence, "unknown commit in the store: shard=%s, sequence=%s", shard, sequence);
        while (confirmedSequence < sequence) {
            Batch batch = sent.isEmpty() ? unsent.remove() : sent.remove();
            confirmedSequence = batch.sequence;
            for (int index = 0; index < batch.callbacks.size(); index++) {
                if (index > 0) Preloader.preloadChunk(batch.callbacks, index);
                batch.callbacks.get(index).onCommitted();
            }
            releasedSequence = batch.sequence;
            if (batch.release != null) batch.release.onCommitted();
        }
    }

    private void resendUnconfirmedBatches() {
        context.metrics.increment(Counter.UNCERTAIN_WRITES);
        advanceFencingEpoch();
        resendEpoch = epoch;
        while (!sent.isEmpty()) {
            unprobedResendBytes += sent.getLast().mutations.getEncoded().length;
            unsent.addFirst(sent.removeLast());
        }
        pipeline.schedule(this);
    }

    private void handleResult(WriteResult result, long confirmedBeforeSend, boolean hasCompletion) {
        if (result instanceof WriteResult.Fenced fenced) {
            checkNoDataLoss(DataLossMarker.getSequenceBeforeMarker(fenced.lease()), confirmedBeforeSend);
            // With the same owner, this tenure's own higher epoch rejected the commit.
            if (fenced.lease().owner() != owner) {
                context.metrics.increment(Counter.FENCED_COMMITS);
                if (hasCompletion) context.metrics.increment(Counter.FENCED_COMPLETIONS);
                fence();
            }
        } else if (!isFenced) {
            long storedSequence = result instanceof WriteResult.SequenceGap gap
                    ? gap.lastSequence()
                    : ((WriteResult.Committed) result).lastSequence();
            checkNoDataLoss(storedSequence, confirmedBeforeSend);
            confirmThrough(storedSequence);
        }
    }

    /** A commit with the sequence 0. It changes no row, fences the earlier copies, and returns the stored sequence. */
    private final class SequenceProbe implements RequestPipeline.ResultHandler<WriteResult> {
        private final long sentEpoch = epoch;
        private final long confirmedBeforeSend = confirmedSequence;

        @Override
        public void onResult(WriteResult result) {
            handleResult(result, confirmedBeforeSend, false);
            if (sentEpoch >= resendEpoch) {
                unprobedResendBytes = 0;
                pendingProbe = null;
            }
            onOverdue();
        }

        @Override
        public void onOverdue() {
            if (equals(pendingProbe)) pendingProbe = null;
            pipeline.schedule(Tenure.this);
        }
    }

    /** One transmission of one batch. */
    private final class CommitAttempt implements RequestPipeline.ResultHandler<WriteResult> {
        private final Batch batch;
        private final long sentEpoch = epoch;
        private final long confirmedBeforeSend = confirmedSequence;

        CommitAttempt(Batch batch) {
            this.batch = batch;
        }

        @Override
        public int preloadMemory() {
            return (int) (open.sequence + confirmedSequence)
                    + (sent.peek() == null ? 0 : 1)
                    + batch.callbacks.size()
                    + (batch.release == null ? 0 : batch.release.preloadMemory());
        }

        @Override
        public void addChildren(List<Preloadable> children) {
            if (batch.sequence <= confirmedSequence || isFenced) return;
            Preloader.addFirstChunk(batch.callbacks, children);
            if (batch.release != null) batch.release.addChildren(children);
        }

        @Override
        public void onResult(WriteResult result) {
            handleResult(result, confirmedBeforeSend, batch.hasCompletion);
            onOverdue();
        }

        @Override
        public void onOverdue() {
            boolean wasResent = sentEpoch < resendEpoch;
            if (!isFenced && batch.sequence > confirmedSequence && !wasResent) resendUnconfirmedBatches();
        }
    }
}
