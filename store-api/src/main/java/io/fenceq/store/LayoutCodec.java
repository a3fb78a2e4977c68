package io.fenceq.store;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The stored and transmitted form of a {@link StoreLayout}. */
public final class LayoutCodec {
    private static final int FORMAT_VERSION = 1;

    private LayoutCodec() {}

    public static byte[] encode(StoreLayout layout) {
        var bytes = new ByteArrayOutputStream();
        try (var output = new DataOutputStream(bytes)) {
            output.writeByte(FORMAT_VERSION);
            output.writeLong(layout.clusterId());
            output.writeLong(layout.version());
            output.writeInt(layout.groupsPerSet());
            output.writeInt(layout.initialGroupCount());
            output.writeShort(layout.sets().size());
            for (ReplicaSetEntry set : layout.sets()) writeSet(set, output);
            output.writeShort(layout.getShardCount());
            for (ShardLocation location : layout.locations()) writeLocation(location, output);
            output.writeShort(layout.moves().size());
            for (ShardMove move : layout.moves()) {
                writeLocation(move.source(), output);
                writeLocation(move.target(), output);
            }
            output.writeLong(layout.moverId());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Throws {@link IllegalArgumentException} if {@code encoded} is malformed or has an unknown format version */
    public static StoreLayout decode(byte[] encoded) {
        try (var input = new DataInputStream(new ByteArrayInputStream(encoded))) {
            int formatVersion = input.readUnsignedByte();
            if (formatVersion != FORMAT_VERSION) {
                throw new IllegalArgumentException("the store's layout has format version " + formatVersion
                        + ", but this release reads only version " + FORMAT_VERSION);
            }
            return new StoreLayout(
                    input.readLong(),
                    input.readLong(),
                    input.readInt(),
                    input.readInt(),
                    readList(input, () -> readSet(input)),
                    readList(input, () -> readLocation(input)),
                    readList(input, () -> new ShardMove(readLocation(input), readLocation(input))),
                    input.readLong());
        } catch (IOException e) {
            throw new IllegalArgumentException("the store's layout is malformed: " + e, e);
        }
    }

    private static void writeSet(ReplicaSetEntry set, DataOutput output) throws IOException {
        output.writeShort(set.index());
        output.writeLong(set.id());
        output.writeShort(set.nodes().size());
        for (ReplicaSetEntry.Node node : set.nodes()) {
            output.writeUTF(node.name());
            output.writeUTF(node.address());
        }
        output.writeBoolean(set.isLeaving());
    }

    private static ReplicaSetEntry readSet(DataInput input) throws IOException {
        return new ReplicaSetEntry(
                input.readUnsignedShort(),
                input.readLong(),
                readList(input, () -> new ReplicaSetEntry.Node(input.readUTF(), input.readUTF())),
                input.readBoolean());
    }

    private static void writeLocation(ShardLocation location, DataOutput output) throws IOException {
        output.writeShort(location.group());
        output.writeShort(location.slot());
    }

    private static ShardLocation readLocation(DataInput input) throws IOException {
        return new ShardLocation(input.readUnsignedShort(), input.readUnsignedShort());
    }

    private interface ElementReader<T> {
        T readElement() throws IOException;
    }

    private static <T> List<T> readList(DataInput input, ElementReader<T> reader) throws IOException {
        List<T> elements = new ArrayList<>();
        for (int count = input.readUnsignedShort(); count > 0; count--) elements.add(reader.readElement());
        return List.copyOf(elements);
    }
}
