package io.fenceq.verification.history;

import static io.fenceq.verification.history.ViolationType.CORRUPTED_TASK;
import static io.fenceq.verification.history.ViolationType.REORDERED_TASK;
import static io.fenceq.verification.history.ViolationType.UNEXPECTED_ERROR;

import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.Queue;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queue 0 starts with 2 partitions, and has requested splits to 4 and 8 of at most 16. Queue 1 has requested none. */
class SplitHistoryTest {
    private final ScriptedHistory history = createHistoryWithSplits();

    @ParameterizedTest
    @CsvSource({
        "0, 0, 2, true",
        "0, 1, 7, true",
        "0, 3, 7, true",
        "0, 0, 1, false",
        "0, 0, 3, false",
        "0, 2, 4, false",
        "0, 4, 6, false",
        "0, 2, 0, false",
        "1, 0, 1, false"
    })
    void acceptsMoveOnlyToDescendant(int queueIndex, int source, int target, boolean isLegal) {
        for (boolean areResponsesInOrder : new boolean[] {true, false}) {
            var scripted = createHistoryWithSplits();
            TaskHistory first = scripted.callEnqueue(queueIndex, 0, 0);
            TaskHistory second = scripted.callEnqueue(queueIndex, 0, 0);
            if (areResponsesInOrder) acceptEnqueue(scripted, first, source, 1);
            acceptEnqueue(scripted, second, target, 2);
            if (!areResponsesInOrder) acceptEnqueue(scripted, first, source, 1);
            if (isLegal) scripted.assertViolations();
            else scripted.assertViolations(REORDERED_TASK);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 8", "1, 2"})
    void reportsPartitionOfUnrequestedSplit(int queueIndex, int partition) {
        acceptEnqueue(history, history.callEnqueue(queueIndex, 0, 0), partition, 1);
        history.assertViolations(CORRUPTED_TASK);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 2, true", "0, 4, true", "0, 8, true", "1, 2, true",
        "0, 1, false", "0, 3, false", "0, 16, false", "1, 4, false"
    })
    void acceptsOnlyInitialOrRequestedPartitionCount(int queueIndex, int partitionCount, boolean isLegal) {
        sampleWatermarks(queueIndex, partitionCount);
        if (isLegal) history.assertViolations();
        else history.assertViolations(UNEXPECTED_ERROR);
    }

    @Test
    void reportsSampleThatOmitsPartitionWithTask() {
        acceptEnqueue(history, history.callEnqueue(0), 3, 1);
        sampleWatermarks(0, 2);
        history.assertViolations(UNEXPECTED_ERROR);
    }

    private static ScriptedHistory createHistoryWithSplits() {
        var scripted = new ScriptedHistory(2);
        var unused = scripted.checker.allowSplits(16);
        scripted.checker.recordSplitRequested(0, 4);
        scripted.checker.recordSplitRequested(0, 8);
        return scripted;
    }

    private static void acceptEnqueue(ScriptedHistory history, TaskHistory task, int partition, long taskId) {
        var response = EnqueueTaskResponse.newBuilder().setPartition(partition).setTaskId(taskId);
        history.checker.recordEnqueueAccepted(task, history.readClock(), response.build());
    }

    private void sampleWatermarks(int queueIndex, int partitionCount) {
        ReadChecker reads = history.checker.getReads();
        var partitions = Collections.nCopies(partitionCount, Partition.getDefaultInstance());
        reads.recordWatermarks(
                reads.recordWatermarksRequested(queueIndex),
                Queue.newBuilder().addAllPartitions(partitions).build());
    }
}
