package io.fenceq.core.shard.catalog;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.fenceq.core.common.Paging;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.store.ReadResult;
import java.util.Collection;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One page of a catalog table, in name order. The rows of names that share {@link RowKeys#MAX_NAME_BYTES} characters are in
 * the order of their digests, so all of them are read before one is listed.
 */
final class NamePage<M extends Message> {
    private static final int MAX_BYTES = 1 << 20;

    record Table<M>(byte id, Parser<M> parser, Function<M, String> toName) {}

    private final Table<M> table;
    private final String prefix;
    private final String pageToken;
    private final int pageSize;
    private final TreeMap<String, M> valuesByName = new TreeMap<>();
    private byte[] fromKey;
    private int scanRowCount;
    private long byteCount;
    private @Nullable String firstOmittedName;
    private boolean hasUnreadRows;

    /** {@code pageToken} is the previous page's last name. */
    NamePage(Table<M> table, String prefix, String pageToken, int pageSize) {
        this.table = table;
        this.prefix = prefix;
        this.pageToken = pageToken;
        this.pageSize = Paging.getPageSize(pageSize);
        scanRowCount = this.pageSize;
        fromKey = pageToken.compareTo(prefix) < 0
                ? RowKeys.forNamePrefix(table.id, prefix)
                : RowKeys.getNextKey(RowKeys.forNamePrefix(table.id, pageToken));
    }

    /** Returns false if {@code operation} must wait, and then call this again. */
    boolean requireRows(Operation operation) {
        byte[] toKey = RowKeys.getPrefixEnd(RowKeys.forNamePrefix(table.id, prefix));
        for (ReadResult.Rows page; (page = operation.requireScan(fromKey, toKey, scanRowCount)) != null; ) {
            String lastName = "";
            for (ReadResult.Row row : page.rows()) {
                M value = RowValues.parseValue(table.parser, row.value());
                lastName = table.toName.apply(value);
                addValue(lastName, value);
                fromKey = RowKeys.getNextKey(row.key());
            }
            if (!page.hasMore()) return true;
            // Every name up to this one has been read.
            String stem = lastName.substring(0, Math.min(lastName.length(), RowKeys.MAX_NAME_BYTES));
            if (valuesByName.floorKey(stem) != null) {
                valuesByName.tailMap(stem, false).clear();
                hasUnreadRows = true;
                return true;
            }
            scanRowCount = Paging.MAX_PAGE_SIZE;
            operation.forgetScan();
        }
        return false;
    }

    Collection<M> getValues() {
        return valuesByName.values();
    }

    /** Returns the empty string on the last page. */
    String getNextPageToken() {
        return hasUnreadRows || firstOmittedName != null ? valuesByName.lastKey() : "";
    }

    private void addValue(String name, M value) {
        if (!name.startsWith(prefix) || name.compareTo(pageToken) <= 0) return;
        if (firstOmittedName != null && name.compareTo(firstOmittedName) > 0) return;
        valuesByName.put(name, value);
        byteCount += value.getSerializedSize();
        while (valuesByName.size() > pageSize || byteCount > MAX_BYTES) {
            firstOmittedName = valuesByName.lastKey();
            byteCount -= requireNonNull(valuesByName.remove(firstOmittedName)).getSerializedSize();
        }
    }
}
