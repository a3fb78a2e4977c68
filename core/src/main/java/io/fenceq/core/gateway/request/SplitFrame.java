package io.fenceq.core.gateway.request;

import static com.google.protobuf.CodedOutputStream.computeInt64Size;
import static com.google.protobuf.CodedOutputStream.computeUInt32Size;

import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.wire.FieldReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A client's frame, whose most frequent requests stay encoded. It is valid while the frame's array is unchanged. */
public final class SplitFrame {
    /** Bounds the objects for a frame that has too many requests. The parser limits the rest. */
    private static final int MAX_ENCODED_REQUESTS = 10_000;

    public interface FrameParser {
        ClientFrame parseFrame(byte[] bytes, int offset, int length);
    }

    /** {@code fieldOffset} is that of the request's tag, and {@code index} counts all requests of the frame. */
    private record Entry(EncodedRequest request, int fieldOffset, int index) {
        int getEndOffset() {
            return request.offset + request.length;
        }
    }

    /** The frame without its encoded requests. It may also lack the two following fields, which most frames have. */
    public final ClientFrame remainder;

    public final int credits;
    public final long workerTimeMillis;

    private final List<Entry> entries;

    private SplitFrame(ClientFrame remainder, List<Entry> entries) {
        this(remainder, remainder.getCredits(), remainder.getWorkerTimeMillis(), entries);
    }

    private SplitFrame(ClientFrame remainder, int credits, long workerTimeMillis, List<Entry> entries) {
        this.remainder = remainder;
        this.credits = credits;
        this.workerTimeMillis = workerTimeMillis;
        this.entries = entries;
    }

    public static SplitFrame of(ClientFrame frame) {
        byte[] encoded = frame.toByteArray();
        return split(
                encoded,
                0,
                encoded.length,
                (bytes, offset, length) ->
                        new FieldReader(bytes, offset, length).parseFrom(offset, ClientFrame.parser()));
    }

    /** Only {@code parser} refuses a malformed frame. */
    public static SplitFrame split(byte[] bytes, int offset, int length, FrameParser parser) {
        List<Entry> entries = new ArrayList<>(1);
        int credits = 0;
        long workerTimeMillis = 0;
        int entryBytes = 0;
        var input = new FieldReader(bytes, offset, length);
        try {
            for (int index = 0; input.hasRemaining() && index < MAX_ENCODED_REQUESTS; ) {
                switch (input.readFieldNumber()) {
                    case ClientFrame.CREDITS_FIELD_NUMBER -> credits = (int) input.readVarint();
                    case ClientFrame.WORKER_TIME_MILLIS_FIELD_NUMBER -> workerTimeMillis = input.readVarint();
                    case ClientFrame.REQUESTS_FIELD_NUMBER -> entryBytes += readRequest(input, index++, entries);
                    default -> input.skipValue();
                }
            }
        } catch (IllegalArgumentException malformed) {
            return new SplitFrame(parser.parseFrame(bytes, offset, length), List.of());
        }
        int remainderBytes = length - entryBytes;
        // Any other field, or a longer encoding of these two, makes the sizes differ.
        if (remainderBytes == computeScalarBytes(credits, workerTimeMillis))
            return new SplitFrame(ClientFrame.getDefaultInstance(), credits, workerTimeMillis, entries);
        if (entries.isEmpty()) return new SplitFrame(parser.parseFrame(bytes, offset, length), entries);
        var remainder = ByteBuffer.allocate(remainderBytes);
        int position = offset;
        for (Entry entry : entries) {
            remainder.put(bytes, position, entry.fieldOffset - position);
            position = entry.getEndOffset();
        }
        remainder.put(bytes, position, offset + length - position);
        return new SplitFrame(parser.parseFrame(remainder.array(), 0, remainderBytes), entries);
    }

    public int countRequests() {
        return entries.size() + remainder.getRequestsCount();
    }

    /** Visits the requests in the frame's order. */
    public void forEachRequest(Consumer<EncodedRequest> onEncoded, Consumer<Request> onParsed) {
        int entryIndex = 0;
        for (int index = 0; index < countRequests(); index++) {
            if (entryIndex < entries.size() && entries.get(entryIndex).index == index)
                onEncoded.accept(entries.get(entryIndex++).request);
            else onParsed.accept(remainder.getRequests(index - entryIndex));
        }
    }

    public ClientFrame toMessage() {
        ClientFrame.Builder frame =
                remainder.toBuilder().clearRequests().setCredits(credits).setWorkerTimeMillis(workerTimeMillis);
        forEachRequest(request -> frame.addRequests(request.toMessage()), frame::addRequests);
        return frame.build();
    }

    /** Returns the size of the request's field if it is added to {@code entries}, and otherwise 0. */
    private static int readRequest(FieldReader input, int index, List<Entry> entries) {
        int requestLength = input.readLength();
        var request = EncodedRequest.decode(input.getArray(), input.skipBytes(requestLength), requestLength);
        if (request == null) return 0;
        entries.add(new Entry(request, input.getFieldOffset(), index));
        return input.getPosition() - input.getFieldOffset();
    }

    private static int computeScalarBytes(int credits, long workerTimeMillis) {
        return (credits == 0 ? 0 : computeUInt32Size(ClientFrame.CREDITS_FIELD_NUMBER, credits))
                + (workerTimeMillis == 0
                        ? 0
                        : computeInt64Size(ClientFrame.WORKER_TIME_MILLIS_FIELD_NUMBER, workerTimeMillis));
    }
}
