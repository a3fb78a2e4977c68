package io.fenceq.store.raft.consensus.recovery;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.base.Verify.verify;
import static io.fenceq.store.raft.consensus.recovery.RecoveryState.AWAITING_OPERATOR;
import static io.fenceq.store.raft.consensus.recovery.RecoveryState.CATCHING_UP;
import static io.fenceq.store.raft.consensus.recovery.RecoveryState.COMPARING;
import static io.fenceq.store.raft.consensus.recovery.RecoveryState.FENCING;
import static io.fenceq.store.raft.consensus.recovery.RecoveryState.FIRST_SURVEY;
import static io.fenceq.store.raft.consensus.recovery.RecoveryState.INTACT;
import static io.fenceq.store.raft.consensus.recovery.RecoveryState.SECOND_SURVEY;
import static io.fenceq.store.raft.consensus.recovery.RecoveryState.STOPPED;
import static java.util.Objects.requireNonNull;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationPair;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.status.StatusPoller;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this replica may take part in Raft and when it may vote.
 *
 * <p>Raft assumes that a replica keeps what it has acknowledged. A replica is suspect if its directory is empty, copied
 * or damaged, or if its own records or a peer saw it further ahead than its disk is now. A suspect replica stays silent
 * until it has a {@link Survey}. It then accepts entries, but does not campaign or serve, and votes for no log that ends
 * before the survey's floor, until its own log reaches that floor. A group without an intact majority continues only
 * after {@link #acceptMajorityLoss}. See docs/store-internals.md and journal/raft-recovery.md.
 *
 * <p>A deterministic state machine over {@link RecoveryState}. Methods run on one thread unless they say otherwise.
 */
public final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** How long a starting replica waits for a reachable peer to answer and to save its generation. */
    private static final int WITNESS_TIMEOUT_TICKS = 2_000 / Ticks.TICK_MILLIS;

    private static final int GENERATION_INTERVAL_TICKS = 1_000 / Ticks.TICK_MILLIS;
    private static final int WAIT_LOG_INTERVAL_TICKS = 10_000 / Ticks.TICK_MILLIS;

    /** A membership version holds a term in 31 bits, so a wrong clock must not use them up. */
    private static final long MAX_CLOCK_TERM = 2_000_000_000;

    private final int group;
    private final String nodeName;
    private final RecoveryStorage storage;
    private final Generations generations;
    private final StatusPoller poller;
    private final PeerStatuses peers;
    private final OutdatedDiskDetector detector;
    private final LongSupplier wallClockMillis;
    private final Runnable onAdmitted;

    /** The peers whose record of this replica has been compared with its disk. */
    private final Set<String> comparedPeers = ConcurrentHashMap.newKeySet();

    private volatile RecoveryState state;
    private long tickCount;
    private long stateStartTickCount;

    /** The survey that led to {@code AWAITING_OPERATOR} or {@code CATCHING_UP}, or null before either. */
    private volatile @Nullable Survey lastSurvey;

    /** Holds from the operator's command in {@code AWAITING_OPERATOR} until {@code INTACT}. */
    private volatile boolean isLossAccepted;

    /** Set in {@code AWAITING_OPERATOR}, because the other replicas can extend the log before this one is admitted. */
    private boolean hasStateOfLostEntries;

    /** Invariant: set once, on entering {@code CATCHING_UP}, and only lowered afterwards. */
    private volatile Position voteFloor = Positions.ZERO;

    /** The last entry of a removed leader that had stepped down before the current round of statuses began. */
    private Position removedLeaderEntry = Positions.ZERO;

    private Position lastSentEntry = Positions.ZERO;

    /** The last entry that an intact member currently reports as committed. */
    private volatile Position peerCommittedEntry = Positions.ZERO;

    /** Calls {@code onAdmitted} once, when the Raft node may start. */
    public Recovery(
            int group,
            String nodeName,
            RecoveryStorage storage,
            Generations generations,
            StatusPoller poller,
            LongSupplier wallClockMillis,
            Runnable onAdmitted) {
        this.group = group;
        this.nodeName = nodeName;
        this.storage = storage;
        this.generations = generations;
        this.poller = poller;
        this.wallClockMillis = wallClockMillis;
        this.onAdmitted = onAdmitted;
        peers = new PeerStatuses(nodeName, poller);
        detector = new OutdatedDiskDetector(group, storage, generations, peers);
        state = isIntact() ? COMPARING : FIRST_SURVEY;
        if (state == FIRST_SURVEY) detector.discardProgressAtStartup();
    }

    /** May be called on any thread. */
    public RecoveryState getState() {
        return state;
    }

    /** May be called on any thread. */
    public boolean isIntact() {
        VoteState votes = storage.findVotes();
        return votes != null && votes.isIntact();
    }

    public boolean areAllMembersIntact() {
        return isIntact() && streamIntactMembers().count() == getMembers().size() - 1;
    }

    /** Describes what remains while the replica waits for an operator, and otherwise returns null. May be called on any thread. */
    public @Nullable String findMajorityLoss() {
        return state == AWAITING_OPERATOR
                ? "a majority of group " + group
                        + " has lost its data or runs on copies of unknown age, and the longest" + " log ends at "
                        + Positions.format(requireNonNull(lastSurvey).voteFloor())
                : null;
    }

    /** Has no effect unless the replica waits for an operator. May be called on any thread. */
    public void acceptMajorityLoss() {
        String finding = findMajorityLoss();
        if (finding == null || isLossAccepted) return;
        LOG.warn("The loss has been accepted: {}", finding);
        isLossAccepted = true;
    }

    /**
     * Records that an operator has accepted an undetected rollback of the group, so that a disk from before the rollback
     * neither exposes this intact replica nor keeps its log. Returns the term to which the Raft node must advance.
     *
     * @throws IllegalStateException while a member may yet show this disk to be older than its own
     */
    public long acceptRollback() throws IOException {
        checkState(state == INTACT, "group %s of %s is in state %s", group, nodeName, state);
        for (String name : getMembers()) {
            checkState(
                    name.equals(nodeName) || comparedPeers.contains(name),
                    "group %s of %s has no status from %s",
                    group,
                    nodeName,
                    name);
        }
        generations.raiseMinGeneration(wallClockMillis.getAsLong());
        long recoveryTerm = Math.max(getVotes().getTerm(), deriveTermFromClock());
        getVotes().raiseRecoveryTerm(recoveryTerm);
        return recoveryTerm + 1;
    }

    /** Returns false while {@code peerName} may yet show this disk to be outdated. May be called on any thread. */
    public boolean canExchangeVotesWith(String peerName) {
        return comparedPeers.contains(peerName);
    }

    /** Even an intact replica can lack a committed entry that it has acknowledged, after a block-level rollback. */
    public boolean canVoteFor(Position candidateLastEntry) {
        return !Positions.isBefore(candidateLastEntry, peerCommittedEntry)
                && (isIntact() || !Positions.isBefore(candidateLastEntry, voteFloor));
    }

    /** May be called on any thread. */
    public boolean canCampaign(Position lastEntry) {
        return isIntact() && canVoteFor(lastEntry);
    }

    /** Returns the members by an intact log, by a suspect replica's survey, or none. May be called on any thread. */
    public List<String> getMembers() {
        if (isIntact()) return storage.createStatus().getMembersList();
        Survey survey = lastSurvey;
        return survey == null ? List.of() : survey.members();
    }

    /** A follower can acknowledge an entry before its leader has stored it, so a survey must cover sent entries too. */
    public void recordSentEntry(Position entry) {
        lastSentEntry = Positions.max(lastSentEntry, entry);
    }

    public GroupStatus.Builder createOwnStatus() {
        GroupStatus.Builder status = storage.createStatus();
        return status.setLastEntry(Positions.max(status.getLastEntry(), lastSentEntry));
    }

    public void onTick(boolean hasCluster) {
        tickCount++;
        if (tickCount % GENERATION_INTERVAL_TICKS == 0) generations.startInterval();
        if (state.isAdmitted() || tickCount % WAIT_LOG_INTERVAL_TICKS != WITNESS_TIMEOUT_TICKS + 1) return;
        if (state == AWAITING_OPERATOR) {
            LOG.error(
                    "Confirmed writes may be lost: {}. Bring a lost disk back, or run `fenceq store recover`",
                    findMajorityLoss());
        } else {
            LOG.warn(
                    hasCluster
                            ? "Group {}: this replica may lack confirmed writes, and waits for the other replicas;"
                                    + " answers so far: {}"
                            : "Group {}: this node is empty, and waits for an initialized peer, or for the"
                                    + " initialization of a new cluster; answers so far: {}",
                    group,
                    peers.getStatuses().keySet());
        }
    }

    /** Call it after each tick and each status, once the node belongs to a cluster. An exception must stop the replica. */
    public void evaluateStatuses() throws IOException {
        compareWithPeers();
        switch (state) {
            case COMPARING -> {
                if (isComparisonComplete()) {
                    changeState(INTACT);
                    onAdmitted.run();
                }
            }
            case FIRST_SURVEY, AWAITING_OPERATOR, SECOND_SURVEY, FENCING -> evaluateSurvey(takeSurvey());
            case CATCHING_UP -> {
                Survey survey = takeSurvey();
                if (survey != null && !needsOperator(survey)) lowerVoteFloor(survey);
                becomeIntactAtVoteFloor();
            }
            case INTACT, STOPPED -> {}
        }
    }

    /** Covers a peer to which this replica cannot connect. The conditions of {@link #evaluateStatuses} apply. */
    public void evaluateRequest(String peerName, StatusRequest request) throws IOException {
        compareGenerations(peerName, request.getGenerations());
    }

    private void changeState(RecoveryState next) {
        verify(state.canChangeTo(next), "group %s cannot change from %s to %s", group, state, next);
        verify(next.hasIntactFiles() == isIntact(), "group %s enters %s with isIntact=%s", group, next, isIntact());
        LOG.debug("Group {}: recovery changes from {} to {}", group, state, next);
        state = next;
        stateStartTickCount = tickCount;
    }

    private void compareWithPeers() throws IOException {
        if (isIntact()) markAsOutdatedIfFound(detector.findRollback(getVotes().getLostProgress()));
        if (isIntact()) markAsOutdatedIfFound(detector.findMissedRecovery(state.isAdmitted()));
        peers.recordStatuses();
        peerCommittedEntry =
                streamIntactMembers().map(GroupStatus::getCommittedEntry).reduce(Positions.ZERO, Positions::max);
        if (storage.findVotes() != null) savePeerReports();
        for (Map.Entry<String, GroupStatus> peer : peers.getStatuses().entrySet())
            compareGenerations(peer.getKey(), peer.getValue().getGenerations());
    }

    private void compareGenerations(String peerName, GenerationPair peerPair) throws IOException {
        if (isIntact()) markAsOutdatedIfFound(detector.findLaterGeneration(peerName, peerPair));
        generations.recordPeerPair(peerName, peerPair, /* canAdvance= */ state.isAdmitted() || isIntact());
        comparedPeers.add(peerName);
    }

    /** Makes an intact replica suspect unless {@code finding} is null, and then throws if its Raft node has started. */
    private void markAsOutdatedIfFound(@Nullable String finding) throws IOException {
        if (finding == null) return;
        detector.discardProgressAtStartup();
        getVotes().markAsSuspect();
        if (state == INTACT) {
            changeState(STOPPED);
            throw new IOException(finding + "; restart this node to recover it from its peers");
        }
        LOG.warn("Group {}: {}", group, finding);
        changeState(FIRST_SURVEY);
    }

    private void savePeerReports() throws IOException {
        VoteState votes = getVotes();
        votes.raiseRecoveryTerm(
                streamIntactMembers().mapToLong(GroupStatus::getRecoveryTerm).reduce(0, Math::max));
        for (GroupStatus status : peers.getStatuses().values()) {
            // The lost disk can have had entries that were never committed, which the recovered log will not reach.
            if (!detector.hasProgressAtStartup()) votes.raiseLostProgress(status.getWitnessedProgress());
            if (status.getKnowsOfEntries() && !storage.createStatus().getKnowsOfEntries())
                votes.recordThatEntriesExist();
        }
    }

    private boolean isComparisonComplete() {
        return tickCount >= WITNESS_TIMEOUT_TICKS
                || (poller.haveReachablePeersAnswered() && haveAnsweringMembersSavedGeneration(getMembers()));
    }

    /** Returns null while too few peers have answered. */
    private @Nullable Survey takeSurvey() {
        Map<String, GroupStatus> statusByNode = new TreeMap<>(peers.getStatuses());
        statusByNode.put(nodeName, createOwnStatus().build());
        Survey survey = Survey.evaluateStatuses(nodeName, statusByNode);
        return survey == null || mayMissLongerLog(survey) ? null : survey;
    }

    /** Without intact members, a survey can rest on an outdated configuration that lacks the peer with the longest log. */
    private boolean mayMissLongerLog(Survey survey) {
        // Members that this replica does not know need time to connect to it.
        return survey.isMajorityLost()
                && ((isOnlyMember(survey.members()) && tickCount < WITNESS_TIMEOUT_TICKS)
                        || peers.hasSilentPeerBeyond(survey.voteFloor()));
    }

    private boolean needsOperator(Survey survey) {
        return survey.isMajorityLost() && !isLossAccepted;
    }

    private void evaluateSurvey(@Nullable Survey survey) throws IOException {
        if (survey == null) {
            if (state == AWAITING_OPERATOR) changeState(FIRST_SURVEY);
            if (state == FENCING) changeState(SECOND_SURVEY);
        } else if (needsOperator(survey)) {
            hasStateOfLostEntries |= Positions.endsBefore(
                    survey.voteFloor(), storage.createStatus().getStateEntry());
            lastSurvey = survey;
            if (state != AWAITING_OPERATOR) changeState(AWAITING_OPERATOR);
        } else if (state == FIRST_SURVEY || state == AWAITING_OPERATOR) {
            // The answers are not simultaneous: an entry could move from a replica that answered late, and then
            // crashed, to one that had answered early. The second round sees it there.
            changeState(SECOND_SURVEY);
            poller.startNewRound();
        } else {
            if (state == SECOND_SURVEY) {
                changeState(FENCING);
                generations.supersedeEarlierDisks(wallClockMillis.getAsLong());
            }
            if (areEarlierDisksFenced(survey)) admitSuspectReplica(survey);
        }
    }

    /** Returns whether the surveyed members will expose an earlier disk of this replica, should it return. */
    private boolean areEarlierDisksFenced(Survey survey) {
        boolean hasRecovery = survey.isMajorityLost()
                || peers.getStatuses().values().stream().anyMatch(status -> status.getRecoveryTerm() > 0);
        // One member's stalled disk must not block the replacement of a minority.
        boolean hasTimedOut = !hasRecovery && tickCount - stateStartTickCount >= WITNESS_TIMEOUT_TICKS;
        return generations.isMinGenerationSaved()
                && (hasTimedOut || haveAnsweringMembersSavedGeneration(survey.members()));
    }

    private boolean haveAnsweringMembersSavedGeneration(List<String> members) {
        return members.stream()
                .filter(peers.getStatuses()::containsKey)
                .noneMatch(generations::isAcknowledgmentPending);
    }

    private void admitSuspectReplica(Survey survey) throws IOException {
        verify(!needsOperator(survey), "group %s has no intact majority, and no accepted loss: %s", group, survey);
        discardUnusableFiles(survey);
        VoteState votes = getVotes();
        if (survey.isMajorityLost()) {
            votes.abstainThroughTerm(Math.max(survey.maxTerm(), deriveTermFromClock()));
            votes.recordRecovery();
        } else {
            votes.abstainThroughTerm(survey.maxTerm());
        }
        voteFloor = survey.voteFloor();
        lastSurvey = survey;
        changeState(CATCHING_UP);
        becomeIntactAtVoteFloor();
        // Only now, because the only member of a group elects itself as soon as it starts.
        onAdmitted.run();
    }

    private void discardUnusableFiles(Survey survey) throws IOException {
        GroupStatus own = storage.createStatus().build();
        // A Raft message can have raised the vote's term, and a damaged log names no members.
        long dataTerm =
                Math.max(own.getLastEntry().getTerm(), own.getStateEntry().getTerm());
        // A replica that took part in the recovery can have restarted before it got an entry of a later term.
        if (storage.findVotes() != null)
            dataTerm = Math.max(dataTerm, getVotes().getSurveyedTerm());
        boolean isDiskObsolete =
                own.getLastEntry().getIndex() + own.getStateEntry().getIndex() > 0
                        && detector.predatesRecovery(dataTerm, survey.members());
        if (isDiskObsolete) {
            LOG.warn(
                    "Group {}: this directory predates a recovery of the group. Its data is discarded and copied again",
                    group);
            storage.discardState();
        }
        boolean isStateBeyondLogs = !isDiskObsolete && discardStateBeyondLogs(own.getStateEntry(), survey);
        // The Raft library elects the only member of a log's last configuration at its start, without a condition.
        boolean wouldElectItself = isOnlyMember(own.getMembersList())
                && own.getLastEntry().getIndex() > 0
                && Positions.isBefore(own.getLastEntry(), survey.voteFloor());
        if (storage.findVotes() == null
                || isDiskObsolete
                || wouldElectItself
                || (isStateBeyondLogs && own.getSnapshotIndex() > 0)) {
            storage.discardFiles();
            savePeerReports();
        }
    }

    /** Returns whether the state has entries that the group has lost, and has therefore been discarded. */
    private boolean discardStateBeyondLogs(Position stateEntry, Survey survey) throws IOException {
        if (!hasStateOfLostEntries && !Positions.endsBefore(survey.voteFloor(), stateEntry)) return false;
        String finding =
                "the state has applied entry " + Positions.format(stateEntry) + ", which is in no replica's log";
        if (!hasStateOfLostEntries && !isLossAccepted) throw new CommittedEntryLostException(finding);
        LOG.warn("Group {}: {}. The state is discarded and rebuilt", group, finding);
        storage.discardState();
        return true;
    }

    /** The old floor can be an uncommitted entry that its leader has lost, or that only a removed leader has. */
    private void lowerVoteFloor(Survey survey) {
        Position newFloor = survey.memberFloor();
        if (!newFloor.equals(survey.voteFloor()) && !removedLeaderEntry.equals(survey.voteFloor())) {
            // That leader can have committed its entries after the members answered, and before it stepped down.
            removedLeaderEntry = survey.voteFloor();
            poller.startNewRound();
        } else if (Positions.isBefore(newFloor, voteFloor)) {
            voteFloor = newFloor;
        }
    }

    private void becomeIntactAtVoteFloor() throws IOException {
        if (Positions.isBefore(storage.createStatus().getLastEntry(), voteFloor)) return;
        getVotes().markAsIntact();
        isLossAccepted = false;
        changeState(INTACT);
        LOG.info("Group {}: this replica has the log up to {}, and may vote again", group, Positions.format(voteFloor));
    }

    /** Requires that the files are not damaged. */
    private VoteState getVotes() {
        return requireNonNull(storage.findVotes());
    }

    private Stream<GroupStatus> streamIntactMembers() {
        return peers.streamIntactMembers(storage.createStatus().getMembersList());
    }

    private boolean isOnlyMember(List<String> members) {
        return members.equals(List.of(nodeName));
    }

    /**
     * Exceeds the terms that only lost disks have seen, since a group holds fewer than one election per second. A term and an
     * index then still identify one entry.
     */
    private long deriveTermFromClock() {
        long epochMillis = LeaseRecord.deriveEpochFromClock(wallClockMillis.getAsLong());
        return Math.min(TimeUnit.MILLISECONDS.toSeconds(epochMillis), MAX_CLOCK_TERM);
    }
}
