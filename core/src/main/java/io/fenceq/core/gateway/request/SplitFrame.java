package io.fenceq.core.gateway.request;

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

    /** The frame without its encoded requests. */
    public final ClientFrame remainder;

    private final List<Entry> entries;

    private SplitFrame(ClientFrame remainder, List<Entry> entries) {
        this.remainder = remainder;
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
        List<Entry> entries = findEntries(bytes, offset, length);
        if (entries.isEmpty()) return new SplitFrame(parser.parseFrame(bytes, offset, length), entries);
        int remainderBytes = length;
        for (Entry entry : entries) remainderBytes -= entry.getEndOffset() - entry.fieldOffset;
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
        ClientFrame.Builder frame = remainder.toBuilder().clearRequests();
        forEachRequest(request -> frame.addRequests(request.toMessage()), frame::addRequests);
        return frame.build();
    }

    private static List<Entry> findEntries(byte[] bytes, int offset, int length) {
        List<Entry> entries = new ArrayList<>();
        var input = new FieldReader(bytes, offset, length);
        try {
            for (int index = 0; input.hasRemaining() && index < MAX_ENCODED_REQUESTS; ) {
                if (input.readFieldNumber() != ClientFrame.REQUESTS_FIELD_NUMBER) {
                    input.skipValue();
                    continue;
                }
                int requestLength = input.readLength();
                var request = EncodedRequest.decode(bytes, input.skipBytes(requestLength), requestLength);
                if (request != null) entries.add(new Entry(request, input.getFieldOffset(), index));
                index++;
            }
        } catch (IllegalArgumentException malformed) {
            return List.of();
        }
        return entries;
    }
}
