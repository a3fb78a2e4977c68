package io.fenceq.client.connection;

import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The TLS context of each connection, or null for plaintext, and the headers that authenticate each stream. */
public record ChannelSecurity(@Nullable SslContext tlsContext, Supplier<Map<String, String>> headerSupplier) {}
