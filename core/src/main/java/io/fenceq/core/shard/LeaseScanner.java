package io.fenceq.core.shard;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Timers;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.deadline.TaskDeadlines;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Visits a shard's leases in the store, page by page. A pass loads those that fit into memory or have expired, and sends
 * the requested notices. One follows a takeover. Others follow only while leases are omitted from memory: at their
 * earliest deadline, and for notices.
 */
final class LeaseScanner {
    /** Passes pause for this long, or for as long as the last one took. */
    private static final long MIN_PAUSE_NANOS = 500 * MILLISECOND;

    private static final long MEMORY_RETRY_DELAY_NANOS = 20 * MILLISECOND;
    private static final int TYPICAL_TASK_BYTES = 2 << 10;
    /** Beyond this many sessions, a pass sends the notices of all. */
    private static final int MAX_SESSION_IDS = 256;

    private final Shard shard;
    private final Timers.Timer passTimer;
    private Pass nextPass = new Pass();
    private boolean isPassRunning;
    private boolean isNotifying;
    /** Whether leases were omitted when the running pass began. */
    private boolean mayOmitLeases;

    private long pauseEndNanos;
    /** The earliest deadline of the leases that were omitted since the start of the last pass. */
    private long omittedDeadlineMillis = Long.MAX_VALUE;
    /** The gateways through which this tenure has handed out omitted leases. The store has no lease's gateway. */
    private final Set<Long> omittedGatewayIds = new HashSet<>();

    LeaseScanner(Shard shard) {
        this.shard = shard;
        passTimer = shard.context.timers.create(() -> {
            Pass pass = beginPass();
            // The index must include every lease that was omitted so far.
            shard.tenure.afterCommit(pass::scanFirstPage);
        });
    }

    void loadInheritedLeases() {
        nextPass.notifiesAllSessions = true;
        beginPass().scanFirstPage();
    }

    void recordOmittedLease(TaskRow task) {
        omittedDeadlineMillis = Math.min(omittedDeadlineMillis, task.record.deadlineMillis);
        if (task.gatewayId != 0) omittedGatewayIds.add(task.gatewayId);
        schedulePass();
    }

    /** Sends notices of the leases of {@code sessionIds} and {@code gatewayIds} that may not be in memory. */
    void requestNotices(Set<Long> sessionIds, Set<Long> gatewayIds) {
        if (!mayHaveOmittedLeases()) return;
        if (omittedGatewayIds.removeAll(gatewayIds) || nextPass.sessionIds.size() + sessionIds.size() > MAX_SESSION_IDS)
            nextPass.notifiesAllSessions = true;
        else nextPass.sessionIds.addAll(sessionIds);
        schedulePass();
    }

    private boolean mayHaveOmittedLeases() {
        return mayOmitLeases || omittedDeadlineMillis != Long.MAX_VALUE;
    }

    boolean hasPendingNotices() {
        return isNotifying || nextPass.hasNotices();
    }

    void close() {
        passTimer.cancel();
    }

    private Pass beginPass() {
        Pass pass = nextPass;
        pass.startNanos = shard.context.getNanos();
        pass.pageRows = (int) Math.min(shard.context.options.maxPageRows(), shard.countTasks(TaskState.LEASED) + 1);
        nextPass = new Pass();
        isPassRunning = true;
        isNotifying = pass.hasNotices();
        mayOmitLeases = omittedDeadlineMillis != Long.MAX_VALUE;
        omittedDeadlineMillis = Long.MAX_VALUE;
        return pass;
    }

    private void schedulePass() {
        if (isPassRunning || shard.isClosed()) return;
        if (nextPass.hasNotices()) passTimer.scheduleBy(pauseEndNanos);
        else if (omittedDeadlineMillis != Long.MAX_VALUE)
            passTimer.scheduleBy(Math.max(pauseEndNanos, shard.tenure.toBrokerNanos(omittedDeadlineMillis)));
    }

    private final class Pass {
        final Set<Long> sessionIds = new HashSet<>();
        boolean notifiesAllSessions;
        long startNanos;
        int pageRows;

        boolean hasNotices() {
            return notifiesAllSessions || !sessionIds.isEmpty();
        }

        void scanFirstPage() {
            scanPage(RowKeys.forTable(RowKeys.getStateTable(TaskState.LEASED)));
        }

        void scanPage(byte[] fromKey) {
            if (!shard.isClosed()) shard.operations.execute(new PageVisit(this, fromKey));
        }

        void finish() {
            long nowNanos = shard.context.getNanos();
            pauseEndNanos = nowNanos + Math.max(MIN_PAUSE_NANOS, nowNanos - startNanos);
            isPassRunning = false;
            isNotifying = false;
            mayOmitLeases = false;
            schedulePass();
        }
    }

    private final class PageVisit extends Operation {
        private final Pass pass;
        private final byte[] fromKey;

        PageVisit(Pass pass, byte[] fromKey) {
            super(shard.operations);
            this.pass = pass;
            this.fromKey = fromKey;
        }

        @Override
        public void run() {
            int maxBytes = pass.pageRows * TYPICAL_TASK_BYTES;
            if (!requireMemory(maxBytes)) return;
            ReadResult.Rows page = requireCommittedRows(
                    fromKey, RowKeys.forTable(RowKeys.getStateTable(TaskState.LEASED) + 1), pass.pageRows);
            if (page == null) return;
            page = IndexPages.limitPage(page, maxBytes);
            List<TaskRow> tasks = requireTasks(page);
            if (isWaiting()) return;
            TaskDeadlines deadlines = shard.lifecycle.deadlines;
            for (int index = 0; index < tasks.size(); index++) {
                TaskRow task = tasks.get(index);
                if (task.getState() != TaskState.LEASED) continue;
                if (deadlines.isDue(task) && !deadlines.canHoldLease(task)) {
                    byte[] retryKey = page.rows().get(index).key();
                    shard.context.timers.create(() -> pass.scanPage(retryKey)).scheduleWithin(MEMORY_RETRY_DELAY_NANOS);
                    return;
                }
                deadlines.addLease(task);
                if (pass.notifiesAllSessions || pass.sessionIds.contains(task.record.sessionId))
                    LeaseNotices.sendNotice(shard, task);
            }
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey == null) pass.finish();
            else pass.scanPage(nextKey);
        }
    }
}
