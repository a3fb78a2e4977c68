package io.fenceq.store.raft.consensus.log;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The header of one record in a {@link LogSegment}. The payload follows, padded to {@link #ALIGNMENT_BYTES}.
 *
 * @param salt the segment's random value, which tells its records from those of the file's previous use
 * @param syncedOffset everything before this offset had been fsynced when the record was written
 * @param type an {@link EntryType} number, or {@link #SYNC_RECORD}
 */
record LogRecord(long salt, long index, long term, int syncedOffset, int type, int payloadBytes, int payloadCrc) {
    static final int HEADER_BYTES = 48;
    static final int ALIGNMENT_BYTES = 8;
    /** A record without an entry, written after each fsync and overwritten by the next entry. */
    static final int SYNC_RECORD = 0;

    private static final int CHECKED_BYTES = 40;

    /** Returns the header at {@code offset}, or null unless it is complete, has {@code salt} and passes its checksum. */
    static @Nullable LogRecord parseHeader(ByteBuffer bytes, int offset, long salt) {
        if (offset > bytes.limit() - HEADER_BYTES || bytes.getLong(offset) != salt) {
            return null;
        }
        ByteBuffer in = bytes.slice(offset, CHECKED_BYTES);
        if (bytes.getLong(offset + CHECKED_BYTES) != Disk.computeCrc(in)) {
            return null;
        }
        return new LogRecord(
                in.getLong(), in.getLong(), in.getLong(), in.getInt(), in.getInt(), in.getInt(), in.getInt());
    }

    void writeHeader(ByteBuffer out) {
        int offset = out.position();
        out.putLong(salt).putLong(index).putLong(term);
        out.putInt(syncedOffset).putInt(type).putInt(payloadBytes).putInt(payloadCrc);
        out.putLong(Disk.computeCrc(out.slice(offset, CHECKED_BYTES)));
    }

    int getTotalBytes() {
        return HEADER_BYTES + ((payloadBytes + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES);
    }

    /** Returns the entry of the record at {@code offset}, or null if its payload is incomplete or fails its checksum. */
    @Nullable
    LogEntry parseEntry(ByteBuffer bytes, int offset) {
        if (type == SYNC_RECORD || offset + HEADER_BYTES + payloadBytes > bytes.limit()) {
            return null;
        }
        ByteBuffer payload = bytes.slice(offset + HEADER_BYTES, payloadBytes);
        if (Disk.computeCrc(payload) != payloadCrc) {
            return null;
        }
        LogEntry entry = new LogEntry(EntryType.forNumber(type));
        entry.setId(new LogId(index, term));
        if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
            String[] peerLists =
                    StandardCharsets.UTF_8.decode(payload).toString().split(";", -1);
            entry.setPeers(parsePeers(peerLists[0]));
            entry.setOldPeers(peerLists[1].isEmpty() ? null : parsePeers(peerLists[1]));
        } else {
            entry.setData(payload);
        }
        return entry;
    }

    static ByteBuffer encodePayload(LogEntry entry) {
        if (entry.getType() != EntryType.ENTRY_TYPE_CONFIGURATION) {
            return entry.getData().duplicate();
        }
        return StandardCharsets.UTF_8.encode(formatPeers(entry.getPeers()) + ";" + formatPeers(entry.getOldPeers()));
    }

    private static String formatPeers(@Nullable List<PeerId> peers) {
        return peers == null ? "" : peers.stream().map(PeerId::toString).collect(Collectors.joining(","));
    }

    private static List<PeerId> parsePeers(String text) {
        return Arrays.stream(text.split(",")).map(PeerId::parsePeer).toList();
    }
}
