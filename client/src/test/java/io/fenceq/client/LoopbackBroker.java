package io.fenceq.client;

import com.google.common.net.HostAndPort;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.Attributes;
import io.grpc.Server;
import io.grpc.ServerTransportFilter;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** A gRPC server that accepts every request, and pushes each enqueued task once to a stream that has a credit. */
final class LoopbackBroker extends FenceqGrpc.FenceqImplBase implements AutoCloseable {
    final BlockingQueue<Request> outcomes = new LinkedBlockingQueue<>();

    final AtomicInteger acceptedConnectionCount = new AtomicInteger();

    private final Server server;
    private final ArrayDeque<LeasedTask> readyTasks = new ArrayDeque<>();
    private final ArrayDeque<StreamObserver<ServerFrame>> credits = new ArrayDeque<>();
    private long lastTaskId;

    LoopbackBroker() throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(this)
                .addTransportFilter(new ServerTransportFilter() {
                    @Override
                    public Attributes transportReady(Attributes attributes) {
                        acceptedConnectionCount.incrementAndGet();
                        return attributes;
                    }
                })
                .build()
                .start();
    }

    String getAddress() {
        return HostAndPort.fromParts(InetAddress.getLoopbackAddress().getHostAddress(), server.getPort())
                .toString();
    }

    @Override
    public StreamObserver<ClientFrame> openStream(StreamObserver<ServerFrame> stream) {
        stream.onNext(ServerFrame.getDefaultInstance());
        return new StreamObserver<>() {
            @Override
            public void onNext(ClientFrame frame) {
                handleFrame(stream, frame);
            }

            @Override
            public void onError(Throwable cause) {
                withdrawCredits(stream);
            }

            @Override
            public void onCompleted() {
                withdrawCredits(stream);
                stream.onCompleted();
            }
        };
    }

    private synchronized void withdrawCredits(StreamObserver<ServerFrame> stream) {
        credits.removeIf(stream::equals);
    }

    private synchronized void handleFrame(StreamObserver<ServerFrame> stream, ClientFrame frame) {
        ServerFrame.Builder reply = ServerFrame.newBuilder().setUnsubscribed(frame.getUnsubscribe());
        for (Request request : frame.getRequestsList()) {
            if (request.hasEnqueueTask()) addTask(request.getEnqueueTask());
            request.getEnqueueTasks().getTasksList().forEach(this::addTask);
            if (request.hasCompleteTask() || request.hasFailTask()) outcomes.add(request);
            reply.addResponses(SuccessResponses.create(request));
        }
        credits.addAll(Collections.nCopies(frame.getCredits(), stream));
        if (frame.getUnsubscribe()) withdrawCredits(stream);
        stream.onNext(reply.build());
        while (!credits.isEmpty() && !readyTasks.isEmpty()) {
            credits.remove()
                    .onNext(ServerFrame.newBuilder()
                            .addTasks(readyTasks.remove())
                            .build());
        }
    }

    private void addTask(EnqueueTaskRequest task) {
        readyTasks.add(LeasedTask.newBuilder()
                .setQueue(task.getQueue())
                .setTaskId(++lastTaskId)
                .setAttempt(1)
                .setTaskKey(task.getTaskKey())
                .setPayload(task.getPayload())
                .setReceipt(task.getTaskKey())
                .setLeaseMillis(600_000)
                .setWorkerDeadlineMillis(System.nanoTime() / 1_000_000 + 600_000)
                .build());
    }

    @Override
    public void close() {
        server.shutdownNow();
    }
}
