package io.fenceq.store.raft.consensus;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Snapshots without files. A snapshot only records that the state machine is durable up to a log index. A follower that
 * needs one copies a checkpoint that the leader takes at that moment. The checkpoint is at or after the snapshot's
 * index, and {@link EntryApplier} skips the entries in between.
 */
final class OnDemandSnapshots implements SnapshotStorage {
    private final GroupContext context;
    private final GroupStorage storage;
    private final PeerNetwork network;

    OnDemandSnapshots(GroupContext context, GroupStorage storage, PeerNetwork network) {
        this.context = context;
        this.storage = storage;
        this.network = network;
    }

    @Override
    public SnapshotWriter create() {
        return new Writer();
    }

    @Override
    public @Nullable SnapshotReader open() {
        SnapshotMeta snapshot = storage.getSnapshot();
        return snapshot.getLastIncludedIndex() == 0 ? null : new Reader(snapshot, context.getNodeName(), null);
    }

    @Override
    public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
        // The library does not pass the snapshot's position to a copier, so the URI carries it.
        String[] parts = uri.split("/", 2);
        try {
            SnapshotMeta snapshot = SnapshotMeta.parseFrom(ByteString.fromHex(parts[1]));
            return new CheckpointCopier(context, network, parts[0], snapshot);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("Malformed snapshot URI", e);
        }
    }

    @Override
    public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
        throw new UnsupportedOperationException("The Raft library calls startToCopyFrom");
    }

    @Override
    public boolean setFilterBeforeCopyRemote() {
        return false;
    }

    @Override
    public void setSnapshotThrottle(SnapshotThrottle throttle) {}

    @Override
    public boolean init(Void unused) {
        return true;
    }

    @Override
    public void shutdown() {}

    /** A snapshot's position and, if it was copied from the leader, the directory of its checkpoint. */
    static final class Reader extends SnapshotReader {
        private final SnapshotMeta snapshot;
        private final String sourceName;
        private final @Nullable Path checkpointDirectory;

        Reader(SnapshotMeta snapshot, String sourceName, @Nullable Path checkpointDirectory) {
            this.snapshot = snapshot;
            this.sourceName = sourceName;
            this.checkpointDirectory = checkpointDirectory;
        }

        @Nullable
        Path getCheckpointDirectory() {
            return checkpointDirectory;
        }

        @Override
        public SnapshotMeta load() {
            return snapshot;
        }

        @Override
        public String generateURIForCopy() {
            return sourceName + "/" + HexFormat.of().formatHex(snapshot.toByteArray());
        }

        @Override
        public String getPath() {
            return sourceName;
        }

        @Override
        public Set<String> listFiles() {
            return Set.of();
        }

        @Override
        public @Nullable Message getFileMeta(String fileName) {
            return null;
        }

        @Override
        public boolean init(Void unused) {
            return true;
        }

        @Override
        public void shutdown() {}

        @Override
        public void close() {}
    }

    /** Writes nothing: {@link EntryApplier} saves the position, so that the fsync stays off the event loop. */
    private static final class Writer extends SnapshotWriter {
        @Override
        public boolean saveMeta(SnapshotMeta snapshot) {
            return true;
        }

        @Override
        public boolean addFile(String fileName, Message fileMeta) {
            return false;
        }

        @Override
        public boolean removeFile(String fileName) {
            return false;
        }

        @Override
        public String getPath() {
            return "";
        }

        @Override
        public Set<String> listFiles() {
            return Set.of();
        }

        @Override
        public @Nullable Message getFileMeta(String fileName) {
            return null;
        }

        @Override
        public boolean init(Void unused) {
            return true;
        }

        @Override
        public void shutdown() {}

        @Override
        public void close(boolean keepDataOnError) {}

        @Override
        public void close() {}
    }
}
