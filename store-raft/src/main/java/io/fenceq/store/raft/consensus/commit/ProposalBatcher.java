package io.fenceq.store.raft.consensus.commit;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.google.common.util.concurrent.Runnables;
import io.fenceq.store.raft.consensus.ProposalCallback;
import io.fenceq.store.raft.consensus.ProposalFailure;
import io.fenceq.store.raft.consensus.ReplicatedStateMachine;
import io.fenceq.store.raft.consensus.common.Threads;
import io.fenceq.store.raft.consensus.election.Leadership;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Packs commands into log entries, on the event loop. An idle group appends a command within the same loop iteration.
 * A busy group starts one entry per {@link EntryInterval}, or one whenever it is full, because an entry costs
 * an fsync and several thread wake-ups on every replica, whatever its size. See journal/commit-path.md.
 *
 * <p>An entry is a type byte and, for {@link #COMMANDS_ENTRY}, a sequence of length-prefixed commands. At a high
 * throughput, at which the disk is the limit, {@link EntryCompressor} compresses it if that saves enough.
 */
public final class ProposalBatcher<R> {
    public static final byte COMMANDS_ENTRY = 1;
    public static final byte CHECKSUM_ENTRY = 2;
    public static final byte COMPRESSED_ENTRY = 5;

    // Enough that a round trip between zones does not wait for the window.
    private static final int MAX_ENTRIES_IN_FLIGHT = 64;
    private static final long MAX_BYTES_IN_FLIGHT = 16 << 20;

    /** A larger command gets an entry of its own. */
    private static final int MAX_ENTRY_BYTES = 1 << 20;

    /** Bounds the buffer of an {@link EntryReader}. */
    private static final int MAX_COMPRESSED_BYTES = 4 * MAX_ENTRY_BYTES;

    private static final long MAX_WAITING_BYTES = 64 << 20;
    /** Charged for each waiting command in addition to its length, so that empty commands are limited too. */
    private static final int PROPOSAL_OVERHEAD_BYTES = 128;

    private record Proposal<R>(ByteBuffer command, ProposalCallback<R> callback) {}

    private final GroupContext context;
    private final Leadership leadership;
    private final Consumer<Task> appender;
    private final Queue<Proposal<R>> waitingProposals = new ArrayDeque<>();
    private final EntryInterval interval;
    private final CompressionBackoff compressionBackoff = new CompressionBackoff();
    private final ReplicatedStateMachine<R> stateMachine;

    /** At a high throughput the event loop is a group's limit, and compression would be a quarter of its work. The thread ends when it is idle. */
    private final Executor encoderThread = new ThreadPoolExecutor(
            0, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), Threads.createFactory("raft-encoder"));

    private int encodingCount;
    private boolean isAppendQueued;
    private volatile boolean isTimerRunning;
    private long waitingBytes;
    private int entriesInFlight;
    private volatile long bytesInFlight;
    private long nextEntryNanos = System.nanoTime();

    public ProposalBatcher(
            GroupContext context,
            Leadership leadership,
            ReplicatedStateMachine<R> stateMachine,
            Consumer<Task> appender) {
        this.context = context;
        this.leadership = leadership;
        this.appender = appender;
        this.stateMachine = stateMachine;
        interval = new EntryInterval(context.options().groupCount(), System.nanoTime());
    }

    /** May be called on any thread. It does not wake an event loop whose timer will start the next entry anyway. */
    public void submitProposal(ByteBuffer command, ProposalCallback<R> callback) {
        if (context.eventLoop().inEventLoop()) {
            addProposal(command, callback);
            return;
        }
        GroupContext.tryExecute(
                ((AbstractEventExecutor) context.eventLoop())::lazyExecute, () -> addProposal(command, callback));
        // The flag is read after the task is queued, so a timer that is still running will find the task.
        if (!isTimerRunning) context.runLater(Runnables.doNothing());
    }

    private void addProposal(ByteBuffer command, ProposalCallback<R> callback) {
        if (!leadership.isLeader() || waitingBytes + command.remaining() > MAX_WAITING_BYTES) {
            ProposalFailure failure = leadership.isLeader() ? ProposalFailure.OVERLOADED : ProposalFailure.NOT_LEADER;
            context.runLater(() -> callback.onFailed(failure));
            return;
        }
        waitingProposals.add(new Proposal<>(command, callback));
        waitingBytes += command.remaining() + PROPOSAL_OVERHEAD_BYTES;
        if (!isAppendQueued && isEntryDue()) {
            // Queued, so that the commands that the loop is still reading join the same entry.
            isAppendQueued = true;
            context.runLater(() -> {
                isAppendQueued = false;
                appendEntries();
            });
        } else {
            startIntervalTimer();
        }
    }

    /** Appends what the limits allow, or fails every waiting command if leadership has ended. */
    public void appendEntries() {
        while (!waitingProposals.isEmpty() && !leadership.isLeader()) {
            removeProposal().callback().onFailed(ProposalFailure.NOT_LEADER);
        }
        while (isEntryDue()) {
            appendEntry();
        }
        startIntervalTimer();
    }

    /** Returns the size of the entries that are appended and not yet applied. May be called on any thread. */
    public long getBytesInFlight() {
        return bytesInFlight;
    }

    private boolean canAppend() {
        return !waitingProposals.isEmpty()
                && entriesInFlight < MAX_ENTRIES_IN_FLIGHT
                && bytesInFlight < MAX_BYTES_IN_FLIGHT;
    }

    private boolean isEntryDue() {
        return canAppend() && (waitingBytes >= MAX_ENTRY_BYTES || System.nanoTime() - nextEntryNanos >= 0);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
    private void startIntervalTimer() {
        if (canAppend() && !isAppendQueued && !isTimerRunning) {
            isTimerRunning = true;
            Runnable timedAppend = () -> {
                isTimerRunning = false;
                appendEntries();
            };
            context.eventLoop().schedule(timedAppend, nextEntryNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void appendEntry() {
        int entryBytes = 1;
        int commandCount = 0;
        for (Proposal<R> proposal : waitingProposals) {
            int commandBytes = Integer.BYTES + proposal.command().remaining();
            if (commandCount > 0 && entryBytes + commandBytes > MAX_ENTRY_BYTES) {
                break;
            }
            entryBytes += commandBytes;
            commandCount++;
        }
        Batch batch = new Batch(commandCount, entryBytes);
        for (int i = 0; i < commandCount; i++) {
            Proposal<R> proposal = removeProposal();
            batch.commands.add(proposal.command());
            batch.callbacks.add(proposal.callback());
        }
        entriesInFlight++;
        bytesInFlight = getBytesInFlight() + entryBytes;
        long nowNanos = System.nanoTime();
        nextEntryNanos = nowNanos + interval.recordEntry(entryBytes, nowNanos);
        boolean shouldCompress = entryBytes <= MAX_COMPRESSED_BYTES
                && (context.tuning().compressesAlways()
                        || (interval.isThroughputHigh() && compressionBackoff.acquireAttempt()));
        long term = leadership.getTerm();
        if (!shouldCompress && encodingCount == 0) {
            appender.accept(new Task(encodeEntry(batch, /* shouldCompress= */ false), batch, term));
            return;
        }
        // An entry that is not compressed must not overtake the others.
        encodingCount++;
        encoderThread.execute(() -> {
            try {
                ByteBuffer entry = encodeEntry(batch, shouldCompress);
                context.runLater(() -> {
                    encodingCount--;
                    if (shouldCompress) compressionBackoff.recordAttempt(entry.get(0) == COMPRESSED_ENTRY);
                    appender.accept(new Task(entry, batch, term));
                });
            } catch (RuntimeException | Error e) {
                context.onFatalError().accept(e);
            }
        });
    }

    private ByteBuffer encodeEntry(Batch batch, boolean shouldCompress) {
        byte[] compressed = shouldCompress
                ? EntryCompressor.compressCommands(batch.commands, batch.entryBytes, stateMachine::findRecords)
                : null;
        if (compressed != null) return ByteBuffer.wrap(compressed);
        ByteBuffer entry = ByteBuffer.allocate(batch.entryBytes).put(COMMANDS_ENTRY);
        for (ByteBuffer command : batch.commands)
            entry.putInt(command.remaining()).put(command.duplicate());
        return entry.flip();
    }

    private Proposal<R> removeProposal() {
        Proposal<R> proposal = waitingProposals.remove();
        waitingBytes -= proposal.command().remaining() + PROPOSAL_OVERHEAD_BYTES;
        return proposal;
    }

    /** The proposals of one entry. The apply thread adds a result for each, and then runs the closure. */
    final class Batch implements Closure {
        private final List<ProposalCallback<R>> callbacks;
        private final List<R> results;

        /** Saves the leader the expansion of a compressed entry. */
        final List<ByteBuffer> commands;

        private final int entryBytes;

        private Batch(int commandCount, int entryBytes) {
            this.entryBytes = entryBytes;
            commands = new ArrayList<>(commandCount);
            callbacks = new ArrayList<>(commandCount);
            results = new ArrayList<>(commandCount);
        }

        void addResult(R result) {
            results.add(result);
        }

        @Override
        public void run(Status status) {
            context.runLater(() -> {
                entriesInFlight--;
                bytesInFlight = getBytesInFlight() - entryBytes;
                appendEntries();
                for (int i = 0; i < callbacks.size(); i++) {
                    if (status.isOk()) {
                        callbacks.get(i).onApplied(results.get(i));
                    } else {
                        callbacks.get(i).onFailed(classifyFailure(status));
                    }
                }
            });
        }

        /** The library reports EBUSY only for entries that it did not append. */
        private ProposalFailure classifyFailure(Status status) {
            if (status.getRaftError() != RaftError.EBUSY) {
                return ProposalFailure.OUTCOME_UNKNOWN;
            }
            return leadership.isLeader() ? ProposalFailure.OVERLOADED : ProposalFailure.NOT_LEADER;
        }
    }
}
