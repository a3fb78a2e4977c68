package io.fenceq.store.raft.consensus.catchup;

import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.CatchUpStatus;
import io.fenceq.store.raft.consensus.CheckpointSource;
import io.fenceq.store.raft.consensus.ConsensusProto.DigestFileRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.HoldLogRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.HoldLogResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.LogHold;
import io.fenceq.store.raft.consensus.ConsensusProto.OpenCheckpointRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.ReadCheckpointRequest;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One replica's part in bringing replicas up to date: it keeps the log for the others, serves and copies checkpoints, and
 * knows whether it has caught up. A deterministic state machine for one thread: its inputs are ticks, statuses, requests
 * and the results of {@link GroupIo}.
 */
public final class CatchUp {
    private final String nodeName;
    private final LagMonitor lagMonitor = new LagMonitor();
    private final LogRetention retention;
    private final LogHoldFile holdFile;
    private final CheckpointServer server;
    private final CheckpointCopier copier;
    private CatchUpStatus status = CatchUpStatus.BEHIND;

    /** Waits for the disk. */
    public CatchUp(
            CatchUpContext context,
            CheckpointSource state,
            LogRetention.SnapshotTaker snapshotTaker,
            CheckpointCopier.SnapshotInstaller installer,
            long firstCheckpointId)
            throws IOException {
        nodeName = context.nodeName();
        retention = new LogRetention(context.log(), context.limits(), snapshotTaker);
        holdFile = new LogHoldFile(context);
        retention.restoreHolds(holdFile.loadHolds());
        server = new CheckpointServer(context, state, retention, firstCheckpointId);
        copier = new CheckpointCopier(context, state, installer);
    }

    public CatchUpStatus getStatus() {
        return status;
    }

    public void addToStatus(GroupStatus.Builder own) {
        own.setIsCaughtUp(lagMonitor.isCaughtUp());
        LogHold hold = copier.getLogHold();
        if (hold != null) own.setLogHold(hold);
    }

    public void onTick(GroupStatus own, Map<String, GroupStatus> statusByPeer) {
        lagMonitor.onTick(own, statusByPeer.values());
        if (copier.isCopying()) lagMonitor.markBehind();
        copier.onTick(lagMonitor.isCaughtUp());
        updateStatus();
        for (String member : own.getMembersList()) {
            if (!member.equals(nodeName)) retention.recordMember(member);
        }
        retention.recordStatuses(statusByPeer);
        holdFile.onTick(retention::createHoldRecord);
        server.onTick(own, statusByPeer);
        if (!server.isHoldingLog() && !copier.isCopying()) retention.startSnapshotIfDue(own.getAppliedIndex());
    }

    public void holdLogForReader(long readerId, long index) {
        retention.holdLogForReader(readerId, index);
        holdFile.onReaderHold(readerId, retention::createHoldRecord);
    }

    public boolean hasBackupHold() {
        return retention.hasBackupHold();
    }

    private void updateStatus() {
        boolean hasFallenBehind = status.isCaughtUp() && !lagMonitor.isCaughtUp();
        long finishedBytes = hasFallenBehind ? 0 : status.checkpointBytes();
        status = copier.getProgress().checkpointBytes() > 0
                ? copier.getProgress()
                : new CatchUpStatus(lagMonitor.isCaughtUp(), finishedBytes, finishedBytes);
    }

    /** Returns false if {@code request} is not part of this protocol. */
    public boolean handleRequest(String senderName, Message request, Consumer<Message> responder) {
        if (request instanceof InstallSnapshotRequest install) {
            copier.handleLeaderRequest(senderName, install, responder);
        } else if (request instanceof OpenCheckpointRequest open) {
            server.openCheckpoint(senderName, open, responder);
        } else if (request instanceof DigestFileRequest digest) {
            server.digestFile(senderName, digest, responder);
        } else if (request instanceof ReadCheckpointRequest read) {
            server.readChunk(senderName, read, responder);
        } else if (request instanceof HoldLogRequest hold) {
            responder.accept(HoldLogResponse.newBuilder()
                    .setIsHeld(retention.holdLog(senderName, hold))
                    .build());
        } else {
            return false;
        }
        return true;
    }
}
