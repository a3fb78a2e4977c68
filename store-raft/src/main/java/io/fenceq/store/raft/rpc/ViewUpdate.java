package io.fenceq.store.raft.rpc;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fenceq.store.Member;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The difference between the members and layout whose digest is {@code baseDigest} and the view {@code version}. An update from
 * {@link #EMPTY_DIGEST} is a whole view.
 *
 * @param layout the stored layout, or no bytes if it is unchanged or there is none
 */
public record ViewUpdate(
        long version, long baseDigest, List<String> removedNames, List<Member> updatedMembers, ByteString layout) {
    public static final long EMPTY_DIGEST = 0;

    /** Members differ in little but their incarnations, and a large update goes to hundreds of brokers at once. */
    private static final int MIN_COMPRESSED_BYTES = 1_024;

    public ViewUpdate(long version, long baseDigest, List<String> removedNames, List<Member> updatedMembers) {
        this(version, baseDigest, removedNames, updatedMembers, ByteString.EMPTY);
    }

    /** Returns what {@code layout} adds to the digest of a view's members. */
    public static long computeDigest(ByteString layout) {
        return layout.isEmpty()
                ? EMPTY_DIGEST
                : Hashing.murmur3_128().hashBytes(layout.asReadOnlyByteBuffer()).asLong();
    }

    /** Writes whether the fields are compressed (1 byte), and the fields. */
    public ByteBuf encode(ByteBuf output) {
        ByteBuf fields = encodeFields(Unpooled.buffer());
        boolean isCompressed = fields.readableBytes() >= MIN_COMPRESSED_BYTES;
        output.writeBoolean(isCompressed);
        if (!isCompressed) return output.writeBytes(fields);
        try (var deflater = new DeflaterOutputStream(new ByteBufOutputStream(output))) {
            fields.readBytes(deflater, fields.readableBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output;
    }

    public static ViewUpdate decode(ByteBuf input) {
        if (!input.readBoolean()) return decodeFields(input);
        try (var inflater = new InflaterInputStream(new ByteBufInputStream(input))) {
            return decodeFields(Unpooled.wrappedBuffer(inflater.readNBytes(Frames.MAX_FRAME_BYTES)));
        } catch (IOException e) {
            throw new IllegalArgumentException("a compressed view update is malformed", e);
        }
    }

    private ByteBuf encodeFields(ByteBuf output) {
        output.writeLong(version).writeLong(baseDigest);
        Lists.writeStrings(output, removedNames);
        Lists.writeList(output, updatedMembers, member -> Members.writeMember(output, member));
        return Lists.writeBytes(output, layout);
    }

    private static ViewUpdate decodeFields(ByteBuf input) {
        return new ViewUpdate(
                input.readLong(),
                input.readLong(),
                Lists.readStrings(input),
                Lists.readList(input, () -> Members.readMember(input)),
                Lists.readBytes(input));
    }
}
