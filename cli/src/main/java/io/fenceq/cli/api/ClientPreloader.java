package io.fenceq.cli.api;

import com.google.common.base.Suppliers;
import io.fenceq.client.ClientResources;
import io.fenceq.protocol.v1.Request;
import io.grpc.netty.shaded.io.netty.buffer.PooledByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSsl;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Initializes Netty, its TLS library and the protocol on other threads while picocli parses the arguments. A caller must not use Netty
 * before {@link #getResources} returns, because classes that initialize each other can deadlock on two threads. See
 * journal/monitoring.md.
 */
public final class ClientPreloader {
    private static final Supplier<CompletableFuture<ClientResources>> RESOURCES =
            Suppliers.memoize(() -> CompletableFuture.supplyAsync(ClientPreloader::createResources));

    private ClientPreloader() {}

    public static void startLoading() {
        var unusedResources = RESOURCES.get();
        var unusedDescriptor = CompletableFuture.supplyAsync(Request::getDescriptor);
    }

    /** The result is never closed, because closing waits 100 ms for an idle event loop. */
    static ClientResources getResources() {
        return RESOURCES.get().join();
    }

    private static ClientResources createResources() {
        OpenSsl.isAvailable();
        PooledByteBufAllocator.DEFAULT.buffer().release();
        return ClientResources.create(1);
    }
}
