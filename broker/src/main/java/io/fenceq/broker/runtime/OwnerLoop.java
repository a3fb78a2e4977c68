package io.fenceq.broker.runtime;

import io.fenceq.core.OwnerEnvironment;
import io.fenceq.core.environment.Role;
import io.fenceq.store.Store;
import io.fenceq.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The thread of one owner, with its store client. */
public final class OwnerLoop<R extends Role> {
    public final RoleLoop<R> roleLoop;

    /** Shared by all threads of the broker. */
    public final StoreQueueingMeter queueingMeter;

    private CompletableFuture<Store> pendingStore = new CompletableFuture<>();

    public OwnerLoop(
            String threadName,
            Duration batchInterval,
            StoreQueueingMeter queueingMeter,
            Consumer<Throwable> onFatalError) {
        this.queueingMeter = queueingMeter;
        roleLoop = new RoleLoop<>(
                EventLoops.createEventLoop(threadName, batchInterval.toNanos()), queueingMeter, onFatalError);
    }

    public CompletableFuture<Store> connectToStore(Function<EventLoop, CompletableFuture<Store>> storeConnector) {
        pendingStore = storeConnector.apply(roleLoop.getEventLoop());
        return pendingStore;
    }

    public void cancelConnecting() {
        pendingStore.cancel(false);
    }

    /** Call it once the store is connected. */
    public OwnerEnvironment createEnvironment() {
        return new OwnerEnvironment(
                roleLoop,
                roleLoop.getClock(),
                new BufferedSecureRandom(),
                new CoreStore(pendingStore.join(), roleLoop, queueingMeter));
    }

    /** Stops the role and closes the store client. Must be called on another thread. */
    public void closeStore() {
        roleLoop.stopRole();
        if (pendingStore.isCompletedExceptionally()) return;
        roleLoop.getEventLoop().submit(() -> pendingStore.join().close()).awaitUninterruptibly();
    }

    public void stopThread() {
        EventLoops.stopEventLoop(roleLoop.getEventLoop());
    }
}
