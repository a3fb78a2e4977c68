package io.fenceq.broker.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.protobuf.MessageLite;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.connection.Http2Exchange;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.broker.runtime.MessageBuffers;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.Problem;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.Base64;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes the parts of a gRPC response. A failed call ends with a status and the trailer {@link Problems#TRAILER}. */
public final class GrpcResponses {
    /** Clients accept 8 KiB of trailers, which hold a detail both percent-encoded and in Base64. */
    private static final int MAX_DETAIL_BYTES = 1_500;

    private static final AsciiString CONTENT_TYPE = AsciiString.cached("application/grpc");
    private static final Set<String> ACCEPTED_TYPES = Set.of("application/grpc", "application/grpc+proto");
    private static final AsciiString STATUS_HEADER = AsciiString.cached("grpc-status");
    private static final Escaper MESSAGE_ESCAPER =
            new PercentEscaper(" !\"#$&'()*+,-./:;<=>?@[\\]^_`{|}~", /* plusForSpace= */ false);
    private static final Http2Headers HEADERS = ReadOnlyHttp2Headers.serverHeaders(
            false, HttpResponseStatus.OK.codeAsText(), HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE);
    private static final Http2Headers SUCCESS_TRAILERS =
            ReadOnlyHttp2Headers.trailers(false, STATUS_HEADER, AsciiString.cached("0"));

    private GrpcResponses() {}

    /** Returns null unless {@code exchange} uses HTTP/2 and the content type of gRPC. */
    public static @Nullable Http2Exchange findGrpcExchange(Exchange exchange) {
        return exchange instanceof Http2Exchange stream
                        && ACCEPTED_TYPES.contains(Strings.nullToEmpty(stream.findHeader(HttpHeaderNames.CONTENT_TYPE)))
                ? stream
                : null;
    }

    public static void sendProblem(Http2Exchange exchange, Problem fullProblem) {
        Problem problem = fullProblem.toBuilder()
                .setDetail(limitDetail(fullProblem.getDetail()))
                .build();
        exchange.sendTrailers(createTrailers(exchange, GrpcProblems.convertProblem(problem))
                .add(Problems.TRAILER.name(), Base64.getEncoder().encodeToString(problem.toByteArray())));
    }

    static Http2Exchange requireGrpcExchange(Exchange exchange) {
        Http2Exchange stream = findGrpcExchange(exchange);
        if (stream != null) return stream;
        throw ApiException.createInvalidArgument("gRPC requires HTTP/2 and the content type " + CONTENT_TYPE);
    }

    static void writeHeaders(Http2Exchange exchange) {
        exchange.writeHeaders(HEADERS);
    }

    static ChannelFuture writeMessage(Http2Exchange exchange, MessageLite message) {
        return writeMessage(exchange, message, Unpooled.EMPTY_BUFFER);
    }

    /** {@code fields} has further encoded fields of {@code message}. */
    static ChannelFuture writeMessage(Http2Exchange exchange, MessageLite message, ByteBuf fields) {
        int length = fields.readableBytes() + message.getSerializedSize();
        return exchange.writeData(
                ClientLimits.GRPC_PREFIX_BYTES + length,
                data -> MessageBuffers.writeMessage(
                        message,
                        data.writeByte(0)
                                .writeInt(length)
                                .writeBytes(fields, fields.readerIndex(), fields.readableBytes())));
    }

    /** Call it after {@link #writeHeaders}. */
    static void sendStatus(Http2Exchange exchange, Status status) {
        exchange.sendTrailers(status.isOk() ? SUCCESS_TRAILERS : createTrailers(exchange, status));
    }

    private static Http2Headers createTrailers(Http2Exchange exchange, Status status) {
        var trailers = new DefaultHttp2Headers();
        if (!exchange.hasSentHeaders()) trailers.add(HEADERS);
        trailers.addInt(STATUS_HEADER, status.getCode().value());
        if (status.getDescription() != null) {
            trailers.add(
                    "grpc-message",
                    MESSAGE_ESCAPER.escape(limitDetail(status.getDescription().strip())));
        }
        return trailers;
    }

    /** Also replaces unpaired surrogates, which a quotation of a client's text can have and the escaper refuses. */
    private static String limitDetail(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return new String(bytes, 0, Math.min(bytes.length, MAX_DETAIL_BYTES), UTF_8);
    }
}
