package io.fenceq.client.connection;

import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Sets TLS on each channel, and supplies the token for each stream. */
public record ChannelSecurity(
        UnaryOperator<NettyChannelBuilder> channelConfigurer, Supplier<Metadata> metadataSupplier) {}
