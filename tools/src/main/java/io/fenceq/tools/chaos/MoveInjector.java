package io.fenceq.tools.chaos;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.raft.client.ReplicaSetAdmin;
import io.fenceq.tools.run.TemporaryCluster;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.verification.chaos.FaultSchedule.Fault;
import io.fenceq.verification.load.LoadRun;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Removes the second replica set and adds it again, with processes of `store replica-sets`. The load does not count a move as a fault, so
 * a stall during one is a violation.
 */
final class MoveInjector implements AutoCloseable {
    /** A command needs about this long to start and to plan its moves. */
    private static final long START_MILLIS = 4_000;

    private static final Duration FINAL_TIMEOUT = Duration.ofMinutes(5);

    private final TemporaryCluster temporary;
    private final LoadRun run;
    private final List<Process> processes = new ArrayList<>();
    private boolean isRemoving = true;

    MoveInjector(TemporaryCluster temporary, LoadRun run) {
        this.temporary = temporary;
        this.run = run;
    }

    /** Continues or reverses the change. The command is then killed, or left to compete with the next one. */
    void injectFault(Fault fault) throws IOException, InterruptedException {
        var random = new SplittableRandom(fault.seed());
        Process process = startCommand();
        boolean hasExited = process.waitFor(START_MILLIS + 3 * fault.durationMillis(), TimeUnit.MILLISECONDS);
        if (hasExited ? process.exitValue() == 0 : random.nextInt(3) == 0) isRemoving = !isRemoving;
        if (!hasExited && random.nextInt(3) > 0) {
            run.recordEvent("kill the command");
            close();
        }
    }

    /** Requires that all faults have ended. Returns the number of shards that had moved before this call. */
    long finishChange() throws IOException, InterruptedException {
        if (processes.isEmpty()) return 0;
        close();
        long movedShardCount = countMovedShards();
        run.recordEvent(movedShardCount + " shards have moved at least once");
        Process process = startCommand();
        if (!process.waitFor(FINAL_TIMEOUT.toSeconds(), TimeUnit.SECONDS) || process.exitValue() != 0)
            throw new IOException("the last change of the replica sets failed; see " + getLogFile());
        return movedShardCount;
    }

    @Override
    public void close() {
        // For a process that has exited, onExit waits for whichever one has its ID now.
        processes.stream()
                .filter(Process::isAlive)
                .forEach(process -> process.destroyForcibly().onExit().join());
    }

    private long countMovedShards() throws IOException, InterruptedException {
        List<String> addresses = Splitter.on(',')
                .splitToList(temporary.getCluster().getBrokers().get(0).findOption("--store"));
        try (var admin = new ReplicaSetAdmin(TransportSecurity.PLAINTEXT, addresses)) {
            StoreLayout layout = admin.readLayout();
            return layout.locations().stream()
                    .filter(location -> location.slot() >= layout.getShardCount())
                    .count();
        }
    }

    private Process startCommand() throws IOException {
        ClusterNode broker = temporary.getCluster().getBrokers().get(0);
        String secondAddress =
                requireNonNull(temporary.listReplicaSets().get(1).get(0).address());
        String change = isRemoving ? "--remove=1" : "--add=" + secondAddress;
        List<String> command =
                new ArrayList<>(broker.command().subList(0, broker.command().indexOf(ClusterNode.MAIN_CLASS) + 1));
        command.addAll(List.of("store", "replica-sets", "--address=" + broker.findOption("--store"), change));
        run.recordEvent("store replica-sets " + change);
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile()))
                .start();
        processes.add(process);
        return process;
    }

    private File getLogFile() {
        return temporary.getDirectory().resolve("replica-sets.log").toFile();
    }
}
