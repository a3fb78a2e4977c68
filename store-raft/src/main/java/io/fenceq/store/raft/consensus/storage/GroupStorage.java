package io.fenceq.store.raft.consensus.storage;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.VoteRecord;
import io.fenceq.store.raft.consensus.NodeNames;
import io.fenceq.store.raft.consensus.StatePosition;
import io.fenceq.store.raft.consensus.catchup.LogView;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.disk.CorruptDataException;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.log.SegmentedLog;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.recovery.VoteState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that Raft keeps on disk for one group: the log, the term and vote, and the last snapshot's position. */
public final class GroupStorage implements RaftMetaStorage, LogView, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(GroupStorage.class);
    private static final String PROGRESS_DIRECTORY = "progress";
    private static final String VOTE_FILE = "vote";
    private static final String SNAPSHOT_FILE = "snapshot";
    private static final String LOG_DIRECTORY = "log";

    private final GroupContext context;
    private final Path directory;
    private final SegmentedLog log;
    private final VoteState votes;
    private final ProgressRecord progressRecord;
    private volatile SnapshotMeta snapshot;
    private volatile Position committedEntry = Positions.ZERO;

    /**
     * Makes the replica suspect unless the files reach as far as its earlier processes have recorded.
     *
     * @throws CorruptDataException if the files are damaged, or cannot restore a state at {@code appliedIndex}
     */
    GroupStorage(GroupContext context, long appliedIndex, StatePosition state) throws IOException {
        this.context = context;
        this.directory = context.getDirectory();
        Disk disk = context.tuning().disk();
        // Data of 0.4.0 or earlier can hold these records of a later release, which do not cover its log.
        if (!context.identity().hasProgressRecords()) {
            SegmentedLog.deleteManifest(directory.resolve(LOG_DIRECTORY));
            Disk.deleteDirectory(directory.resolve(PROGRESS_DIRECTORY));
        }
        progressRecord = new ProgressRecord(directory.resolve(PROGRESS_DIRECTORY), disk);
        ProgressRecord.Progress progress = progressRecord.findProgress();
        Path voteFile = directory.resolve(VOTE_FILE);
        VoteRecord savedVote = Disk.readRecord(voteFile, VoteRecord.parser());
        votes = new VoteState(
                context.getNodeName(), Objects.requireNonNullElse(savedVote, VoteRecord.getDefaultInstance()), vote -> {
                    disk.writeRecord(voteFile, vote);
                    progressRecord.recordVote(vote);
                });
        boolean isProgressExpected = savedVote != null && context.identity().hasProgressRecords();
        if (context.identity().isCopiedDirectory() || (isProgressExpected && progress == null)) {
            LOG.warn(
                    "Group {}: the data directory is a copy or lacks its sentinel file or progress record, so it may be out of date",
                    context.group());
            votes.markAsCopy();
            // The original can have got the group's first entries after the copy was made.
            if (context.identity().hasCluster()) votes.recordThatEntriesExist();
        }
        // A node creates each group's progress record before it joins a cluster.
        if (context.identity().hasCluster() && savedVote == null && progress == null) votes.markAsSuspect();
        snapshot = Objects.requireNonNullElse(
                Disk.readRecord(
                        directory.resolve(SNAPSHOT_FILE),
                        SnapshotMeta.getDefaultInstance().getParserForType()),
                SnapshotMeta.getDefaultInstance());
        log = new SegmentedLog(
                directory.resolve(LOG_DIRECTORY),
                context.tuning(),
                lastEntry -> progressRecord.recordLastEntry(lastEntry, committedEntry),
                context.onFatalError());
        try {
            checkState(appliedIndex, state.lastEntry());
            finishRecovery(progress, state, isProgressExpected || progress != null);
        } catch (IOException e) {
            log.close();
            throw e;
        }
    }

    private void checkState(long appliedIndex, Position stateEntry) throws CorruptDataException {
        Position lastEntry = getLastEntry();
        Position logEntry = getEntryPosition(Math.min(stateEntry.getIndex(), lastEntry.getIndex()));
        // A log that ends before the state can have uncommitted entries that a checkpoint was about to replace.
        if (!Positions.isBefore(lastEntry, stateEntry) && Positions.areInConflict(logEntry, stateEntry)) {
            throw new ConflictingStateException("The state has applied entry " + Positions.format(stateEntry)
                    + ", but the log in " + directory + " has " + Positions.format(logEntry));
        }
        long snapshotIndex = snapshot.getLastIncludedIndex();
        if (appliedIndex < snapshotIndex || snapshotIndex < log.getFirstLogIndex() - 1) {
            throw new CorruptDataException("Entries are missing in " + directory + ": the state is at index "
                    + appliedIndex + ", the snapshot at " + snapshotIndex + ", and the log starts at "
                    + log.getFirstLogIndex());
        }
    }

    /** Saves any suspicion before it overwrites the evidence. */
    private void finishRecovery(
            ProgressRecord.@Nullable Progress progress, StatePosition state, boolean isManifestExpected)
            throws IOException {
        long checkpointIndex = Math.min(votes.getRecord().getCheckpointIndex(), state.storedIndex());
        saveCheckpointIndex(checkpointIndex);
        String loss = isManifestExpected ? log.findLoss() : null;
        if (loss == null && progress != null) loss = findLoss(progress);
        // A copy of a running node is often in this condition, and remains a copy.
        if (loss == null
                && !votes.isCopy()
                && state.storedIndex()
                        > Math.max(checkpointIndex, getLastEntry().getIndex())) {
            loss = "the state has applied entry " + Positions.format(state.lastEntry()) + ", but the log in "
                    + directory + " ends at " + Positions.format(getLastEntry());
        }
        if (loss != null) {
            LOG.error("Group {}: {}. This replica is suspect until it has caught up", context.group(), loss);
            votes.markAsSuspect();
        }
        // Releases up to 0.4.0 saved no term with the state. This log has that term, unless a checkpoint was to replace
        // it.
        Position stateEntry =
                state.lastEntry().getTerm() > 0 || votes.getRecord().getHasRestoredCheckpoint()
                        ? state.lastEntry()
                        : getEntryPosition(state.lastEntry().getIndex());
        committedEntry = Stream.of(
                        stateEntry,
                        getEntryPosition(getSnapshotIndex()),
                        progress == null ? Positions.ZERO : progress.committedEntry())
                .filter(entry -> entry.getTerm() > 0 && entry.equals(getEntryPosition(entry.getIndex())))
                .reduce(Positions.ZERO, Positions::max);
        log.finishRecovery();
        progressRecord.saveProgress(new ProgressRecord.Progress(
                ProgressRecord.computeVoteSequence(votes.getRecord()), getLastEntry(), committedEntry));
    }

    private @Nullable String findLoss(ProgressRecord.Progress progress) {
        if (ProgressRecord.computeVoteSequence(votes.getRecord()) < progress.voteSequence()) {
            return directory.resolve(VOTE_FILE) + " is missing or outdated";
        }
        LogId lastId = log.getLastId();
        Position lastEntry = Positions.max(getLastEntry(), Positions.of(lastId.getTerm(), lastId.getIndex()));
        return Positions.isBefore(lastEntry, progress.lastEntry())
                ? "the log in " + directory + " ends at " + Positions.format(lastEntry) + ", but had reached "
                        + Positions.format(progress.lastEntry())
                : null;
    }

    /** The term is 0 if neither the log nor the snapshot has it. */
    public Position getEntryPosition(long index) {
        return Positions.of(index == getSnapshotIndex() ? snapshot.getLastIncludedTerm() : log.getTerm(index), index);
    }

    /** Returns the last entry that this replica knows to be committed. */
    public Position getCommittedEntry() {
        return committedEntry;
    }

    /** Does not wait for the disk. The next append or {@link #saveCommittedEntry} keeps the value for later processes. */
    public void recordCommittedEntry(Position entry) {
        if (Positions.isBefore(committedEntry, entry)) committedEntry = entry;
    }

    public void saveCommittedEntry() throws IOException {
        progressRecord.recordCommittedEntry(committedEntry);
    }

    /** Deletes the files of a damaged group. Without its vote file, whatever a crash leaves behind is suspect. */
    static void deleteFiles(GroupContext context) throws IOException {
        Files.deleteIfExists(context.getDirectory().resolve(VOTE_FILE));
        context.tuning().disk().syncDirectory(context.getDirectory());
        for (Path path : Disk.listFiles(context.getDirectory())) {
            if (!path.getFileName().toString().startsWith(GenerationFile.FILE_NAME)) Disk.deleteDirectory(path);
        }
    }

    public SegmentedLog getLog() {
        return log;
    }

    VoteState getVotes() {
        return votes;
    }

    @Override
    public SnapshotMeta getSnapshot() {
        return snapshot;
    }

    /** Lets later processes accept a state that is ahead of the log up to {@code index}. */
    public void saveCheckpointIndex(long index) throws IOException {
        votes.setCheckpointIndex(index);
    }

    /** Requires that the state machine is durable up to the index of {@code newSnapshot}. */
    public void saveSnapshot(SnapshotMeta newSnapshot) throws IOException {
        context.tuning().disk().writeRecord(directory.resolve(SNAPSHOT_FILE), newSnapshot);
        snapshot = newSnapshot;
    }

    @Override
    public long getFirstIndex() {
        return log.getFirstLogIndex();
    }

    @Override
    public long getEntryTerm(long index) {
        return log.getTerm(index);
    }

    @Override
    public long countBytesAfter(long index) {
        return log.countBytesAfter(index);
    }

    @Override
    public Position getLastEntry() {
        LogId lastId = log.getLastId();
        SnapshotMeta lastSnapshot = snapshot;
        return lastId.getIndex() > lastSnapshot.getLastIncludedIndex()
                ? Positions.of(lastId.getTerm(), lastId.getIndex())
                : Positions.of(lastSnapshot.getLastIncludedTerm(), lastSnapshot.getLastIncludedIndex());
    }

    public Position getDurableProgress() {
        return votes.getDurableProgress(getLastEntry());
    }

    /** Returns the condition, the positions and the members, sorted by name. */
    public GroupStatus.Builder createStatus() {
        GroupStatus.Builder status = votes.createStatus(getLastEntry())
                .setSnapshotIndex(getSnapshotIndex())
                .setCommittedEntry(committedEntry);
        if (context.identity().isEmptiedInitialMember()) status.setKnowsOfEntries(true);
        ConfigurationEntry configuration = log.findLastConfiguration();
        SnapshotMeta lastSnapshot = snapshot;
        if (configuration != null && configuration.getId().getIndex() > lastSnapshot.getLastIncludedIndex()) {
            return status.addAllMembers(NodeNames.toSortedNames(configuration.getConf()))
                    .addAllOldMembers(NodeNames.toSortedNames(configuration.getOldConf()));
        }
        if (lastSnapshot.getLastIncludedIndex() > 0) {
            return status.addAllMembers(NodeNames.parseSortedNames(lastSnapshot.getPeersList()))
                    .addAllOldMembers(NodeNames.parseSortedNames(lastSnapshot.getOldPeersList()));
        }
        return status.addAllMembers(context.identity().getInitialMembers());
    }

    @Override
    public long getTerm() {
        return votes.getTerm();
    }

    @Override
    public PeerId getVotedFor() {
        String name = votes.getVotedFor();
        return name.isEmpty() ? PeerId.emptyPeer() : NodeNames.toPeerId(name);
    }

    @Override
    public boolean setTerm(long term) {
        return setTermAndVotedFor(term, getVotedFor());
    }

    @Override
    public boolean setVotedFor(PeerId peerId) {
        return setTermAndVotedFor(getTerm(), peerId);
    }

    @Override
    public boolean setTermAndVotedFor(long term, PeerId peerId) {
        IoAction save = () -> votes.setTermAndVote(term, peerId.isEmpty() ? "" : peerId.getIp());
        return save.runOrReport("Saving the term and vote in " + directory, context.onFatalError());
    }

    @Override
    public boolean init(RaftMetaStorageOptions options) {
        return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public void close() throws IOException {
        log.close();
    }
}
