package io.fenceq.verification.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.verification.history.HandOut;
import io.fenceq.verification.history.HistoryChecker;
import io.fenceq.verification.history.TaskDescription;
import io.fenceq.verification.history.ViolationType;
import io.fenceq.verification.report.Counter;
import io.fenceq.verification.workload.Workload;
import io.fenceq.verification.workload.WorkloadReader;
import io.netty.util.HashedWheelTimer;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunContextTest {
    private RunContext context;
    private LeasedTask.Builder task;

    @BeforeEach
    void enqueueTask() throws IOException {
        Workload workload = WorkloadReader.parseWorkload("{}", Map.of("workers.slotCount", "1"));
        var statistics = new RunStatistics();
        var codec = new TaskCodec(workload, 0);
        var checker = new HistoryChecker(1, 1, 16, System::nanoTime, statistics);
        context = new RunContext(workload, codec, checker, statistics, new HashedWheelTimer());
        checker.recordEnqueueCalled(new TaskDescription(5, 0, 7, System.nanoTime(), 0));
        task = LeasedTask.newBuilder()
                .setQueue(codec.getQueueName(0))
                .setTaskKey(codec.getTaskKey(5))
                .setOrderingKey(codec.getOrderingKey(7))
                .setPayload(codec.createPayload(5))
                .setTaskId(10)
                .setAttempt(1);
    }

    private Map<ViolationType, Long> receiveTask() {
        context.recordHandOut(task.build(), 0, true, HandOut.UNKNOWN_NANOS);
        return context.checker().getViolations().getCountsByType();
    }

    @Test
    void acceptsIntactTask() {
        assertNotNull(context.recordHandOut(task.build(), 0, true, HandOut.UNKNOWN_NANOS));
        assertEquals(0, context.checker().getViolations().getCount());
    }

    @Test
    void createsLargePayloadsInTheConfiguredFraction() throws IOException {
        var codec = new TaskCodec(WorkloadReader.parseWorkload("{}", Map.of("largePayloadFraction", "0.1")), 0);
        Map<Integer, Long> countsBySize = LongStream.range(0, 10_000)
                .boxed()
                .collect(groupingBy(index -> codec.createPayload(index).size(), counting()));
        assertEquals(Set.of(256, 2048), countsBySize.keySet());
        // The tolerance is ten standard deviations.
        assertEquals(1_000.0, countsBySize.getOrDefault(2048, 0L).doubleValue(), 300);
    }

    @Test
    void detectsPayloadOfAnotherTask() {
        task.setPayload(context.codec().createPayload(6));
        assertEquals(Map.of(ViolationType.CORRUPTED_TASK, 1L), receiveTask());
    }

    @Test
    void detectsMissingOrderingKey() {
        task.clearOrderingKey();
        assertEquals(Map.of(ViolationType.CORRUPTED_TASK, 1L), receiveTask());
    }

    @Test
    void detectsMorePushesThanSlots() {
        context.checker().recordEnqueueCalled(new TaskDescription(6, 0, 8, System.nanoTime(), 0));
        var recorder = new WorkerRecorder(context, 0);
        recorder.onHandOut(task.build(), false);
        task.setTaskKey(context.codec().getTaskKey(6))
                .setOrderingKey(context.codec().getOrderingKey(8))
                .setPayload(context.codec().createPayload(6))
                .setTaskId(11);
        recorder.onHandOut(task.build(), false);
        assertEquals(
                Map.of(ViolationType.EXCESS_HAND_OUT, 1L),
                context.checker().getViolations().getCountsByType());
    }

    @Test
    void ignoresTaskOfEarlierRun() {
        task.setTaskKey(new TaskCodec(context.workload(), 0).getTaskKey(5));
        assertNull(context.recordHandOut(task.build(), 0, true, HandOut.UNKNOWN_NANOS));
        assertEquals(1, context.statistics().getCount(Counter.FOREIGN_HAND_OUT));
    }

    @Test
    void createsIncompressiblePayloads() {
        var deflater = new Deflater();
        deflater.setInput(context.codec()
                .createPayload(1)
                .concat(context.codec().createPayload(2))
                .toByteArray());
        deflater.finish();
        assertTrue(deflater.deflate(new byte[1024]) >= 2 * 256);
        deflater.end();
    }
}
