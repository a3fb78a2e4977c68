package io.fenceq.core.shard.feed;

import io.fenceq.core.proto.FeedRecord;
import io.fenceq.core.proto.FeedSettings;
import io.fenceq.protocol.wire.FieldWriter;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of an ordering group's change feed.
 *
 * <p>Invariant: offsets are consecutive, and rows expire in the order of their offsets. So the store has a suffix of the
 * events, and a reader that does not find its offset there has missed some.
 */
public final class Feed {
    /** Rows expire in this many steps per retention period, so a reader that starts at the oldest event has time to get ahead. */
    private static final int EXPIRY_STEP_COUNT = 8;

    final long groupId;
    FeedSettings settings;
    long endOffset;
    long committedOffset;
    boolean isChanged;

    /** The sequence of the latest commit that writes the record. */
    long writeSequence;

    /** Maintained by {@link FeedCache}. */
    boolean isPinned;

    /** The last row of the open batch. */
    Feeds.@Nullable EventRow openRow;

    private long expiryMillis;

    Feed(long groupId, FeedRecord record) {
        this.groupId = groupId;
        settings = record.getSettings();
        endOffset = record.getEndOffset();
        committedOffset = endOffset;
        expiryMillis = record.getExpiryMillis();
    }

    /** Returns 0 if the feed is off. */
    public long getId() {
        return settings.getFeedId();
    }

    /** Returns the offset after the last event, which may be in the open batch. */
    public long getEndOffset() {
        return endOffset;
    }

    /** Returns the offset after the last event whose commit is confirmed. */
    public long getCommittedOffset() {
        return committedOffset;
    }

    void setSettings(FeedSettings newSettings) {
        if (newSettings.getFeedId() != getId()) {
            endOffset = 0;
            committedOffset = 0;
            expiryMillis = 0;
            openRow = null;
        }
        settings = newSettings;
    }

    /** Returns the expiry of a row that is begun at the shard time {@code nowMillis}. */
    long advanceExpiry(long nowMillis) {
        long stepMillis = settings.getRetentionMillis() / EXPIRY_STEP_COUNT;
        expiryMillis =
                Math.max(expiryMillis, ((nowMillis + settings.getRetentionMillis()) / stepMillis + 1) * stepMillis);
        return expiryMillis;
    }

    void writeRecord(FieldWriter output) {
        int lengthOffset = output.beginMessage(FeedRecord.SETTINGS_FIELD_NUMBER);
        output.writeVarint(FeedSettings.VERSION_FIELD_NUMBER, settings.getVersion());
        output.writeVarint(FeedSettings.FEED_ID_FIELD_NUMBER, getId());
        output.writeVarint(FeedSettings.RETENTION_MILLIS_FIELD_NUMBER, settings.getRetentionMillis());
        if (settings.getRequiresClusterId()) output.writeBool(FeedSettings.REQUIRES_CLUSTER_ID_FIELD_NUMBER, true);
        output.endMessage(lengthOffset);
        output.writeVarint(FeedRecord.END_OFFSET_FIELD_NUMBER, endOffset);
        output.writeVarint(FeedRecord.EXPIRY_MILLIS_FIELD_NUMBER, expiryMillis);
    }
}
