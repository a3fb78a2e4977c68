package io.fenceq.broker;

import io.fenceq.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Passes the tasks of one iteration of an event loop to another thread, in order and with one wake-up. */
final class TaskBatcher implements Executor {
    private final EventLoop source;
    private final Executor target;
    private final Runnable sendTask = this::sendBatch;
    private List<Runnable> tasks = new ArrayList<>();

    TaskBatcher(EventLoop source, Executor target) {
        this.source = source;
        this.target = target;
    }

    /** Must be called on the source event loop. */
    @Override
    public void execute(Runnable task) {
        if (tasks.isEmpty()) EventLoops.runAfterIteration(source, sendTask);
        tasks.add(task);
    }

    private void sendBatch() {
        List<Runnable> batch = tasks;
        tasks = new ArrayList<>();
        target.execute(() -> batch.forEach(Runnable::run));
    }
}
