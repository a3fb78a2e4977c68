package io.fenceq.store.stream;

import io.fenceq.store.LeaseRecord;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Map;

/**
 * The row in which a {@link ShardImporter} records what its target has.
 *
 * @param shard the source shard
 * @param lease the source's lease at {@code log}
 * @param cursor where the rows continue, in the phase {@link Phase#COPYING}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ImportProgress(Phase phase, int shard, LogPosition log, LeaseRecord lease, byte[] cursor) {
    private static final int FORMAT_VERSION = 1;

    public enum Phase {
        /** The target equals the source at {@code log} in the rows before the cursor. */
        COPYING,
        /** The target equals the source at {@code log}. */
        FOLLOWING,
        /** In addition, the target's epoch is above that of {@code lease}, with which the source was frozen. */
        COMPLETE
    }

    /** No table of a broker has this key. */
    public static byte[] createKey() {
        return new byte[] {(byte) 0xff, 'i', 'm', 'p', 'o', 'r', 't'};
    }

    StreamPosition getPosition() {
        return new StreamPosition(log, Map.of(shard, lease));
    }

    byte[] encode() throws IOException {
        var bytes = new ByteArrayOutputStream();
        var output = new DataOutputStream(bytes);
        output.writeByte(FORMAT_VERSION);
        output.writeUTF(phase.name());
        output.writeInt(shard);
        for (long number :
                new long[] {log.logId(), log.term(), log.index(), lease.epoch(), lease.tenureEpoch(), lease.owner()})
            output.writeLong(number);
        output.writeUTF(lease.ownerName());
        for (long number : new long[] {lease.viewVersion(), lease.lastSequence(), lease.shardTimeMillis()})
            output.writeLong(number);
        output.write(cursor);
        return bytes.toByteArray();
    }

    public static ImportProgress decode(byte[] value) throws IOException {
        var input = new DataInputStream(new ByteArrayInputStream(value));
        int version = input.readUnsignedByte();
        if (version != FORMAT_VERSION) {
            throw new IOException("the import has format version " + version + ", but this release reads only version "
                    + FORMAT_VERSION);
        }
        return new ImportProgress(
                Phase.valueOf(input.readUTF()),
                input.readInt(),
                new LogPosition(input.readLong(), input.readLong(), input.readLong()),
                new LeaseRecord(
                        input.readLong(),
                        input.readLong(),
                        input.readLong(),
                        input.readUTF(),
                        input.readLong(),
                        input.readLong(),
                        input.readLong()),
                input.readAllBytes());
    }
}
