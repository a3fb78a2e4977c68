package io.fenceq.store.raft.consensus.host;

import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.ReplicatedLog;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.log.Tuning;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** One process's worth of replicas, run inside the test's process. */
final class TestReplica {
    /** Runs before each fsync of a file's data. */
    volatile IoAction beforeSync = () -> {};

    final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    final List<ListStateMachine> states = new ArrayList<>();
    final ConsensusHost<Integer> host;
    private final EventLoop eventLoop = EventLoops.createEventLoop("replica");
    private final TransportServer server;
    private final Semaphore resumeSignal = new Semaphore(0);

    TestReplica(ConsensusOptions options, Path stateDirectory, IoAction initialBeforeSync, boolean compressesAlways)
            throws IOException {
        beforeSync = initialBeforeSync;
        Disk disk = new Disk() {
            @Override
            public void syncFile(FileChannel file) throws IOException {
                beforeSync.run();
                super.syncFile(file);
            }
        };
        for (int group = 0; group < options.groupCount(); group++) {
            states.add(new ListStateMachine(stateDirectory.resolve("group-" + group)));
        }
        try {
            host = new ConsensusHost<>(
                    options,
                    states,
                    Collections.nCopies(options.groupCount(), eventLoop),
                    fatalError::complete,
                    new Tuning(
                            disk,
                            TestCluster.SEGMENT_BYTES,
                            TestCluster.SNAPSHOT_INTERVAL_BYTES,
                            /* recentEntryBytes= */ 8 << 20,
                            compressesAlways));
        } catch (IOException e) {
            EventLoops.stopEventLoop(eventLoop);
            throw e;
        }
        String name = options.nodeName();
        server = TransportServer.bind(
                eventLoop,
                TransportSecurity.PLAINTEXT,
                options.peers().get(name),
                host::getClusterId,
                name,
                host::acceptConnection);
    }

    ReplicatedLog<Integer> getLog() {
        return host.getLog(0);
    }

    ListStateMachine getState() {
        return states.get(0);
    }

    /** Stops all network activity and keeps the connections open, like a paused process. */
    void pause() {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        eventLoop.execute(() -> {
            paused.complete(null);
            resumeSignal.acquireUninterruptibly();
        });
        paused.join();
    }

    void resume() {
        resumeSignal.release();
    }

    void stop(boolean isGraceful) {
        resume();
        if (isGraceful) {
            host.close();
        } else {
            host.closeWithoutTransfer();
        }
        server.close();
        EventLoops.stopEventLoop(eventLoop);
    }
}
