package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.common.Receipt;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.Member;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Half of the shards belong to a broker of 0.4.0, which ignores newer fields and confirms every request. */
class OldOwnerTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "expected_attempt: 1",
                "expected_schedule_at: 1",
                "expected_successor_count: 1",
                "max_successor_id: 1"
            })
    void getsNoRepairWhoseConditionItWouldIgnore(String condition) {
        assertEquals(
                Set.of(ErrorCode.TASK_NOT_FOUND, ErrorCode.UNAVAILABLE),
                collectErrorCodes(index -> "repair_task {queue: 'q' task_key: '" + index
                        + "' action: CANCEL successors: CANCEL_SUCCESSORS " + condition + "}"));
    }

    @ParameterizedTest
    @CsvSource({"false, UNAVAILABLE", "true, ERROR_CODE_UNSPECIFIED"})
    void getsOnlyAConfirmationThatMayShortenTheLease(boolean allowsShortening, ErrorCode expectedCode) {
        assertEquals(
                Set.of(ErrorCode.TASK_NOT_FOUND, expectedCode),
                collectErrorCodes(index -> "extend_lease {confirm_only: true allow_shortening: %s receipt: '%s'}"
                        .formatted(
                                allowsShortening,
                                new Receipt(index % SingleBroker.SHARD_COUNT, 1, new RowKeys().forTask(1, "a"), 1, 1, 1)
                                        .format())));
    }

    private static Set<ErrorCode> collectErrorCodes(IntFunction<String> formatRequest) {
        var broker = new SingleBroker();
        broker.call("create_queue {queue: 'q' ordering_group: 'g' partition_count: 8}");
        var deliveries = new ArrayDeque<Runnable>();
        broker.addPeer(new Member("broker-1", 1, "", "", false), (owner, listener) -> new Link<>() {
            @Override
            public void send(GatewayFrame frame) {
                OwnerFrame.Builder answer = OwnerFrame.newBuilder();
                frame.getRequestsList()
                        .forEach(request -> answer.addResponsesBuilder().setId(request.getId()));
                deliveries.add(() -> listener.onFrame(answer.build()));
            }

            @Override
            public void close() {}
        });
        broker.advanceMillis(1_000);

        List<List<Response>> calls = IntStream.range(0, 32)
                .mapToObj(index -> broker.submit(formatRequest.apply(index)))
                .toList();
        for (int step = 0; step < 10; step++) {
            while (!deliveries.isEmpty()) deliveries.remove().run();
            broker.advanceMillis(50);
        }

        return calls.stream()
                .map(call -> broker.await(call).getProblem().getCode())
                .collect(Collectors.toSet());
    }
}
