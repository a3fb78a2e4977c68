package io.fenceq.core.shard.catalog;

import io.fenceq.core.common.Paging;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.store.ReadResult;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Finds a superset of the shards of the queues that match a list of selectors and exist when it starts. */
public final class SelectedShardsOperation extends Operation {
    /** Bounds the reads. So many queues are assumed to lie in all shards. */
    private static final int MAX_QUEUE_COUNT = 65_536;

    private final int shardCount;
    private final ArrayDeque<String> remainingSelectors;
    private final Consumer<BitSet> onShards;
    private final BitSet shards = new BitSet();
    private String pageToken = "";
    private int queueCount;

    private SelectedShardsOperation(Shard catalog, List<String> selectors, Consumer<BitSet> onShards) {
        super(catalog.operations);
        this.onShards = onShards;
        shardCount = catalog.context.layout.getShardCount();
        remainingSelectors = new ArrayDeque<>(selectors);
    }

    /** Does not call {@code onShards} if {@code catalog} closes first. */
    public static void findShards(Shard catalog, List<String> selectors, Consumer<BitSet> onShards) {
        catalog.operations.execute(new SelectedShardsOperation(catalog, selectors, onShards));
    }

    @Override
    public void run() {
        while (!remainingSelectors.isEmpty() && shards.cardinality() < shardCount) {
            String selector = remainingSelectors.element();
            if (Selectors.isPrefix(selector)) readPage(Selectors.getStem(selector));
            else readQueue(selector);
            if (isWaiting()) return;
        }
        onShards.accept(shards);
    }

    private void readQueue(String name) {
        var row = requireMessage(RowKeys.forName(RowKeys.QUEUE_NAME, name), QueueDescriptor.parser());
        if (isWaiting()) return;
        QueueDescriptor queue = row.getValue();
        if (queue != null) addQueue(queue);
        remainingSelectors.remove();
    }

    private void readPage(String prefix) {
        ReadResult.Rows page = requireNames(RowKeys.QUEUE_NAME, prefix, pageToken, Paging.MAX_PAGE_SIZE);
        if (page == null) return;
        forgetScan();
        for (ReadResult.Row row : page.rows()) {
            QueueDescriptor queue = RowValues.parseValue(QueueDescriptor.parser(), row.value());
            addQueue(queue);
            pageToken = queue.getName();
        }
        if (page.hasMore()) return;
        remainingSelectors.remove();
        pageToken = "";
    }

    private void addQueue(QueueDescriptor queue) {
        if (++queueCount > MAX_QUEUE_COUNT) shards.set(0, shardCount);
        else GroupPlacement.addShards(queue.getGroup(), shardCount, shards);
    }
}
