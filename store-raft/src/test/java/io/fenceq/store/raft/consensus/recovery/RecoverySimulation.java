package io.fenceq.store.raft.consensus.recovery;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.ConsensusProto.ClusterIdentity;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationRecord;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusResponse;
import io.fenceq.store.raft.consensus.catchup.LagMonitor;
import io.fenceq.store.raft.consensus.common.ErrorResponses;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.common.VirtualClock;
import io.fenceq.store.raft.consensus.members.MemberChanges;
import io.fenceq.store.raft.consensus.recovery.ModelDisk.Entry;
import io.fenceq.store.raft.consensus.status.PeerLinks;
import io.fenceq.store.raft.consensus.status.PeerProgress;
import io.fenceq.store.raft.consensus.status.StatusPoller;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs recovery, witnesses and replica changes on a virtual clock, around {@link ModelRaft}. Checks after every event that
 * no term has two leaders and that no committed entry is lost or replaced.
 */
final class RecoverySimulation {
    final VirtualClock clock = new VirtualClock();
    final Random random;
    final List<String> names;
    final Map<String, ModelDisk> disksByName = new TreeMap<>();
    /** Each may stop its node once. */
    final Set<ModelDisk> outdatedDisks = new HashSet<>();

    final Map<String, Node> nodesByName = new TreeMap<>();

    /** Each element is a sender's name followed by a receiver's. */
    final Set<String> cutLinks = new HashSet<>();

    final List<Entry> committedEntries = new ArrayList<>(List.of(ModelDisk.INITIAL_CONFIGURATION));
    private final List<Long> commitTerms = new ArrayList<>(List.of(0L));
    final Map<Long, String> leaderByTerm = new HashMap<>();

    /** Whether the leader gets no commands. */
    boolean isIdle;

    RecoverySimulation(long seed, List<String> names) {
        // The first values of java.util.Random are nearly equal for consecutive seeds.
        this.random = new Random(new SplittableRandom(seed).nextLong());
        this.names = names;
        names.forEach(name -> disksByName.put(name, new ModelDisk(name)));
        disksByName.get("a").hasCluster = true;
        names.forEach(this::startNode);
    }

    long getWallClockMillis() {
        return 1_800_000_000_000L + clock.getMillis();
    }

    void startNode(String name) {
        nodesByName.computeIfAbsent(name, Node::new);
    }

    void crashNode(String name) {
        nodesByName.remove(name);
        disksByName.get(name).truncateAfter(disksByName.get(name).durableIndex);
    }

    Entry getLastCommittedEntry() {
        return committedEntries.get(committedEntries.size() - 1);
    }

    void recordLeader(String name, long term, List<Entry> log) {
        assertNull(leaderByTerm.put(term, name), "a leader before " + name + " in term " + term);
        for (int index = 0; index < committedEntries.size(); index++) {
            if (commitTerms.get(index) < term) {
                assertEquals(
                        committedEntries.get(index),
                        index < log.size() ? log.get(index) : null,
                        "leader " + name + " at index " + index);
            }
        }
    }

    void recordCommit(int index, Entry entry, long term) {
        if (index == committedEntries.size()) {
            committedEntries.add(entry);
            commitTerms.add(term);
        }
        assertEquals(committedEntries.get(index), entry, "committed entry");
    }

    interface RequestHandler {
        /** Returns what the response does at the sender. */
        IoAction handleRequest(Node receiver) throws IOException;
    }

    /** One process. */
    final class Node implements PeerLinks {
        final String name;
        final ModelDisk disk;
        final Recovery recovery;

        @Nullable
        ModelRaft raft;

        @Nullable
        MemberChanges memberChanges;

        private final long incarnation = random.nextLong();
        private final Generations generations;
        private final StatusPoller poller;
        private final LagMonitor lagMonitor = new LagMonitor();
        private final Map<String, PeerProgress> progressByPeer = new HashMap<>();

        Node(String name) {
            this.name = name;
            disk = disksByName.get(name);
            assertDoesNotThrow(disk::openFiles);
            names.forEach(peer -> progressByPeer.put(peer, new PeerProgress()));
            generations = new Generations(disk.generations, this::saveGenerations);
            poller = new StatusPoller(
                    this,
                    peer -> StatusRequest.newBuilder()
                            .setGenerations(generations.getSavedPair(peer))
                            .build(),
                    this::evaluateStatuses);
            recovery = new Recovery(
                    0, name, disk, generations, poller, RecoverySimulation.this::getWallClockMillis, () -> {
                        raft = new ModelRaft(RecoverySimulation.this, this);
                        memberChanges = new MemberChanges(0, name, raft, this, poller);
                    });
            runLater(random.nextInt(Ticks.TICK_MILLIS), this::onTick);
        }

