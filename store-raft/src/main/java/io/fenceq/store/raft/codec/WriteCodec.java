package io.fenceq.store.raft.codec;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The encoding of write requests and their results. A request is also a Raft log entry, unchanged. Encoders append to
 * {@code output}. Decoders consume all of {@code input}, and throw {@link IllegalArgumentException} if it is malformed.
 */
public final class WriteCodec {
    /** Shard indexes are below this limit. */
    public static final int MAX_SHARD_COUNT = 1 << 16;

    private static final int ACQUIRE_LEASE = 0;
    private static final int COMMIT = 1;

    private static final int ACQUIRED = 0;
    private static final int COMMITTED = 1;
    private static final int SEQUENCE_GAP = 2;
    private static final int FENCED = 3;
    private static final int UNKNOWN = 4;

    private WriteCodec() {}

    public static void encodeRequest(List<WriteOperation> operations, ByteBuf output) {
        Fields.writeMessage(operations, output, WriteCodec::encodeOperation);
    }

    /**
     * Does not look inside the mutations; {@link #validateRequest} does. They refer to the array behind {@code input},
     * which must be on the heap and must not change afterwards.
     */
    public static List<WriteOperation> decodeRequest(ByteBuf input) {
        return Fields.readMessage(input, WriteCodec::decodeOperation);
    }

    /**
     * Checks untrusted bytes on the heap, without consuming them, and returns the operation count. The state machine can apply
     * every request that passes.
     *
     * @throws IllegalArgumentException if {@code request} is malformed, too large, or could change a shard of another group
     */
    public static int validateRequest(ByteBuf request, IntPredicate isShardOfGroup) {
        List<WriteOperation> operations = decodeRequest(request.duplicate());
        long mutationBytes = 0;
        for (WriteOperation operation : operations) {
            if (!isShardOfGroup.test(operation.shard())
                    && !operation.equals(WriteOperation.createLeaseProbe(operation.shard()))) {
                throw new IllegalArgumentException("shard " + operation.shard() + " is not in this store group");
            }
            if (operation instanceof WriteOperation.Commit commit) {
                mutationBytes += commit.mutations().getByteCount();
                MutationReader reader = commit.mutations().createReader();
                while (reader.readNext()) {
                    Fields.requireRange("expiresAtMillis", reader.getExpiresAtMillis(), 0, Long.MAX_VALUE);
                }
            }
        }
        Fields.requireRange("size of the mutations", mutationBytes, 0, Store.MAX_REQUEST_BYTES);
        return operations.size();
    }

    public static void encodeResults(List<WriteResult> results, ByteBuf output) {
        Fields.writeMessage(results, output, WriteCodec::encodeResult);
    }

    public static List<WriteResult> decodeResults(ByteBuf input) {
        return Fields.readMessage(input, WriteCodec::decodeResult);
    }

    public static void encodeLease(LeaseRecord lease, ByteBuf output) {
        output.writeLong(lease.epoch()).writeLong(lease.tenureEpoch()).writeLong(lease.owner());
        Fields.writeName(lease.ownerName(), output);
        output.writeLong(lease.viewVersion()).writeLong(lease.lastSequence()).writeLong(lease.shardTimeMillis());
    }

    /** Consumes one record only. */
    public static LeaseRecord decodeLease(ByteBuf input) {
        return new LeaseRecord(
                input.readLong(),
                input.readLong(),
                input.readLong(),
                Fields.readName(input),
                input.readLong(),
                input.readLong(),
                input.readLong());
    }

    private static void encodeOperation(WriteOperation operation, ByteBuf output) {
        if (operation instanceof WriteOperation.Commit commit) {
            output.writeByte(COMMIT).writeInt(commit.shard()).writeLong(commit.owner());
            output.writeLong(commit.epoch()).writeLong(commit.sequence()).writeLong(commit.shardTimeMillis());
            Fields.writeBytes(commit.mutations().getEncoded(), output);
        } else {
            WriteOperation.AcquireLease acquire = (WriteOperation.AcquireLease) operation;
            output.writeByte(ACQUIRE_LEASE).writeInt(acquire.shard()).writeLong(acquire.owner());
            output.writeLong(acquire.expectedEpoch());
            Fields.writeName(acquire.ownerName(), output);
            output.writeLong(acquire.viewVersion());
        }
    }

    private static WriteOperation decodeOperation(ByteBuf input) {
        int kind = input.readUnsignedByte();
        int shard = Fields.readShard(input);
        long owner = input.readLong();
        if (owner == 0) throw new IllegalArgumentException("owner must not be 0: shard=" + shard);
        return switch (kind) {
            case COMMIT ->
                new WriteOperation.Commit(
                        shard,
                        owner,
                        Fields.readCounter(input, "epoch"),
                        Fields.readCounter(input, "sequence"),
                        Fields.readCounter(input, "shardTimeMillis"),
                        decodeMutations(input));
            case ACQUIRE_LEASE ->
                new WriteOperation.AcquireLease(
                        shard,
                        owner,
                        Fields.readCounter(input, "expectedEpoch"),
                        Fields.readName(input),
                        input.readLong());
            default -> throw Fields.newUnknownKindError("write operation", kind);
        };
    }

    private static Mutations decodeMutations(ByteBuf input) {
        int byteCount = Fields.readLength(input, 0, Store.MAX_REQUEST_BYTES);
        int offset = input.arrayOffset() + input.readerIndex();
        return new Mutations(input.skipBytes(byteCount).array(), offset, byteCount);
    }

    private static void encodeResult(WriteResult result, ByteBuf output) {
        if (result instanceof WriteResult.Committed committed) {
            output.writeByte(COMMITTED).writeLong(committed.lastSequence());
        } else if (result instanceof WriteResult.SequenceGap gap) {
            output.writeByte(SEQUENCE_GAP).writeLong(gap.lastSequence());
        } else if (result instanceof WriteResult.Acquired acquired) {
            encodeLease(acquired.lease(), output.writeByte(ACQUIRED));
        } else if (result instanceof WriteResult.Fenced fenced) {
            encodeLease(fenced.lease(), output.writeByte(FENCED));
        } else {
            output.writeByte(UNKNOWN);
        }
    }

    private static WriteResult decodeResult(ByteBuf input) {
        int kind = input.readUnsignedByte();
        return switch (kind) {
            case COMMITTED -> new WriteResult.Committed(input.readLong());
            case SEQUENCE_GAP -> new WriteResult.SequenceGap(input.readLong());
            case ACQUIRED -> new WriteResult.Acquired(decodeLease(input));
            case FENCED -> new WriteResult.Fenced(decodeLease(input));
            case UNKNOWN -> WriteResult.UNKNOWN;
            default -> throw Fields.newUnknownKindError("write result", kind);
        };
    }
}
