package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.ReceivedSignal;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.proto.TaskSignals;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SendSignalRequest;
import io.fenceq.protocol.v1.Signal;
import io.fenceq.protocol.v1.TaskState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A confirmed signal is committed, and stays with its task. A step that awaits one is delayed only until the task has it, times
 * out only after its timeout and without it, and gets the same signal in all attempts. A signal is late exactly if a step that
 * awaited it has timed out.
 */
final class TaskSignalRules implements Invariant {
    private record SentSignal(CommittedTask task, String name, ByteString payload) {}

    private record StepId(CommittedTask task, int previousAttempt) {}

    private final CommittedState state;
    private final Set<SendSignalRequest> requests = new LinkedHashSet<>();
    private final RowKeys rowKeys = new RowKeys();
    private final Set<SentSignal> committedSignals = new LinkedHashSet<>();
    private final Set<SentSignal> signalsReportedAsNew = new HashSet<>();
    private final Map<StepId, Long> earliestTimeoutsByStep = new HashMap<>();
    private final Map<StepId, Signal> handOutsByStep = new HashMap<>();
    private final SetMultimap<CommittedTask, String> timedOutNamesByTask = HashMultimap.create();
    private final Map<Integer, Long> previousTimesByShard = new HashMap<>();

    TaskSignalRules(CommittedState state) {
        this.state = state;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        long previousMillis =
                requireNonNullElse(previousTimesByShard.put(commit.shard().id, commit.shard().timeMillis), 0L);
        for (AppliedCommit.TaskChange change : commit.changes()) {
            TaskSignals signals = change.after().getSignals();
            if (signals.getIsTimedOut()) timedOutNamesByTask.put(change.task(), signals.getAwaitedName());
            checkReceivedSignals(change);
            CommittedTask task = change.task();
            CommittedTask.Step step = task.findStep(Integer.MAX_VALUE);
            if (step == null || CommittedTask.isRetired(task.record)) continue;
            var stepId = new StepId(task, step.previousAttempt());
            long timeoutMillis = earliestTimeoutsByStep.computeIfAbsent(
                    stepId, id -> previousMillis + step.awaitSignal().getTimeoutMillis());
            if (!step.awaitSignal().getName().isEmpty()) checkWait(change, step, timeoutMillis);
        }
    }

    private void checkReceivedSignals(AppliedCommit.TaskChange change) {
        CommittedTask task = change.task();
        boolean isRetired = CommittedTask.isRetired(task.record);
        List<ReceivedSignal> before = change.before().getSignals().getReceivedList();
        List<ReceivedSignal> after = change.after().getSignals().getReceivedList();
        checkInvariant(
                after.size() >= before.size()
                        && (isRetired || after.subList(0, before.size()).equals(before)),
                "%s lost a signal of %s",
                task,
                before);
        for (ReceivedSignal signal : after) {
            checkInvariant(
                    !isRetired || signal.getPayload().isEmpty(), "%s has retained the payload of a signal", task);
            if (before.stream().anyMatch(other -> other.getName().equals(signal.getName()))) continue;
            ByteString payload = requests.stream()
                    .filter(request -> state.getTasks(request.getTaskKey()).contains(task)
                            && request.getName().equals(signal.getName())
                            && rowKeys.digestContent("", request.getPayload()) == signal.getContentDigest())
                    .map(SendSignalRequest::getPayload)
                    .findFirst()
                    .orElse(null);
            checkInvariant(
                    payload != null && (isRetired || payload.equals(signal.getPayload())),
                    "nobody sent %s to %s",
                    signal,
                    task);
            committedSignals.add(new SentSignal(task, signal.getName(), requireNonNull(payload)));
            checkLateness(change, signal);
        }
    }

    private void checkLateness(AppliedCommit.TaskChange change, ReceivedSignal signal) {
        boolean hasTimedOut = timedOutNamesByTask.containsEntry(change.task(), signal.getName());
        // A step times out only while its signal is absent, so a timeout in the same commit has preceded the signal.
        // The record does not show that timeout if the commit has also cancelled the task.
        boolean mayHideTimeout = CommittedTask.isRetired(change.after())
                && change.after().getAttempt() > change.before().getAttempt();
        checkInvariant(
                signal.getIsLate() ? hasTimedOut || mayHideTimeout : !hasTimedOut,
                "%s has received %s with hasTimedOut=%s",
                change.task(),
                signal,
                hasTimedOut);
    }

    private static void checkWait(AppliedCommit.TaskChange change, CommittedTask.Step step, long timeoutMillis) {
        CommittedTask task = change.task();
        String name = step.awaitSignal().getName();
        boolean hasSignal = hasSignal(task.record, name);
        boolean hasAttempt = task.record.getAttempt() > step.previousAttempt();
        boolean mayRun = hasAttempt || task.record.getState() == TaskState.READY;
        checkInvariant(
                !mayRun || hasSignal || task.shard.timeMillis >= timeoutMillis,
                "%s may run before its signal and its timeout",
                task);
        checkInvariant(
                hasAttempt || !hasSignal || task.record.getState() != TaskState.DELAYED,
                "%s is delayed although it has its signal",
                task);
        boolean isNewTimeout =
                task.record.getSignals().getIsTimedOut() && change.before().getAttempt() <= step.previousAttempt();
        checkInvariant(
                !isNewTimeout || !hasSignal(change.before(), name), "%s timed out although it had its signal", task);
    }

    static boolean hasSignal(TaskRecord record, String name) {
        return record.getSignals().getReceivedList().stream()
                .anyMatch(signal -> signal.getName().equals(name));
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        if (!request.hasSendSignal()) return ANY_RESPONSE;
        SendSignalRequest signal = request.getSendSignal();
        String taskKey = signal.getTaskKey();
        requests.add(signal);
        return response -> {
            if (response.hasProblem()) return;
            List<SentSignal> matches = committedSignals.stream()
                    .filter(sent -> state.getTasks(taskKey).contains(sent.task)
                            && sent.name.equals(signal.getName())
                            && sent.payload.equals(signal.getPayload()))
                    .toList();
            checkInvariant(!matches.isEmpty(), "%s was confirmed before its commit", signal);
            checkInvariant(
                    response.getSendSignal().getDuplicate() || matches.stream().anyMatch(signalsReportedAsNew::add),
                    "%s was reported as new twice",
                    signal);
        };
    }

    @Override
    public void checkHandOut(String clientName, LeasedTask handOut, boolean isPush) {
        CommittedTask task = state.getHandedOutTask(handOut);
        CommittedTask.Step step = task.findStep(handOut.getAttempt());
        Signal signal = handOut.getSignal();
        checkInvariant(
                signal.getName().equals(step == null ? "" : step.awaitSignal().getName()),
                "%s was handed out with %s",
                task,
                signal);
        if (step == null || !handOut.hasSignal()) return;
        checkInvariant(
                signal.getTimedOut()
                        ? !signal.hasPayload()
                        : committedSignals.contains(new SentSignal(task, signal.getName(), signal.getPayload())),
                "%s has no committed %s",
                task,
                signal);
        checkInvariant(
                handOutsByStep
                        .computeIfAbsent(new StepId(task, step.previousAttempt()), id -> signal)
                        .equals(signal),
                "the attempts of %s got different signals",
                task);
    }
}
