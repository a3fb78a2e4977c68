package io.fenceq.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EndReplayResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.ListQueuesResponse;
import io.fenceq.protocol.v1.OrderingKey;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.RepairTasksResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SearchTasksResponse;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.store.Mutations;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands against a scripted broker that leaves their work incomplete. */
@Timeout(120)
class IncompleteCommandTest {
    private final StringWriter errors = new StringWriter();

    @Test
    void reportsAnUnknownOutcomeIfAPageFailsAfterARepair() throws IOException {
        Function<Request, Response.Builder> broker =
                request -> request.getRepairTasks().getPageToken().isEmpty()
                        ? Response.newBuilder()
                                .setRepairTasks(RepairTasksResponse.newBuilder()
                                        .addResults(RepairResult.getDefaultInstance())
                                        .setNextPageToken("1"))
                        : Problems.createResponse(ErrorCode.PERMISSION_DENIED, "revoked").toBuilder();

        assertEquals(7, runCommand(broker, "task cancel q --all ready --successors release --yes"));
        assertTrue(errors.toString().matches("(?s).*at least 1 tasks.*--request-id \\S+.*"), errors.toString());
        assertFalse(errors.toString().contains("Repaired 1 of 1"), errors.toString());
    }

    @Test
    void reportsAnUnknownOutcomeIfATruncatedSearchHasNoMatch() throws IOException {
        var truncated = SearchTasksResponse.newBuilder().setTruncated(true);

        assertEquals(7, runCommand(request -> Response.newBuilder().setSearchTasks(truncated), "search payout-1"));
        assertTrue(errors.toString().contains("the search timed out"), errors.toString());
    }

    @Test
    void cancelsNoSuccessorIfAKeysCancellationIsRepeated() throws IOException {
        var key = OrderingKey.newBuilder()
                .setCurrentTask(TaskStatus.newBuilder().setQueue("q").setTaskKey("payout-1"));
        var repairCount = new AtomicInteger();
        Function<Request, Response.Builder> broker = request -> {
            if (request.hasGetOrderingKey()) return Response.newBuilder().setGetOrderingKey(key);
            repairCount.incrementAndGet();
            key.setRecentlyCancelled(true).getCurrentTaskBuilder().setTaskKey("payout-2");
            return Problems.createResponse(ErrorCode.OUTCOME_UNKNOWN, "").toBuilder();
        };

        assertEquals(7, runCommand(broker, "key cancel q account --successors release --yes"));
        assertTrue(errors.toString().contains("taskKey=payout-1 of queue=q"), errors.toString());
        assertEquals(4, runCommand(broker, "key cancel q account --successors release --yes"));
        assertEquals(1, repairCount.get());
    }

    @Test
    void cancelsNoSuccessorIfAKeysConfirmedCancellationIsRepeated() throws IOException {
        var repairCount = new AtomicInteger();
        Function<Request, Response.Builder> broker = request -> {
            Response.Builder response = Response.newBuilder();
            if (request.hasRepairTask()) response.getRepairTaskBuilder().setTaskId(repairCount.incrementAndGet());
            if (request.hasGetOrderingKey()) {
                response.getGetOrderingKeyBuilder()
                        .setCurrentTask(TaskStatus.newBuilder().setQueue("q").setTaskKey("payout-" + repairCount))
                        .setRecentlyCancelled(repairCount.get() > 0);
            }
            return response;
        };

        for (int expectedStatus : new int[] {0, 4})
            assertEquals(expectedStatus, runCommand(broker, "key cancel q account --successors release --yes"));
        assertEquals(1, repairCount.get());
    }

    @Test
    void repairsNoTaskOfAnotherOrderingKey() throws IOException {
        var task = TaskStatus.newBuilder().setOrderingKey("account-0").setEnqueuedAt(1);

        assertEquals(
                4,
                runCommand(
                        request -> request.hasGetTask()
                                ? Response.newBuilder().setGetTask(task)
                                : Response.newBuilder().setRepairTask(task),
                        "task cancel q fee --ordering-key account-4 --successors cancel --yes"));
    }

