package io.fenceq.store.raft.consensus.network;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.store.raft.consensus.ConsensusProto.ChangeMembersRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.ChangeMembersResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.CheckpointUnavailable;
import io.fenceq.store.raft.consensus.ConsensusProto.ChecksumRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.ChecksumResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.DigestFileRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.DigestFileResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.HoldLogRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.HoldLogResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.OpenCheckpointRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.OpenCheckpointResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.ReadCheckpointRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.ReadCheckpointResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusResponse;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * One request or response between two replicas of a group. On the wire, a CRC-32C precedes the fields. The transport's
 * handshake carries the version.
 *
 * @param incarnation random, and new for each process of the sender
 * @param progress the sender's durable progress, as in its status
 */
record Envelope(long requestId, long clusterId, long incarnation, Position progress, Message message) {
    private static final int HEADER_BYTES = Integer.BYTES + 5 * Long.BYTES + 1;

    /** A message's index in this list is its wire type, so messages are only appended. */
    private static final List<Message> PROTOTYPES = List.of(
            AppendEntriesRequest.getDefaultInstance(),
            AppendEntriesResponse.getDefaultInstance(),
            ErrorResponse.getDefaultInstance(),
            StatusRequest.getDefaultInstance(),
            StatusResponse.getDefaultInstance(),
            RequestVoteRequest.getDefaultInstance(),
            RequestVoteResponse.getDefaultInstance(),
            TimeoutNowRequest.getDefaultInstance(),
            TimeoutNowResponse.getDefaultInstance(),
            InstallSnapshotRequest.getDefaultInstance(),
            InstallSnapshotResponse.getDefaultInstance(),
            OpenCheckpointRequest.getDefaultInstance(),
            OpenCheckpointResponse.getDefaultInstance(),
            ReadCheckpointRequest.getDefaultInstance(),
            ReadCheckpointResponse.getDefaultInstance(),
            ChecksumRequest.getDefaultInstance(),
            ChecksumResponse.getDefaultInstance(),
            ChangeMembersRequest.getDefaultInstance(),
            ChangeMembersResponse.getDefaultInstance(),
            CheckpointUnavailable.getDefaultInstance(),
            DigestFileRequest.getDefaultInstance(),
            DigestFileResponse.getDefaultInstance(),
            HoldLogRequest.getDefaultInstance(),
            HoldLogResponse.getDefaultInstance());

    private static final List<Class<?>> CLASSES =
            PROTOTYPES.stream().<Class<?>>map(Message::getClass).toList();

    ByteBuf encodeFrame() {
        int messageBytes = message.getSerializedSize();
        ByteBuf frame = Frames.allocateFrame(HEADER_BYTES + messageBytes);
        int crcOffset = frame.writerIndex();
        frame.writeInt(0).writeLong(requestId).writeLong(clusterId).writeLong(incarnation);
        frame.writeLong(progress.getTerm()).writeLong(progress.getIndex());
        frame.writeByte(CLASSES.indexOf(message.getClass()));
        try {
            CodedOutputStream out = CodedOutputStream.newInstance(frame.nioBuffer(frame.writerIndex(), messageBytes));
            message.writeTo(out);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        frame.writerIndex(frame.writerIndex() + messageBytes);
        int checkedOffset = crcOffset + Integer.BYTES;
        return frame.setInt(
                crcOffset, Disk.computeCrc(frame.nioBuffer(checkedOffset, frame.writerIndex() - checkedOffset)));
    }

    /** The entries of an {@link AppendEntriesRequest} are not copied, and are valid only as long as {@code frame}, which is on the heap. */
    static Envelope decodeFrame(ByteBuf frame) {
        if (frame.readInt() != Disk.computeCrc(frame.nioBuffer())) {
            throw new IllegalArgumentException("A Raft frame fails its checksum");
        }
        return new Envelope(
                frame.readLong(),
                frame.readLong(),
                frame.readLong(),
                Positions.of(frame.readLong(), frame.readLong()),
                decodeMessage(frame));
    }

    private static Message decodeMessage(ByteBuf frame) {
        Message prototype = PROTOTYPES.get(frame.readUnsignedByte());
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(
                        frame.array(), frame.arrayOffset() + frame.readerIndex(), frame.readableBytes())
                .newCodedInput();
        in.enableAliasing(prototype instanceof AppendEntriesRequest);
        try {
            return prototype.getParserForType().parseFrom(in);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("A Raft frame is malformed", e);
        }
    }
}
