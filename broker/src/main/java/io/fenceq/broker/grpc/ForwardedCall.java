package io.fenceq.broker.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.fenceq.broker.connection.Http2Exchange;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;

/** Relays a client's call to a gRPC channel, with flow control in both directions. It runs on the client's event loop. */
final class ForwardedCall extends ClientCall.Listener<Message> implements GrpcCall.Listener {
    /** The limit on input that is not yet forwarded. It is small, because these calls need no token. */
    private static final int MAX_BUFFERED_BYTES = MemoryBudget.SMALL_MESSAGE_BYTES;

    /** These calls must not use the buffer budgets of authenticated ones. Their {@code ConnectionBudget} limits them. */
    private static final MemoryBudget UNLIMITED_BUDGET = new MemoryBudget(Long.MAX_VALUE);

    /** An estimate for both ends of the in-process call. */
    private static final int TARGET_CALL_BYTES = 4 << 10;

    private final Http2Exchange exchange;
    private final boolean isSubscription;
    private final GrpcCall source;
    private final ClientCall<Message, Message> target;
    private final Message prototype;
    private boolean isInputEnded;
    private boolean isResponseRequested;
    private boolean isForwarding;

    @SuppressWarnings("unchecked") // The arguments and results of a protobuf service are messages.
    ForwardedCall(Http2Exchange exchange, ManagedChannel channel, MethodDescriptor<?, ?> method) {
        this.exchange = exchange;
        isSubscription = method.getType() == MethodDescriptor.MethodType.SERVER_STREAMING;
        source = new GrpcCall(exchange, UNLIMITED_BUDGET, UNLIMITED_BUDGET);
        target = channel.newCall(
                (MethodDescriptor<Message, Message>) method, CallOptions.DEFAULT.withExecutor(this::runCallback));
        prototype = GrpcApi.getArgumentPrototype(method);
    }

    void start() {
        exchange.addHeldBytes(TARGET_CALL_BYTES);
        source.start(this);
        if (exchange.isEnded()) return;
        target.start(this, new Metadata());
        onProgress();
    }

    @Override
    public void onProgress() {
        if (!isResponseRequested && source.getUnsentBytes() == 0) {
            isResponseRequested = true;
            target.request(1);
        }
        if (isInputEnded || isForwarding) return;
        isForwarding = true;
        try {
            forwardInput();
        } catch (ApiException e) {
            isInputEnded = true;
            source.sendProblem(e.getProblem());
        } finally {
            isForwarding = false;
        }
    }

    @Override
    public void onClosed() {
        isInputEnded = true;
        target.cancel("the client's call has ended", null);
    }

    @Override
    public void onReady() {
        onProgress();
    }

    @Override
    public void onMessage(Message response) {
        isResponseRequested = false;
        source.sendMessage(response);
        onProgress();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        isInputEnded = true;
        source.sendStatus(status);
    }

    /** No budget would count a response or an ended call while it waits in the event loop's queue. */
    private void runCallback(Runnable callback) {
        if (exchange.getEventLoop().inEventLoop()) callback.run();
        else exchange.getEventLoop().execute(callback);
    }

    private void forwardInput() {
        if (source.getBufferedBytes() > MAX_BUFFERED_BYTES) {
            throw new ApiException(Problems.create(
                    ErrorCode.PAYLOAD_TOO_LARGE, "the unanswered input exceeds " + MAX_BUFFERED_BYTES + " bytes"));
        }
        for (Message argument; target.isReady() && (argument = source.pollMessage(prototype)) != null; ) {
            // Parsed unknown fields can take a hundred times their size on the wire.
            argument = argument.toBuilder()
                    .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                    .build();
            target.sendMessage(argument);
            // The health service keeps its argument until the call ends.
            exchange.addHeldBytes(argument.getSerializedSize());
            if (isInputEnded) return;
        }
        isInputEnded = source.isInputExhausted();
        if (!isInputEnded) return;
        if (isSubscription) exchange.disableTimeout();
        target.halfClose();
    }
}
