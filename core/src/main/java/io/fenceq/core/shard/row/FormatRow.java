package io.fenceq.core.shard.row;

import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.store.Mutations;

/** The first row of a shard. If it is not current, the next commit replaces it; it requests no commit itself. */
public final class FormatRow implements Preloadable {
    private boolean isCurrent;
    private boolean areTimersMigrated;
    private boolean areLabelsCopied;
    private long originalClusterId;

    public FormatRow(boolean isStored) {
        isCurrent = isStored;
        areLabelsCopied = !isStored;
    }

    public void setStoredRecord(FormatRecord format) {
        areTimersMigrated = format.getAreTimersMigrated();
        areLabelsCopied = format.getAreLabelsCopied();
        originalClusterId = format.getOriginalClusterId();
        isCurrent = format.getVersion() == RowKeys.FORMAT_VERSION;
    }

    /** See {@code FormatRecord.original_cluster_id}. */
    public long getOriginalClusterId() {
        return originalClusterId;
    }

    public boolean areTimersMigrated() {
        return areTimersMigrated;
    }

    public void finishTimerMigration() {
        isCurrent &= areTimersMigrated;
        areTimersMigrated = true;
    }

    public boolean areLabelsCopied() {
        return areLabelsCopied;
    }

    public void finishLabelMigration() {
        isCurrent &= areLabelsCopied;
        areLabelsCopied = true;
    }

    @Override
    public int preloadMemory() {
        return isCurrent ? 1 : 0;
    }

    public void encodeChanges(Mutations.Builder mutations) {
        if (isCurrent) return;
        var format = FormatRecord.newBuilder()
                .setVersion(RowKeys.FORMAT_VERSION)
                .setAreTimersMigrated(areTimersMigrated)
                .setAreLabelsCopied(areLabelsCopied)
                .setOriginalClusterId(originalClusterId)
                .build();
        mutations.put(RowKeys.forTable(RowKeys.FORMAT), format.toByteArray(), Mutations.NEVER_EXPIRES);
        isCurrent = true;
    }
}
