package io.fenceq.store.raft.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Defers a leader's new writes while a backup fixes a snapshot or log position of each group, so that none has a write that follows
 * from one which another lacks. Runs on the server's event loop.
 */
final class WritePauses {
    private static final long COMMIT_TIMEOUT_MILLIS = 10_000;

    private record Pause(long id, long leaderTerm, List<Runnable> deferredWrites, Future<?> timeout) {}

    private final EventLoop eventLoop;
    private final Map<GroupReplica, Pause> pausesByGroup = new HashMap<>();

    WritePauses(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Returns false if another backup has paused {@code group}. */
    boolean startPause(GroupReplica group, long pauseId, long timeoutMillis) {
        if (pausesByGroup.containsKey(group)) return false;
        Future<?> timeout = eventLoop.schedule(() -> endPause(group, pauseId), timeoutMillis, MILLISECONDS);
        pausesByGroup.put(group, new Pause(pauseId, group.getLeaderTerm(), new ArrayList<>(), timeout));
        return true;
    }

    /** Returns whether the pause lasts, and no other replica has led {@code group} since its start. */
    boolean isPaused(GroupReplica group, long pauseId) {
        Pause pause = pausesByGroup.get(group);
        return pause != null && pause.id() == pauseId && pause.leaderTerm() == group.getLeaderTerm();
    }

    void endPause(GroupReplica group, long pauseId) {
        Pause pause = pausesByGroup.get(group);
        if (pause == null || pause.id() != pauseId) return;
        pausesByGroup.remove(group);
        pause.deferredWrites().forEach(Runnable::run);
    }

    /** Ends the current pause once {@code write} has ended. The result tells whether the pause lasted until then. */
    CompletableFuture<Boolean> endPauseAfter(CompletableFuture<?> write, GroupReplica group, long pauseId) {
        requireNonNull(pausesByGroup.get(group)).timeout().cancel(false);
        var unusedTimeout = eventLoop.schedule(() -> endPause(group, pauseId), COMMIT_TIMEOUT_MILLIS, MILLISECONDS);
        return write.thenApplyAsync(unused -> isPaused(group, pauseId), eventLoop)
                .whenCompleteAsync((wasPaused, failure) -> endPause(group, pauseId), eventLoop);
    }

    void runOrDeferWrite(GroupReplica group, Runnable write) {
        Pause pause = pausesByGroup.isEmpty() ? null : pausesByGroup.get(group);
        if (pause == null) write.run();
        else pause.deferredWrites().add(write);
    }
}
