package io.fenceq.transport;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * The first frame in each direction: magic (4 bytes), wire version (2), a refusal reason (a string, empty unless the
 * connection is refused), and these fields. The first three keep their encoding in every wire version.
 *
 * @param channelIndex distinguishes several connections of one purpose between two nodes, such as one per Raft group
 */
@SuppressWarnings("EnumOrdinal") // Purpose documents its ordinals as wire values.
public record Handshake(Purpose purpose, int channelIndex, long clusterId, String nodeName) {
    /** Sent by an empty store node, and by a store client that has not read the layout yet. */
    public static final long UNKNOWN_CLUSTER_ID = 0;

    static final int MAX_BYTES = 4096;
    static final int MAGIC = 0x464e4351; // "FNCQ"

    /** Covers the frames of every purpose. WireFormatTest fails if an encoding changes while this value does not. */
    public static final int WIRE_VERSION = 5;

    /** Returns whether both cluster IDs are known and differ. */
    boolean isOfAnotherCluster(long localClusterId) {
        return clusterId != localClusterId && clusterId != UNKNOWN_CLUSTER_ID && localClusterId != UNKNOWN_CLUSTER_ID;
    }

    ByteBuf encode() {
        ByteBuf frame = encodePrefix("")
                .writeByte(purpose.ordinal())
                .writeInt(channelIndex)
                .writeLong(clusterId);
        return Frames.writeHeader(Frames.writeString(frame, nodeName));
    }

    static ByteBuf encodeRefusal(String reason) {
        return Frames.writeHeader(encodePrefix(reason));
    }

    private static ByteBuf encodePrefix(String refusalReason) {
        return Frames.writeString(Frames.allocateFrame(64).writeInt(MAGIC).writeShort(WIRE_VERSION), refusalReason);
    }

    static Handshake decode(ByteBuf frame) throws HandshakeException {
        if (frame.readableBytes() < Integer.BYTES || frame.readInt() != MAGIC) {
            throw new HandshakeException("the peer is not a fenceq node");
        }
        int wireVersion = frame.readUnsignedShort();
        String refusalReason = readPrintableString(frame);
        if (!refusalReason.isEmpty()) throw new HandshakeException("refused: " + refusalReason);
        if (wireVersion != WIRE_VERSION) {
            throw new HandshakeException("unsupported wire version " + wireVersion + ", expected " + WIRE_VERSION
                    + "; stop all nodes before starting a release with another wire version");
        }
        int purposeIndex = frame.readUnsignedByte();
        if (purposeIndex >= Purpose.values().length) throw new HandshakeException("unknown purpose " + purposeIndex);
        return new Handshake(
                Purpose.values()[purposeIndex], frame.readInt(), frame.readLong(), readPrintableString(frame));
    }

    /** Reads the first frame of a connection, header included, as a proxy must to learn who connects. */
    public static byte[] readFrame(InputStream input) throws IOException {
        int length = new DataInputStream(input).readInt();
        if (length < 0 || length > MAX_BYTES) throw new IOException("a handshake cannot have " + length + " bytes");
        return Bytes.concat(Ints.toByteArray(length), input.readNBytes(length));
    }

    /** Decodes the result of {@link #readFrame}. */
    public static Handshake decodeFrame(byte[] frame) throws IOException {
        try {
            return decode(Unpooled.wrappedBuffer(frame).skipBytes(Integer.BYTES));
        } catch (HandshakeException | IndexOutOfBoundsException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Handshake strings appear in log lines. */
    private static String readPrintableString(ByteBuf frame) {
        return Frames.readString(frame).replaceAll("\\p{Cntrl}", "?");
    }
}