        private void saveGenerations(GenerationRecord record, Runnable onSaved) {
            runLater(random.nextInt(100), () -> {
                disk.generations = record;
                onSaved.run();
            });
        }

        boolean isLeader() {
            return raft != null && raft.isLeader();
        }

        boolean isCaughtUp() {
            return lagMonitor.isCaughtUp();
        }

        void runLater(long delayMillis, IoAction action) {
            clock.scheduleAction(delayMillis, () -> {
                if (isRunning()) action.run();
            });
        }

        private boolean isRunning() {
            return equals(nodesByName.get(name));
        }

        private void evaluateStatuses() {
            disk.hasCluster |= poller.getResponses().values().stream().anyMatch(StatusResponse::hasCluster);
            runRecoveryStep(recovery::evaluateStatuses);
        }

        private void runRecoveryStep(IoAction evaluation) {
            try {
                if (disk.hasCluster) evaluation.run();
            } catch (IOException e) {
                if (!outdatedDisks.remove(disk)) fail("false alarm of " + name, e);
                crashNode(name);
                startNode(name);
            }
        }

        private void onTick() throws IOException {
            runLater(Ticks.TICK_MILLIS, this::onTick);
            poller.pollPeers();
            evaluateStatuses();
            recovery.onTick(disk.hasCluster);
            if (raft == null || !isRunning()) return;
            lagMonitor.onTick(createStatus().build(), poller.getStatuses().values());
            memberChanges.onTick(isLeader());
            raft.onTick();
        }

        private GroupStatus.Builder createStatus() {
            return recovery.createOwnStatus()
                    .setIsLeader(isLeader())
                    .setIsFollower(raft != null && !isLeader())
                    .setAppliedIndex(raft == null ? 0 : raft.getCommitIndex())
                    .setCommittedEntry(disk.getPosition(raft == null ? 0 : raft.getCommitIndex()))
                    .setIsCaughtUp(isCaughtUp());
        }

        /** A message can arrive after its sender has crashed, but only at the process to which it was sent. */
        void exchangeMessages(String peerName, RequestHandler handler, IoAction onFailure) {
            Node receiver = nodesByName.get(peerName);
            IoAction fail = () -> runLater(random.nextInt(500), onFailure);
            if (receiver == null) {
                runLater(1, onFailure);
            } else {
                sendMessage(receiver, () -> receiver.sendMessage(this, handler.handleRequest(receiver), fail), fail);
            }
        }

        private void sendMessage(Node receiver, IoAction onArrival, IoAction onLoss) {
            Position progress = disk.isDamaged
                    ? Positions.ZERO
                    : disk.votes.getDurableProgress(disk.getPosition(disk.durableIndex));
            clock.scheduleAction(1 + random.nextInt(random.nextInt(20) == 0 ? 400 : 20), () -> {
                if (receiver.isRunning() && !cutLinks.contains(name + receiver.name)) {
                    receiver.progressByPeer.get(name).recordProgress(incarnation, progress);
                    onArrival.run();
                } else {
                    onLoss.run();
                }
            });
        }

        @Override
        public void sendRequest(String peerName, Message request, Consumer<Message> callback) {
            exchangeMessages(
                    peerName,
                    receiver -> {
                        receiver.runRecoveryStep(
                                () -> receiver.recovery.evaluateRequest(name, (StatusRequest) request));
                        GroupStatus.Builder status = receiver.createStatus()
                                .setGenerations(receiver.generations.getSavedPair(name))
                                .setWitnessedProgress(
                                        receiver.progressByPeer.get(name).getEarlierProgress());
                        StatusResponse.Builder response =
                                StatusResponse.newBuilder().setGroup(status);
                        if (receiver.disk.hasCluster) response.setCluster(ClusterIdentity.getDefaultInstance());
                        return () -> callback.accept(response.build());
                    },
                    () -> callback.accept(ErrorResponses.createError("unreachable")));
        }

        @Override
        public Collection<String> getPeerNames() {
            return names.stream().filter(peer -> !peer.equals(name)).toList();
        }

        @Override
        public boolean isUnreachable(String peerName) {
            return !nodesByName.containsKey(peerName);
        }

        @Override
        public boolean isResponsive(String peerName) {
            return poller.getResponses().containsKey(peerName);
        }

        @Override
        public void recordStatus(String peerName, StatusResponse status) {}

        @Override
        public Map<String, String> getZones() {
            return Map.of();
        }
    }
}
