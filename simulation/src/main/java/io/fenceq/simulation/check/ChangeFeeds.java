package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceq.core.proto.FeedRecord;
import io.fenceq.core.proto.FeedSettings;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * While a feed is on, the commit that changes a task records exactly the task's new events, and keeps them for the retention.
 * Settings are reported only once all partitions have them. {@link FeedProgress} checks the readers.
 */
final class ChangeFeeds implements Invariant {
    private static final int MAX_HISTORY_EVENTS = 16;
    private static final Set<TaskEvent.Type> FEED_ONLY_TYPES = EnumSet.of(
            TaskEvent.Type.ENQUEUED,
            TaskEvent.Type.APPENDED,
            TaskEvent.Type.SIGNALED,
            TaskEvent.Type.SIGNAL_TIMED_OUT,
            TaskEvent.Type.LEASE_RESTORED);

    private final CommittedState state;
    private final Map<Integer, Long> previousTimesByShard = new HashMap<>();
    private final Map<Long, Long> reportedVersionsByGroupId = new HashMap<>();

    ChangeFeeds(CommittedState state) {
        this.state = state;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        CommittedShard shard = commit.shard();
        long previousMillis = requireNonNullElse(previousTimesByShard.put(shard.id, shard.timeMillis), 0L);
        for (AppliedCommit.TaskChange change : commit.changes()) {
            long groupId = change.task().queue.getGroup().getGroupId();
            FeedRecord record = state.feeds.getRecord(shard.id, groupId);
            FeedSettings settings = record.getSettings();
            checkInvariant(
                    settings.getVersion() >= reportedVersionsByGroupId.getOrDefault(groupId, 0L) || !change.isNew(),
                    "%s was created without the reported settings of its feed",
                    change.task());
            // The commit that changes the settings can have transitions before that change.
            if (!settings.equals(state.feeds
                    .replacedRecordsByGroupId
                    .getOrDefault(groupId, record)
                    .getSettings())) continue;
            List<GroupEvent> events = new ArrayList<>();
            for (CommittedFeeds.Entry entry : state.feeds.newEntriesByFeedId.get(settings.getFeedId())) {
                checkInvariant(
                        entry.expiresAtMillis() >= previousMillis + settings.getRetentionMillis(),
                        "%s expires early",
                        entry);
                if (isEventOf(entry.event(), change.task())) events.add(entry.event());
            }
            if (settings.getFeedId() == 0) continue;
            checkEvents(change, events);
            checkLeaseEvents(change, events);
        }
        for (CommittedFeeds.Entry entry : state.feeds.newEntriesByFeedId.values()) {
            checkInvariant(
                    entry.event().getTaskKey().isEmpty()
                            || commit.changes().stream().anyMatch(change -> isEventOf(entry.event(), change.task())),
                    "the commit does not change the task of %s",
                    entry);
        }
    }

    private boolean isEventOf(GroupEvent event, CommittedTask task) {
        return state.getTasks(event.getTaskKey()).contains(task);
    }

    /** A reader can tell from the events alone whether a task is leased. */
    private static void checkLeaseEvents(AppliedCommit.TaskChange change, List<GroupEvent> events) {
        boolean isLeased = change.before().getState() == TaskState.LEASED;
        for (GroupEvent event : events) {
            isLeased = switch (event.getType()) {
                case LEASED, LEASE_RESTORED -> true;
                case SIGNALED -> isLeased;
                default -> false;
            };
        }
        checkInvariant(
                isLeased == (change.after().getState() == TaskState.LEASED),
                "%s is %s after the events %s",
                change.task(),
                change.after().getState(),
                events);
    }

    private static void checkEvents(AppliedCommit.TaskChange change, List<GroupEvent> events) {
        CommittedTask task = change.task();
        List<TaskEvent> history = new ArrayList<>(change.before().getHistoryList());
        long taskId = change.before().getTaskId();
        for (int index = 0; index < events.size(); index++) {
            GroupEvent event = events.get(index);
            boolean isEnqueue = event.getType() == TaskEvent.Type.ENQUEUED;
            checkInvariant(isEnqueue == (index == 0 && change.isNew()), "%s has the events %s", task, events);
            if (isEnqueue || event.getType() == TaskEvent.Type.APPENDED) taskId = event.getTaskId();
            CommittedTask.Step step = event.hasStep() ? task.laterSteps.get(event.getStep() - 2) : null;
            checkInvariant(
                    event.getTaskId() == taskId
                            && event.getOrderingKey().equals(task.request.getOrderingKey())
                            && event.getQueue().equals((step == null ? task.queue : step.queue()).getName())
                            && event.getTaskKey().equals(step == null ? task.taskKey : step.taskKey()),
                    "%s has the event %s",
                    task,
                    event);
            if (FEED_ONLY_TYPES.contains(event.getType())) continue;
            history.add(TaskEvent.newBuilder()
                    .setType(event.getType())
                    .setTime(event.getTime())
                    .setAttempt(event.getAttempt())
                    .setActor(event.getActor())
                    .setDetail(event.getDetail())
                    .build());
        }
        long signalCount = events.stream()
                .filter(event -> event.getType() == TaskEvent.Type.SIGNALED)
                .count();
        checkInvariant(
                change.before().getSignals().getReceivedCount() + signalCount
                        == change.after().getSignals().getReceivedCount(),
                "%s has other signals than %s",
                task,
                events);
        checkInvariant(
                taskId == change.after().getTaskId()
                        && !(change.isNew() && events.isEmpty())
                        && history.subList(Math.max(0, history.size() - MAX_HISTORY_EVENTS), history.size())
                                .equals(change.after().getHistoryList()),
                "%s has the history %s, but the commit's events are %s",
                task,
                change.after().getHistoryList(),
                events);
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        if (!request.hasGetGroup() && !request.hasUpdateGroup()) return ANY_RESPONSE;
        GroupRecord before = state.feeds.groupsByName.get(
                request.getGetGroup().getGroup() + request.getUpdateGroup().getGroup());
        return response -> {
            GroupRecord group = before == null ? null : state.feeds.groupsByName.get(before.getName());
            if (response.hasProblem()
                    || group == null
                    || group.getGroupId() != requireNonNull(before).getGroupId()) return;
            long retentionMillis = (request.hasGetGroup() ? response.getGetGroup() : response.getUpdateGroup())
                    .getEventRetentionMillis();
            long minVersion = before.getFeed().getVersion()
                    + (retentionMillis == before.getFeed().getRetentionMillis() ? 0 : 1);
            reportedVersionsByGroupId.merge(group.getGroupId(), minVersion, Math::max);
            for (int partition = 0; partition < before.getPartitionCount(); partition++) {
                FeedRecord record = state.feeds.getRecord(
                        (group.getFirstShard() + partition) % state.shards.size(), group.getGroupId());
                checkInvariant(
                        record.getSettings().getVersion() >= minVersion,
                        "partition=%s of %s has the outdated %s",
                        partition,
                        group,
                        record);
            }
        };
    }
}
