package io.fenceq.verification.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Calls the unary gRPC methods through the generated stub, on one connection. */
final class GrpcTransport implements UnaryTransport {
    private final ManagedChannel channel;

    GrpcTransport(HostAndPort address, EventLoop eventLoop) {
        channel = NettyChannelBuilder.forAddress(address.getHost(), address.getPort())
                .usePlaintext()
                .eventLoopGroup(eventLoop)
                .channelType(NioSocketChannel.class)
                .executor(eventLoop)
                .disableRetry()
                .build();
    }

    @Override
    public void sendRequest(Request request, Consumer<Response> callback) {
        FenceqGrpc.FenceqStub stub = FenceqGrpc.newStub(channel).withDeadlineAfter(TRY_TIMEOUT_SECONDS, SECONDS);
        switch (request.getOperationCase()) {
            case ENQUEUE_TASK ->
                stub.enqueueTask(request.getEnqueueTask(), new Observer<>(Response.Builder::setEnqueueTask, callback));
            case LEASE_TASKS ->
                stub.leaseTasks(request.getLeaseTasks(), new Observer<>(Response.Builder::setLeaseTasks, callback));
            case EXTEND_LEASE ->
                stub.extendLease(request.getExtendLease(), new Observer<>(Response.Builder::setExtendLease, callback));
            case COMPLETE_TASK ->
                stub.completeTask(
                        request.getCompleteTask(), new Observer<>(Response.Builder::setCompleteTask, callback));
            default -> throw new IllegalArgumentException("unsupported operation " + request.getOperationCase());
        }
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    private static final class Observer<T> implements StreamObserver<T> {
        private final Response.Builder response = Response.newBuilder();
        private final BiFunction<Response.Builder, T, Response.Builder> setter;
        private final Consumer<Response> callback;

        Observer(BiFunction<Response.Builder, T, Response.Builder> setter, Consumer<Response> callback) {
            this.setter = setter;
            this.callback = callback;
        }

        @Override
        public void onNext(T result) {
            var unused = setter.apply(response, result);
        }

        @Override
        public void onCompleted() {
            callback.accept(response.build());
        }

        @Override
        public void onError(Throwable error) {
            Metadata trailers = Status.trailersFromThrowable(error);
            Problem problem = trailers == null ? null : trailers.get(Problems.TRAILER);
            callback.accept(
                    problem == null
                            ? Problems.createResponse(ErrorCode.OUTCOME_UNKNOWN, error.toString())
                            : response.setProblem(problem).build());
        }
    }
}
