package io.fenceq.store.raft.consensus.recovery;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationPair;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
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
 * or damaged, or if its own records or a peer saw it further ahead than its disk is now. A suspect replica stays silent until it has a
 * {@link Survey}. It then accepts entries, but does not campaign or serve, and votes for no log that ends before the
 * survey's floor, until its own log reaches that floor. If a majority has lost its data, it waits for an operator
 * instead. See journal/raft-recovery.md.
 *
 * <p>A deterministic state machine. Methods run on one thread unless they say otherwise.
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
    private final boolean isSingleReplica;
    private final RecoveryStorage storage;
    private final Generations generations;
    private final StatusPoller poller;
    private final LongSupplier wallClockMillis;
    private final Runnable onAdmitted;
    private final long startTerm;

    /** The durable progress at the start, as long as no peer has shown it to be stale. */
    private @Nullable Position unchallengedProgress;

    private Position voteFloor = Positions.ZERO;
    /** The last entry of a removed leader that had stepped down before the current round of statuses began. */
    private Position removedLeaderEntry = Positions.ZERO;

    private Position lastSentEntry = Positions.ZERO;
    /** From each peer's last answer, also if it has stopped answering. */
    private final Map<String, Position> lastEntryByPeer = new ConcurrentHashMap<>();
    /** The last entry that an intact member currently reports as committed. */
    private volatile Position peerCommittedEntry = Positions.ZERO;

    private volatile List<String> surveyedMembers = List.of();
    /** Set when a loss is reported, because the other replicas can extend the log before this one is admitted. */
    private boolean hasStateOfLostEntries;

    /** What remains, while this replica waits for an operator to accept the loss of a majority. */
    private volatile @Nullable String majorityLoss;

    private volatile boolean isLossAccepted;
    private boolean isSecondRound;
    private boolean isAdmitted;
    private long tickCount;
    /** The last tick without a complete survey. */
    private long surveyTickCount;

    /** The peers whose record of this replica has been compared with its disk. */
    private final Set<String> comparedPeers = ConcurrentHashMap.newKeySet();

    /** Calls {@code onAdmitted} once, when the Raft node may start. */
    public Recovery(
            int group,
            String nodeName,
            boolean isSingleReplica,
            RecoveryStorage storage,
            Generations generations,
            StatusPoller poller,
            LongSupplier wallClockMillis,
            Runnable onAdmitted) {
        this.group = group;
        this.nodeName = nodeName;
        this.isSingleReplica = isSingleReplica;
        this.storage = storage;
        this.generations = generations;
        this.poller = poller;
        this.wallClockMillis = wallClockMillis;
        this.onAdmitted = onAdmitted;
        startTerm = getOwnTerm();
        unchallengedProgress = isIntact() ? storage.createStatus().getDurableProgress() : null;
    }

    /** May be called on any thread. */
    public boolean isIntact() {
        VoteState votes = storage.findVotes();
        return votes != null && votes.isIntact();
    }

    public boolean areAllMembersIntact() {
        return isIntact() && streamIntactMembers().count() == getMembers().size() - 1;
    }

    /** Returns what remains if a majority is lost, and otherwise does nothing. May be called on any thread. */
    @Nullable
    public String recoverMajority(boolean acceptsLoss) {
        String finding = majorityLoss;
        if (finding != null && acceptsLoss) {
            LOG.warn("An operator has accepted the loss: {}", finding);
            isLossAccepted = true;
        }
        return finding;
    }

    /**
     * Records that an operator has accepted an undetected rollback of the group, so that a disk from before the rollback
     * neither exposes this intact replica nor keeps its log. Returns the term to which the Raft node must advance.
     *
     * @throws IllegalStateException while a member may yet show this disk to be older than its own
     */
    public long acceptRollback() throws IOException {
        for (String name : getMembers()) {
            checkState(
                    name.equals(nodeName) || comparedPeers.contains(name),
                    "group %s of %s has no status from %s",
                    group,
                    nodeName,
                    name);
        }
        generations.raiseMinGeneration(wallClockMillis.getAsLong());
        VoteState votes = requireNonNull(storage.findVotes());
        long recoveryTerm = Math.max(votes.getTerm(), deriveTermFromClock());
        votes.raiseRecoveryTerm(recoveryTerm);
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

    /** Returns the members by an admitted replica's log or, while that may be outdated, by its survey. May be called on any thread. */
    public List<String> getMembers() {
        return isIntact() ? storage.createStatus().getMembersList() : surveyedMembers;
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
        if (isAdmitted || tickCount % WAIT_LOG_INTERVAL_TICKS != WITNESS_TIMEOUT_TICKS + 1) {
            return;
        }
        if (majorityLoss != null) {
            LOG.error(
                    "Confirmed writes may be lost: {}. Bring a lost disk back, or run `fenceq store recover`",
                    majorityLoss);
        } else {
            LOG.warn(
                    hasCluster
                            ? "Group {}: this replica may lack confirmed writes, and waits for the other replicas;"
                                    + " answers so far: {}"
                            : "Group {}: this node is empty, and waits for an initialized peer, or for the"
                                    + " initialization of a new cluster; answers so far: {}",
                    group,
                    poller.getStatuses().keySet());
        }
    }

    /** Call it after each tick and each status, once the node belongs to a cluster. An exception must stop the replica. */
    public void evaluateStatuses() throws IOException {
        // A process that took part in a recovery had answers from its peers before it, and may learn the new term late.
        // A peer that has saved a generation of this replica tells a lost disk from a surviving one without the term.
        boolean isFirstAnswerOfPeer = poller.getStatuses().entrySet().stream()
                .anyMatch(peer -> !lastEntryByPeer.containsKey(peer.getKey())
                        && peer.getValue().getGenerations().getWitnessed() == 0);
        // A Raft message can raise the term before the first status arrives.
        long ownTerm = lastEntryByPeer.isEmpty() ? startTerm : getOwnTerm();
        recordPeerEntries();
        VoteState votes = storage.findVotes();
        if (votes != null) {
            checkWitnesses(votes);
            if ((!isAdmitted || isFirstAnswerOfPeer) && votes.isIntact() && predatesRecovery(ownTerm, getMembers())) {
                markAsOutdated("this directory predates a recovery of group " + group);
            }
            votes.proposeMinEpoch(LeaseRecord.deriveEpochFromClock(wallClockMillis.getAsLong()));
            adoptPeerState(votes);
        }
        for (Map.Entry<String, GroupStatus> peer : poller.getStatuses().entrySet()) {
            GroupStatus status = peer.getValue();
            compareGenerations(peer.getKey(), status.hasGenerations() ? status.getGenerations() : null);
        }
        if (!isIntact()) {
            recoverFromPeers();
        } else if (!isAdmitted
                && (tickCount >= WITNESS_TIMEOUT_TICKS
                        || (poller.haveReachablePeersAnswered()
                                && haveAnsweringMembersSavedGeneration(getMembers())))) {
            admitReplica();
        }
    }

    /** Covers a peer to which this replica cannot connect. The conditions of {@link #evaluateStatuses} apply. */
    public void evaluateRequest(String peerName, StatusRequest request) throws IOException {
        compareGenerations(peerName, request.hasGenerations() ? request.getGenerations() : null);
    }

    /** {@code peerPair} is null for releases up to 0.4.0. */
    private void compareGenerations(String peerName, @Nullable GenerationPair peerPair) throws IOException {
        if (peerPair != null) {
            if (isIntact() && generations.isDiskOutdated(peerName, peerPair)) {
                markAsOutdated("the disk was rolled back, or predates a recovery or a replacement: it has generation "
                        + generations.getSavedPair(peerName).getOwn() + ", but " + peerName + " saw "
                        + peerPair.getWitnessed());
            }
            generations.recordPeerPair(peerName, peerPair, /* canAdvance= */ isAdmitted || isIntact());
        }
        comparedPeers.add(peerName);
    }

    private boolean haveAnsweringMembersSavedGeneration(List<String> members) {
        return members.stream()
                .filter(poller.getResponses()::containsKey)
                .noneMatch(generations::isAcknowledgmentPending);
    }

    /** Makes an intact replica suspect, and throws if its Raft node has started. */
    private void markAsOutdated(String finding) throws IOException {
        unchallengedProgress = null;
        requireNonNull(storage.findVotes()).markAsSuspect();
        if (isAdmitted) throw new IOException(finding + "; restart this node to recover it from its peers");
        LOG.warn("Group {}: {}", group, finding);
    }

    private void recordPeerEntries() {
        Map<String, GroupStatus> statusByPeer = poller.getStatuses();
        statusByPeer.forEach((name, status) -> lastEntryByPeer.put(name, status.getLastEntry()));
        peerCommittedEntry =
                streamIntactMembers().map(GroupStatus::getCommittedEntry).reduce(Positions.ZERO, Positions::max);
    }

    /** Returns the statuses of the intact peers that share a configuration with this replica. */
    private Stream<GroupStatus> streamIntactMembers() {
        return streamIntactMembers(storage.createStatus().getMembersList());
    }

    private Stream<GroupStatus> streamIntactMembers(List<String> members) {
        return members.stream()
                .map(name -> poller.getStatuses().getOrDefault(name, GroupStatus.getDefaultInstance()))
                .filter(status -> status.getCondition() == Condition.INTACT
                        && status.getMembersList().contains(nodeName));
    }

    private long getOwnTerm() {
        GroupStatus.Builder own = storage.createStatus();
        return Longs.max(
                own.getDurableProgress().getTerm(),
                own.getLastEntry().getTerm(),
                own.getStateEntry().getTerm());
    }

    /** Returns whether the group has continued after a loss without this disk, whose entries it may have replaced. */
    private boolean predatesRecovery(long ownTerm, List<String> members) {
        return streamIntactMembers(members)
                .anyMatch(status -> ownTerm < status.getRecoveryTerm()
                        && status.getRecoveryTerm() < status.getLastEntry().getTerm());
    }

    private void adoptPeerState(VoteState votes) throws IOException {
        votes.raiseRecoveryTerm(
                streamIntactMembers().mapToLong(GroupStatus::getRecoveryTerm).reduce(0, Math::max));
        for (GroupStatus status : poller.getStatuses().values()) {
            // Every replica can become the leader, also one that missed the survey in which all were copies.
            votes.raiseMinEpoch(status.getMinEpoch());
            if (status.getKnowsOfEntries() && !storage.createStatus().getKnowsOfEntries())
                votes.recordThatEntriesExist();
        }
    }

    private void checkWitnesses(VoteState votes) throws IOException {
        for (Map.Entry<String, GroupStatus> peer : poller.getStatuses().entrySet()) {
            Position witnessed = peer.getValue().getWitnessedProgress();
            if (!isAdmitted
                    && votes.isCopy()
                    && Positions.isBefore(storage.createStatus().getDurableProgress(), witnessed)) {
                votes.setIntact(false);
            }
            if (unchallengedProgress == null) {
                // The lost disk can have had entries that were never committed, which the recovered log will not reach.
                votes.raiseLostProgress(witnessed);
            } else if (Positions.isBefore(Positions.max(unchallengedProgress, votes.getLostProgress()), witnessed)) {
                markAsOutdated("the disk was rolled back to " + Positions.format(unchallengedProgress) + ", but "
                        + peer.getKey() + " saw it at " + Positions.format(witnessed));
            }
        }
    }

    private void recoverFromPeers() throws IOException {
        Survey survey = takeSurvey();
        if (survey != null && !isSecondRound) {
            // The answers are not simultaneous: an entry could move from a replica that answered late, and then
            // crashed, to one that had answered early. The second round sees it there.
            isSecondRound = true;
            poller.startNewRound();
            return;
        }
        if (survey == null) surveyTickCount = tickCount;
        boolean isAdmissionDue = survey != null && !isAdmitted;
        if (survey != null && !isAdmitted) {
            generations.supersedeEarlierDisks(wallClockMillis.getAsLong());
            if (!areEarlierDisksFenced(survey)) return;
            adoptSurvey(survey);
        } else if (survey != null) {
            lowerVoteFloor(survey);
        }
        if (survey != null) requireNonNull(storage.findVotes()).raiseMinEpoch(survey.minEpoch());
        if ((isAdmitted || isAdmissionDue)
                && !Positions.isBefore(storage.createStatus().getLastEntry(), voteFloor)) {
            VoteState votes = requireNonNull(storage.findVotes());
            if (survey != null && survey.isEveryReplicaACopy()) {
                votes.resumeAsCopy();
            } else {
                votes.setIntact(true);
            }
            isLossAccepted = false;
            LOG.info(
                    "Group {}: this replica has the log up to {}, and may vote again",
                    group,
                    Positions.format(voteFloor));
        }
        // Only now, because the only member of a group elects itself as soon as it starts.
        if (isAdmissionDue) admitReplica();
    }

    /** Returns whether the surveyed members will expose an earlier disk of this replica, should it return. */
    private boolean areEarlierDisksFenced(Survey survey) {
        boolean hasRecovery = survey.mayHaveLostWrites()
                || poller.getStatuses().values().stream().anyMatch(status -> status.getRecoveryTerm() > 0);
        // One member's stalled disk must not block the replacement of a minority.
        boolean hasTimedOut = !hasRecovery && tickCount - surveyTickCount >= WITNESS_TIMEOUT_TICKS;
        return generations.isMinGenerationSaved()
                && (hasTimedOut || haveAnsweringMembersSavedGeneration(survey.members()));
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

    /** Returns null while too few peers have answered, or an operator must accept the loss of a majority. */
    private @Nullable Survey takeSurvey() {
        Map<String, GroupStatus> statusByNode = new TreeMap<>(poller.getStatuses());
        statusByNode.put(nodeName, createOwnStatus().build());
        Survey survey = Survey.evaluateStatuses(nodeName, statusByNode);
        if (survey != null && mayMissLongerLog(survey)) survey = null;
        if (survey != null && mayPredateAddedMembers(survey)) survey = survey.toMajorityLoss();
        if (survey == null || !survey.isMajorityLost() || isLossAccepted) {
            majorityLoss = null;
            return survey;
        }
        if (!isAdmitted) {
            hasStateOfLostEntries |= Positions.endsBefore(
                    survey.voteFloor(), storage.createStatus().getStateEntry());
            majorityLoss = "a majority of group " + group
                    + " has lost its data or runs on copies of unknown age, and the longest log ends at "
                    + Positions.format(survey.voteFloor());
        }
        return null;
    }

    /** Without intact members, a survey can rest on an outdated configuration that lacks the peer with the longest log. */
    private boolean mayMissLongerLog(Survey survey) {
        if (!survey.mayHaveLostWrites()) return false;
        // Members that this replica does not know need time to connect to it.
        if (isOnlyMember(survey.members()) && tickCount < WITNESS_TIMEOUT_TICKS) return true;
        return lastEntryByPeer.entrySet().stream()
                .anyMatch(peer -> !poller.getStatuses().containsKey(peer.getKey())
                        && Positions.isBefore(survey.voteFloor(), peer.getValue()));
    }

    /**
     * Copies can predate the growth of the group. A peer that has not answered can be an added member, and one or two
     * members can have become a minority.
     */
    private boolean mayPredateAddedMembers(Survey survey) {
        boolean mayBeMinority = survey.members().size() < 3 && !(isSingleReplica && isOnlyMember(survey.members()));
        return survey.isEveryReplicaACopy() && (mayBeMinority || !poller.haveAllPeersAnswered());
    }

    private boolean isOnlyMember(List<String> members) {
        return members.equals(List.of(nodeName));
    }

    /** Returns whether the state has entries that the group has lost, and has therefore been discarded. */
    private boolean discardStateBeyondLogs(Position stateEntry, Survey survey) throws IOException {
        if (!hasStateOfLostEntries && !Positions.endsBefore(survey.voteFloor(), stateEntry)) return false;
        String finding =
                "the state has applied entry " + Positions.format(stateEntry) + ", which is in no replica's log";
        if (!hasStateOfLostEntries && !isLossAccepted && !survey.isEveryReplicaACopy()) {
            throw new CommittedEntryLostException(finding);
        }
        LOG.warn("Group {}: {}. The state is discarded and rebuilt", group, finding);
        storage.discardState();
        return true;
    }

    private void adoptSurvey(Survey survey) throws IOException {
        GroupStatus own = storage.createStatus().build();
        // A Raft message can have raised the vote's term, and a damaged log names no members.
        long dataTerm =
                Math.max(own.getLastEntry().getTerm(), own.getStateEntry().getTerm());
        // A surveyed copy has taken part in the recovery of its vote's term, and counts towards the majority.
        if (own.getIsSurveyedCopy()) dataTerm = getOwnTerm();
        boolean isDiskObsolete =
                own.getLastEntry().getIndex() + own.getStateEntry().getIndex() > 0
                        && predatesRecovery(dataTerm, survey.members());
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
        VoteState votes = storage.findVotes();
        if (votes == null || isDiskObsolete || wouldElectItself || (isStateBeyondLogs && own.getSnapshotIndex() > 0)) {
            votes = storage.discardFiles();
            adoptPeerState(votes);
        }
        if (survey.isEveryReplicaACopy()) {
            LOG.warn(
                    "Group {}: every replica's directory is a copy, as after a move to new volumes. The group continues from {}, with raised epochs"
                            + " and attempts, because the copies may be outdated",
                    group,
                    Positions.format(survey.voteFloor()));
        }
        if (survey.mayHaveLostWrites()) {
            votes.abstainThroughTerm(Math.max(survey.maxTerm(), deriveTermFromClock()));
            votes.raiseRecoveryTerm(votes.getTerm());
        } else {
            votes.abstainThroughTerm(survey.maxTerm());
        }
        if (survey.isEveryReplicaACopy()) votes.markAsSurveyedCopy();
        voteFloor = survey.voteFloor();
        surveyedMembers = survey.members();
    }

    /**
     * Exceeds the terms that only lost disks have seen, since a group holds fewer than one election per second. A term and an
     * index then still identify one entry.
     */
    private long deriveTermFromClock() {
        long epochMillis = LeaseRecord.deriveEpochFromClock(wallClockMillis.getAsLong());
        return Math.min(TimeUnit.MILLISECONDS.toSeconds(epochMillis), MAX_CLOCK_TERM);
    }

    private void admitReplica() {
        isAdmitted = true;
        onAdmitted.run();
    }
}
