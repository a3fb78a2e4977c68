package io.fenceq.store.raft.rpc;

import com.google.protobuf.ByteString;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A list is an element count (4 bytes) and the elements. */
public final class Lists {
    private Lists() {}

    public static <T> ByteBuf writeList(ByteBuf output, Collection<T> elements, Consumer<T> elementWriter) {
        output.writeInt(elements.size());
        elements.forEach(elementWriter);
        return output;
    }

    public static ByteBuf writeStrings(ByteBuf output, Collection<String> strings) {
        return writeList(output, strings, text -> Frames.writeString(output, text));
    }

    public static List<String> readStrings(ByteBuf input) {
        return readList(input, () -> Frames.readString(input));
    }

    public static ByteBuf writeBytes(ByteBuf output, ByteString bytes) {
        return output.writeInt(bytes.size()).writeBytes(bytes.asReadOnlyByteBuffer());
    }

    public static ByteString readBytes(ByteBuf input) {
        return ByteString.copyFrom(input.readSlice(input.readInt()).nioBuffer());
    }

    public static ByteBuf writeEndpoints(ByteBuf output, Collection<Endpoint> endpoints) {
        return writeList(
                output,
                endpoints,
                endpoint -> Frames.writeString(Frames.writeString(output, endpoint.name()), endpoint.address()));
    }

    public static List<Endpoint> readEndpoints(ByteBuf input) {
        return readList(input, () -> new Endpoint(Frames.readString(input), Frames.readString(input)));
    }

    /** The list grows as elements are read, so a false count causes no large allocation. */
    public static <T> List<T> readList(ByteBuf input, Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) elements.add(elementReader.get());
        return elements;
    }
}
