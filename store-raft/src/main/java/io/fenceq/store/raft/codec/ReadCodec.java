package io.fenceq.store.raft.codec;

import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of read requests and their results. Encoders append to {@code output}. Decoders consume all of {@code
 * input}, and throw {@link IllegalArgumentException} if it is malformed.
 */
public final class ReadCodec {
    /** A scan bound may be the successor of the longest key, which is that key and a zero byte. */
    private static final int MAX_BOUND_BYTES = Mutations.MAX_KEY_BYTES + 1;

    private static final int GET = 0;
    private static final int SCAN = 1;

    private static final int VALUES = 0;
    private static final int ROWS = 1;
    private static final int FENCED = 2;
    private static final int UNAVAILABLE = 3;

    private ReadCodec() {}

    public static void encodeRequest(List<ReadOperation> operations, ByteBuf output) {
        Fields.writeMessage(operations, output, ReadCodec::encodeOperation);
    }

    public static List<ReadOperation> decodeRequest(ByteBuf input) {
        return Fields.readMessage(input, ReadCodec::decodeOperation);
    }

    public static void encodeResults(List<ReadResult> results, ByteBuf output) {
        Fields.writeMessage(results, output, ReadCodec::encodeResult);
    }

    public static List<ReadResult> decodeResults(ByteBuf input) {
        return Fields.readMessage(input, ReadCodec::decodeResult);
    }

    private static void encodeOperation(ReadOperation operation, ByteBuf output) {
        output.writeByte(operation instanceof ReadOperation.Get ? GET : SCAN).writeInt(operation.shard());
        output.writeLong(operation.tenureEpoch()).writeLong(operation.minSequence());
        if (operation instanceof ReadOperation.Scan scan) {
            Fields.writeBytes(scan.fromKey(), output);
            Fields.writeBytes(scan.toKey(), output);
            output.writeInt(scan.maxRows()).writeInt(scan.maxBytes());
        } else {
            Fields.writeList(((ReadOperation.Get) operation).keys(), output, Fields::writeBytes);
        }
    }

    private static ReadOperation decodeOperation(ByteBuf input) {
        int kind = input.readUnsignedByte();
        int shard = Fields.readShard(input);
        long tenureEpoch = input.readLong();
        long minSequence = input.readLong();
        return switch (kind) {
            case GET ->
                new ReadOperation.Get(shard, tenureEpoch, minSequence, Fields.readList(input, ReadCodec::readKey));
            case SCAN ->
                new ReadOperation.Scan(
                        shard,
                        tenureEpoch,
                        minSequence,
                        Fields.readBytes(input, 0, MAX_BOUND_BYTES),
                        Fields.readBytes(input, 0, MAX_BOUND_BYTES),
                        (int) Fields.requireRange("maxRows", input.readInt(), 1, Integer.MAX_VALUE),
                        (int) Fields.requireRange("maxBytes", input.readInt(), 1, Integer.MAX_VALUE));
            default -> throw Fields.newUnknownKindError("read operation", kind);
        };
    }

    private static void encodeResult(ReadResult result, ByteBuf output) {
        if (result instanceof ReadResult.Values values) {
            output.writeByte(VALUES)
                    .writeLong(values.sequence())
                    .writeInt(values.values().size());
            for (byte[] value : values.values()) {
                output.writeBoolean(value != null);
                if (value != null) Fields.writeBytes(value, output);
            }
        } else if (result instanceof ReadResult.Rows rows) {
            output.writeByte(ROWS).writeLong(rows.sequence());
            Fields.writeList(rows.rows(), output, ReadCodec::writeRow);
            output.writeBoolean(rows.hasMore());
        } else {
            output.writeByte(result instanceof ReadResult.Fenced ? FENCED : UNAVAILABLE);
        }
    }

    private static ReadResult decodeResult(ByteBuf input) {
        int kind = input.readUnsignedByte();
        return switch (kind) {
            case VALUES -> new ReadResult.Values(input.readLong(), readValues(input));
            case ROWS ->
                new ReadResult.Rows(input.readLong(), Fields.readList(input, ReadCodec::readRow), input.readBoolean());
            case FENCED -> ReadResult.FENCED;
            case UNAVAILABLE -> ReadResult.UNAVAILABLE;
            default -> throw Fields.newUnknownKindError("read result", kind);
        };
    }

    private static List<byte @Nullable []> readValues(ByteBuf input) {
        int count = Fields.readCount(input);
        List<byte @Nullable []> values = new ArrayList<>(count);
        for (int i = 0; i < count; i++) values.add(input.readBoolean() ? readValue(input) : null);
        return values;
    }

    private static void writeRow(ReadResult.Row row, ByteBuf output) {
        Fields.writeBytes(row.key(), output);
        Fields.writeBytes(row.value(), output);
    }

    private static ReadResult.Row readRow(ByteBuf input) {
        return new ReadResult.Row(readKey(input), readValue(input));
    }

    private static byte[] readKey(ByteBuf input) {
        return Fields.readBytes(input, 1, Mutations.MAX_KEY_BYTES);
    }

    private static byte[] readValue(ByteBuf input) {
        return Fields.readBytes(input, 0, Store.MAX_REQUEST_BYTES);
    }
}
