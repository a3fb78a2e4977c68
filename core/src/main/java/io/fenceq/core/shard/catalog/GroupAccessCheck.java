package io.fenceq.core.shard.catalog;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Paging;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.CallerChecks;
import io.fenceq.core.shard.GroupScope;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.row.MessageRow;
import io.fenceq.store.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks in the catalog that the caller reaches every queue of an ordering group, by counting the group's queues
 * that its selectors match. The group's shards cannot tell, because they keep only some partitions in memory.
 */
final class GroupAccessCheck {
    private final RequestOperation operation;
    private final ArrayDeque<String> remainingSelectors = new ArrayDeque<>();
    private @Nullable GroupScope scope;
    private String pageToken = "";
    private long matchCount;

    GroupAccessCheck(RequestOperation operation) {
        this.operation = operation;
    }

    /** Returns false if the operation waits or has been denied. The group must exist once {@code groupRow} is loaded. */
    boolean checkCaller(MessageRow<GroupRecord> groupRow) {
        var catalogRow = operation.requireMessage(CatalogOperation.CATALOG_KEY, CatalogRecord.parser());
        if (operation.isWaiting()) return false;
        GroupRecord group = requireNonNull(groupRow.getValue());
        if (scope == null || !scope.group().equals(group)) {
            scope = new GroupScope(
                    group,
                    requireNonNull(catalogRow.getValue()).getLastQueueId(),
                    List.copyOf(operation.request.getCaller().getSelectorsList()));
            restartCount(scope);
        }
        GroupScope checkedScope = scope;
        if (operation.shard.resources.permittedScopes.getIfPresent(checkedScope) == null) {
            while (matchCount < group.getQueueCount() && !remainingSelectors.isEmpty()) {
                countNextMatches(checkedScope);
                if (operation.isWaiting()) return false;
            }
            if (matchCount < group.getQueueCount()) {
                CallerChecks.denyGroup(operation, group);
                return false;
            }
            operation.shard.resources.permittedScopes.put(checkedScope, true);
        }
        return true;
    }

    /** Keeps only selectors that no other includes, so that no queue is counted twice. */
    private void restartCount(GroupScope newScope) {
        List<String> disjointSelectors = new ArrayList<>();
        Comparator<String> widestFirst = Comparator.<String>comparingInt(
                        selector -> Selectors.getStem(selector).length())
                .thenComparing(selector -> !Selectors.isPrefix(selector));
        for (String selector : newScope.selectors().stream().sorted(widestFirst).toList()) {
            if (!Selectors.includesSelector(disjointSelectors, selector)) disjointSelectors.add(selector);
        }
        remainingSelectors.clear();
        remainingSelectors.addAll(disjointSelectors);
        pageToken = "";
        matchCount = 0;
        operation.forgetScan();
    }

    private void countNextMatches(GroupScope checkedScope) {
        String selector = remainingSelectors.element();
        if (!Selectors.isPrefix(selector)) {
            QueueDescriptor queue = requireQueue(selector);
            if (operation.isWaiting()) return;
            if (queue != null) countQueue(checkedScope, queue);
            remainingSelectors.remove();
            return;
        }
        ReadResult.Rows page = operation.requireNames(
                RowKeys.QUEUE_NAME, Selectors.getStem(selector), pageToken, Paging.MAX_PAGE_SIZE);
        if (page == null) return;
        operation.forgetScan();
        for (ReadResult.Row row : page.rows()) {
            QueueDescriptor queue = RowValues.parseValue(QueueDescriptor.parser(), row.value());
            if (queue.getName().startsWith(Selectors.getStem(selector))) countQueue(checkedScope, queue);
            pageToken = queue.getName();
        }
        if (page.hasMore()) return;
        remainingSelectors.remove();
        pageToken = "";
    }

    private void countQueue(GroupScope checkedScope, QueueDescriptor queue) {
        boolean isMember = queue.getGroup().getGroupId() == checkedScope.group().getGroupId();
        if (isMember && queue.getQueueId() <= checkedScope.lastQueueId()) matchCount++;
    }

    @Nullable
    QueueDescriptor requireQueue(String name) {
        return operation
                .requireMessage(RowKeys.forName(RowKeys.QUEUE_NAME, name), QueueDescriptor.parser())
                .getValue();
    }
}
