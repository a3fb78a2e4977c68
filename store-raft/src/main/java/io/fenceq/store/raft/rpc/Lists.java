package io.fenceq.store.raft.rpc;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A list is an element count (4 bytes) and the elements. */
final class Lists {
    private Lists() {}

    static <T> ByteBuf writeList(ByteBuf output, Collection<T> elements, Consumer<T> elementWriter) {
        output.writeInt(elements.size());
        elements.forEach(elementWriter);
        return output;
    }

    /** The list grows as elements are read, so a false count causes no large allocation. */
    static <T> List<T> readList(ByteBuf input, Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) elements.add(elementReader.get());
        return elements;
    }
}
