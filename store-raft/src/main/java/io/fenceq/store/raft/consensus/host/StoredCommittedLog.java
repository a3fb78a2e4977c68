package io.fenceq.store.raft.consensus.host;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import io.fenceq.store.raft.consensus.CommittedLog;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.catchup.CatchUp;
import io.fenceq.store.raft.consensus.commit.EntryReader;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.election.Leadership;
import io.fenceq.store.raft.consensus.storage.GroupStorage;
import io.fenceq.store.stream.StreamGapException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Reads committed entries from the files of a running replica. */
record StoredCommittedLog(GroupStorage storage, Leadership leadership, CatchUp catchUp, Executor eventLoop)
        implements CommittedLog {
    @Override
    public Position getCommittedEntry() {
        return storage.getCommittedEntry();
    }

    @Override
    public Page readEntries(Position after, long maxIndex, int maxBytes) throws IOException {
        long term = leadership.getTerm();
        Position stored = storage.getLastEntry();
        // Until the disk has an entry of the leader's term, it can have uncommitted entries at committed indexes.
        if (!isLeaderOf(term) || stored.getTerm() != term || Positions.isBefore(stored, after))
            throw createNotCurrentError(after);
        if (!storage.getEntryPosition(after.getIndex()).equals(after)) throw createGapError(after, term);

        long lastIndex = Math.min(maxIndex, getCommittedEntry().getIndex());
        List<ByteBuffer> commands = new ArrayList<>();
        var reader = new EntryReader();
        Position last = after;
        long byteCount = 0;
        while (last.getIndex() < Math.min(lastIndex, stored.getIndex())) {
            LogEntry entry = storage.getLog().getEntry(last.getIndex() + 1);
            if (entry == null) throw createGapError(last, term);
            List<ByteBuffer> entryCommands = new ArrayList<>();
            if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
                reader.visitCommands(
                        entry.getData(),
                        command -> entryCommands.add(ByteBuffer.allocate(command.remaining())
                                .put(command)
                                .flip()));
            }
            // The commands of a compressed entry are larger than the entry.
            byteCount += Math.max(
                    entry.getData().remaining(),
                    entryCommands.stream().mapToLong(ByteBuffer::remaining).sum());
            if (byteCount > maxBytes && last.getIndex() > after.getIndex()) break;
            commands.addAll(entryCommands);
            last = Positions.of(entry.getId().getTerm(), entry.getId().getIndex());
        }
        // A reader that waits for a known entry would otherwise repeat its request without a delay.
        long expectedIndex = maxIndex == Long.MAX_VALUE ? lastIndex : maxIndex;
        if (last.equals(after) && after.getIndex() < expectedIndex) throw createNotCurrentError(after);
        return new Page(commands, last, last.getIndex() < lastIndex);
    }

    @Override
    public void holdEntries(long readerId, long index) {
        eventLoop.execute(() -> catchUp.holdLogForReader(readerId, index));
    }

    @Override
    public CompletableFuture<Boolean> hasBackupHold() {
        return CompletableFuture.supplyAsync(catchUp::hasBackupHold, eventLoop);
    }

    private boolean isLeaderOf(long term) {
        return leadership.isLeader() && leadership.getTerm() == term;
    }

    /** A replica that has lost its leadership meanwhile may be replacing its log, which says nothing about the group's. */
    private IOException createGapError(Position after, long term) {
        if (!isLeaderOf(term)) return createNotCurrentError(after);
        long firstIndex = storage.getFirstIndex();
        return new StreamGapException(
                after.getIndex() < firstIndex
                        ? "the reader has fallen behind: it is at log index " + after.getIndex()
                                + ", but the store keeps only the entries from " + firstIndex
                        : "the store has lost log entry " + Positions.format(after) + ", which the reader has read");
    }

    private static IOException createNotCurrentError(Position after) {
        return new IOException("this replica cannot read after entry " + Positions.format(after) + " yet");
    }
}
