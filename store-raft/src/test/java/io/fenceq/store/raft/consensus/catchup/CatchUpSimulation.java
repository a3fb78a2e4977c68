package io.fenceq.store.raft.consensus.catchup;

import static io.fenceq.store.raft.consensus.catchup.CatchUpSimulation.LIMITS;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.ReadCheckpointResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.common.ErrorResponses;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.common.VirtualClock;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.log.TestFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link CatchUp} on a virtual clock, around a model of Raft's replication. Replicas a and b have the state and every
 * entry. Replica c is empty, and receives through a link of {@link #LINK_BYTES_PER_SECOND}.
 */
final class CatchUpSimulation {
    static final int LINK_BYTES_PER_SECOND = 10_000;
    static final CatchUpLimits LIMITS = new CatchUpLimits(15_000, 60_000, 1_000);

    private static final int MAX_ENTRIES_PER_REQUEST = 40;
    private static final Disk UNSYNCED_DISK = new Disk() {
        @Override
        public void syncFile(FileChannel file) {}

        @Override
        public void syncDirectory(Path directory) {}
    };

    final VirtualClock clock = new VirtualClock();
    final Random random;
    final List<Replica> replicas = new ArrayList<>();
    final Replica follower;
    long copiedBytes;
    long maxLogBytes;
    int restoreCount;

    private Replica leader;
    private long linkFreeMillis;
    private long connectionNumber;
    private long replicationNumber;

    CatchUpSimulation(Path directory, long seed, int stateBytes, int logBytesPerSecond, int compactedBytesPerSecond)
            throws IOException {
        random = new Random(seed);
        for (String name : List.of("a", "b", "c")) replicas.add(new Replica(name, directory.resolve(name)));
        leader = replicas.get(0);
        follower = replicas.get(2);
        for (Replica replica : replicas.subList(0, 2)) {
            for (int bytes = 0; bytes < stateBytes; bytes += SimulatedTables.TABLE_BYTES) replica.tables.addTable();
            replica.startProcess();
            clock.repeatAction(100, () -> {
                replica.log.lastIndex += logBytesPerSecond / 10 / SimulatedLog.ENTRY_BYTES;
                maxLogBytes = Math.max(maxLogBytes, replica.log.countBytesAfter(0));
            });
        }
        assertTrue(clock.runUntil(
                () -> leader.log.getFirstIndex() > 1 && replicas.get(1).log.getFirstIndex() > 1, 600_000));
        clock.runFor(random.nextInt(20_000));
        if (compactedBytesPerSecond > 0) {
            for (Replica replica : replicas.subList(0, 2)) {
                clock.repeatAction(
                        1_000L * SimulatedTables.TABLE_BYTES / compactedBytesPerSecond, replica.tables::replaceTable);
            }
        }
        follower.startProcess();
        electLeader(leader);
    }

    long getLagBytes() {
        return (leader.log.lastIndex - follower.log.lastIndex) * SimulatedLog.ENTRY_BYTES;
    }

    boolean isCaughtUp() {
        return follower.protocol != null && follower.protocol.getStatus().isCaughtUp();
    }

    void injectFault() throws IOException {
        switch (random.nextInt(4)) {
            case 0 -> connectionNumber++;
            case 1 -> electLeader(replicas.get(random.nextInt(2)));
            case 2 -> stopLeader().scheduleStart();
            default -> {
                follower.stopProcess();
                follower.scheduleStart();
                damageUnsyncedFile();
            }
        }
    }

    /** Returns the stopped replica. */
    Replica stopLeader() {
        Replica stopped = leader;
        stopped.stopProcess();
        electLeader(replicas.get(1 - replicas.indexOf(stopped)));
        return stopped;
    }

    private void damageUnsyncedFile() throws IOException {
        try (Stream<Path> paths = Files.walk(follower.directory)) {
            Optional<Path> partial = paths.filter(path ->
                            path.toString().endsWith("partial") && path.toFile().length() > 0)
                    .min(Comparator.naturalOrder());
            if (partial.isPresent()) TestFiles.flipBit(partial.get(), 0);
        }
    }

    private void electLeader(Replica replica) {
        leader = replica;
        replicateAfter(leader.log.lastIndex, ++replicationNumber);
    }

    /** Like the library, repeats a failed request to install a snapshot without a probe. */
    private void replicateAfter(long previousIndex, long number) {
        if (number != replicationNumber) return;
        long snapshotIndex = leader.log.getSnapshotIndex();
        Message request = leader.log.canSendEntriesAfter(previousIndex)
                ? AppendEntriesRequest.newBuilder()
                        .setPrevLogIndex(previousIndex)
                        .setData(ByteString.copyFrom(
                                new byte
                                        [SimulatedLog.ENTRY_BYTES
                                                * (int) Math.min(
                                                        leader.log.lastIndex - previousIndex,
                                                        MAX_ENTRIES_PER_REQUEST)]))
                        .buildPartial()
                : InstallSnapshotRequest.newBuilder()
                        .setTerm(1)
                        .setMeta(leader.log.getSnapshot())
                        .buildPartial();
        exchangeMessages(leader, follower, request, response -> {
            if (response instanceof ErrorResponse) {
                clock.scheduleAction(50, () -> replicateAfter(previousIndex, number));
            } else {
                replicateAfter(response instanceof Position lastEntry ? lastEntry.getIndex() : snapshotIndex, number);
            }
        });
    }

    private void exchangeMessages(Replica sender, Replica receiver, Message request, Consumer<Message> callback) {
        long connection = connectionNumber;
        AtomicBoolean isAnswered = new AtomicBoolean();
        Consumer<Message> answer = response -> {
            if (!isAnswered.getAndSet(true)) callback.accept(response);
        };
        deliverMessage(
                request,
                connection,
                () -> receiver.handleRequest(
                        sender.name,
                        request,
                        response -> deliverMessage(response, connection, () -> answer.accept(response))));
        failWhenDisconnected(connection, isAnswered, answer);
    }

    private void failWhenDisconnected(long connection, AtomicBoolean isAnswered, Consumer<Message> answer) {
        clock.scheduleAction(50, () -> {
            if (connection != connectionNumber) answer.accept(ErrorResponses.createError("disconnected"));
            if (!isAnswered.get()) failWhenDisconnected(connection, isAnswered, answer);
        });
    }

    private void deliverMessage(Message message, long connection, IoAction delivery) {
        if (connection != connectionNumber) return;
        int chunkBytes = message instanceof ReadCheckpointResponse chunk
                ? chunk.getData().size()
                : 0;
        int dataBytes = message instanceof AppendEntriesRequest append
                ? append.getData().size()
                : chunkBytes;
        copiedBytes += chunkBytes;
        linkFreeMillis = Math.max(linkFreeMillis, clock.getMillis()) + 1_000L * dataBytes / LINK_BYTES_PER_SECOND;
        clock.scheduleAction(1 + random.nextInt(5) + (dataBytes == 0 ? 0 : linkFreeMillis - clock.getMillis()), () -> {
            if (connection == connectionNumber) delivery.run();
        });
    }

    final class Replica implements GroupIo {
        final String name;
        final Path directory;
        final SimulatedLog log = new SimulatedLog();
        final SimulatedTables tables;
        private final Map<String, GroupStatus> statusByPeer = new TreeMap<>();

        /** Null while the process is down. */
        private @Nullable CatchUp protocol;

        private int processNumber;

        Replica(String name, Path directory) throws IOException {
            this.name = name;
            this.directory = directory;
            tables = new SimulatedTables(directory.resolve("state"), random, log::getSnapshotIndex);
            clock.scheduleAction(random.nextInt(100), () -> clock.repeatAction(Ticks.TICK_MILLIS, this::onTick));
        }

        /** As in production, the peers' statuses arrive before the protocol starts. */
        private void startProcess() throws IOException {
            CatchUpContext context = new CatchUpContext(0, name, directory, UNSYNCED_DISK, LIMITS, log, this);
            statusByPeer.clear();
            for (Replica peer : replicas) {
                if (peer.protocol != null) statusByPeer.put(peer.name, peer.createStatus());
            }
            protocol = new CatchUp(context, tables, this::takeSnapshot, this::installSnapshot, random.nextLong());
        }

        void stopProcess() {
            protocol = null;
            processNumber++;
            connectionNumber++;
        }

        void scheduleStart() {
            runInProcess(random.nextInt(1_500), this::startProcess);
        }

        private void runInProcess(long delayMillis, IoAction action) {
            int process = processNumber;
            clock.scheduleAction(delayMillis, () -> {
                if (process == processNumber) action.run();
            });
        }

        private void onTick() {
            if (protocol == null) return;
            for (Replica peer : replicas) {
                if (peer.name.equals(name)) continue;
                sendRequest(
                        peer.name,
                        StatusRequest.getDefaultInstance(),
                        response -> statusByPeer.compute(
                                peer.name, (key, previous) -> response instanceof GroupStatus status ? status : null));
            }
            protocol.onTick(createStatus(), statusByPeer);
        }

        private GroupStatus createStatus() {
            GroupStatus.Builder status = GroupStatus.newBuilder()
                    .setCondition(Condition.INTACT)
                    .addAllMembers(List.of("a", "b", "c"))
                    .setIsLeader(name.equals(leader.name))
                    .setLastEntry(log.getLastEntry())
                    .setAppliedIndex(log.lastIndex)
                    .setSnapshotIndex(log.getSnapshotIndex());
            protocol.addToStatus(status);
            return status.build();
        }

        private void handleRequest(String senderName, Message request, Consumer<Message> responder) {
            if (protocol == null) {
                responder.accept(ErrorResponses.createError("not running"));
            } else if (request instanceof StatusRequest) {
                responder.accept(createStatus());
            } else if (request instanceof AppendEntriesRequest append) {
                if (append.getPrevLogIndex() <= log.lastIndex) {
                    log.lastIndex = Math.max(
                            log.lastIndex,
                            append.getPrevLogIndex() + append.getData().size() / SimulatedLog.ENTRY_BYTES);
                }
                responder.accept(log.getLastEntry());
            } else {
                assertTrue(protocol.handleRequest(senderName, request, responder));
            }
        }

        private void takeSnapshot(Runnable onDone) {
            long index = log.lastIndex;
            runInProcess(300 + random.nextInt(700), () -> {
                if (index > log.getSnapshotIndex()) log.setSnapshot(index);
                onDone.run();
            });
        }

        private void installSnapshot(InstallSnapshotRequest request, Consumer<Message> callback) {
            long index = request.getMeta().getLastIncludedIndex();
            boolean isNew = index > log.getSnapshotIndex();
            runInProcess(isNew ? random.nextInt(2_000) : 1, () -> {
                if (isNew) {
                    Path checkpoint = new StagedFiles(directory, UNSYNCED_DISK).getCheckpointDirectory();
                    assertTrue(
                            SimulatedTables.readCheckpoint(checkpoint) >= index,
                            "the checkpoint includes its snapshot");
                    tables.restoreCheckpoint(checkpoint);
                    log.setSnapshot(index);
                    restoreCount++;
                }
                callback.accept(
                        InstallSnapshotResponse.newBuilder().setSuccess(true).buildPartial());
            });
        }

        @Override
        public void sendRequest(String peerName, Message request, Consumer<Message> callback) {
            int process = processNumber;
            exchangeMessages(this, replicas.get(peerName.charAt(0) - 'a'), request, response -> {
                if (process == processNumber) callback.accept(response);
            });
        }

        @Override
        public <T> void callOnDisk(String description, Callable<T> task, Consumer<T> callback) {
            runInProcess(random.nextInt(random.nextInt(50) == 0 ? 1_500 : 20), () -> {
                T result = assertDoesNotThrow(task::call, description);
                runInProcess(random.nextInt(5), () -> callback.accept(result));
            });
        }
    }
}