    @Test
    void resumesTheOtherQueuesIfOneIsDeletedBetweenTwoTries(@TempDir Path directory) throws IOException {
        Path backup = Files.write(directory.resolve("backup"), encodeBackup("deleted", "payouts"));
        var tryCount = new AtomicInteger();
        Function<Request, Response.Builder> broker =
                request -> request.getEndReplay().getQueue().equals("payouts")
                        ? Response.newBuilder().setEndReplay(EndReplayResponse.getDefaultInstance())
                        : Problems.createResponse(
                                tryCount.getAndIncrement() == 0 ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.QUEUE_NOT_FOUND,
                                "")
                                .toBuilder();

        assertEquals(0, runCommand(broker, "backup resume " + backup), errors::toString);
    }

    @Test
    void endsTheReplayOfEveryPageOfQueuesAndThenOfTheCluster() throws IOException {
        List<String> endedQueues = new CopyOnWriteArrayList<>();
        Function<Request, Response.Builder> broker = request -> {
            if (request.hasEndReplay()) {
                endedQueues.add(request.getEndReplay().getQueue());
                return Response.newBuilder().setEndReplay(EndReplayResponse.getDefaultInstance());
            }
            boolean isFirstPage = request.getListQueues().getPageToken().isEmpty();
            return Response.newBuilder()
                    .setListQueues(ListQueuesResponse.newBuilder()
                            .addQueues(Queue.newBuilder().setQueue(isFirstPage ? "fees" : "payouts"))
                            .setNextPageToken(isFirstPage ? "fees" : ""));
        };

        assertEquals(0, runCommand(broker, "backup resume"), errors::toString);
        assertEquals(List.of("fees", "payouts", ""), endedQueues);
    }

    /** Returns a backup file of version 1, with one shard. */
    private static byte[] encodeBackup(String... queues) {
        var rows = new Mutations.Builder();
        for (String queue : queues) {
            rows.put(
                    RowKeys.forName(RowKeys.QUEUE_NAME, queue).toByteArray(),
                    QueueDescriptor.newBuilder()
                            .setName(queue)
                            .setQueueId(queue.charAt(0))
                            .build()
                            .toByteArray(),
                    Mutations.NEVER_EXPIRES);
        }
        byte[] puts = rows.build().getEncoded();
        ByteBuffer content = ByteBuffer.allocate(52 + puts.length);
        content.put("FENCEQBK".getBytes(US_ASCII)).putInt(1).putLong(0).putInt(1);
        content.putInt(0);
        content.putInt(puts.length).put(puts);
        content.putInt(0).putLong(1).putLong(0);
        return Bytes.concat(
                content.array(), Hashing.sha256().hashBytes(content.array()).asBytes());
    }

    /** Returns the exit status. */
    private int runCommand(Function<Request, Response.Builder> broker, String words) throws IOException {
        var service = new FenceqGrpc.FenceqImplBase() {
            @Override
            public StreamObserver<ClientFrame> openStream(StreamObserver<ServerFrame> output) {
                output.onNext(ServerFrame.getDefaultInstance());
                return new StreamObserver<>() {
                    @Override
                    public void onNext(ClientFrame frame) {
                        ServerFrame.Builder answer = ServerFrame.newBuilder();
                        for (Request request : frame.getRequestsList())
                            answer.addResponses(broker.apply(request).setId(request.getId()));
                        output.onNext(answer.build());
                    }

                    @Override
                    public void onError(Throwable failure) {}

                    @Override
                    public void onCompleted() {
                        output.onCompleted();
                    }
                };
            }
        };
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(service)
                .build()
                .start();
        try {
            return FenceqCommand.createCommandLine()
                    .setErr(new PrintWriter(errors))
                    .execute((words + (words.startsWith("backup") ? "" : " --timeout=1m") + " --address=127.0.0.1:"
                                    + server.getPort())
                            .split(" ", -1));
        } finally {
            server.shutdownNow();
        }
    }
}
