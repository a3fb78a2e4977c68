package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceq.core.format.FeedRows;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.FeedRecord;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.WriteOperation;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows of all change feeds, decoded. Expired events stay. */
final class CommittedFeeds {
    /** {@code sequence} is the event's position among those of all shards, in commit order. */
    record Entry(GroupEvent event, long expiresAtMillis, int sequence) {}

    /** One shard's part of a feed, or of the feeds of a group. */
    record Part(int shard, long id) {}

    final Map<String, GroupRecord> groupsByName = new HashMap<>();
    final ListMultimap<Part, Entry> entriesByFeed = ArrayListMultimap.create();
    final Map<Part, FeedRecord> recordsByGroup = new HashMap<>();

    // Of the latest commit.
    final ListMultimap<Long, Entry> newEntriesByFeedId = ArrayListMultimap.create();
    final Map<Long, FeedRecord> replacedRecordsByGroupId = new HashMap<>();

    FeedRecord getRecord(int shard, long groupId) {
        return recordsByGroup.getOrDefault(new Part(shard, groupId), FeedRecord.getDefaultInstance());
    }

    static boolean isFeedRow(byte[] key) {
        return key[0] == RowKeys.EVENTS || FeedRows.isRecordKey(key);
    }

    void applyCommit(WriteOperation.Commit commit) {
        newEntriesByFeedId.clear();
        replacedRecordsByGroupId.clear();
        commit.mutations().forEach(new Mutations.Visitor() {
            @Override
            public void put(byte[] key, byte[] value, long expiresAtMillis) {
                if (key[0] == RowKeys.EVENTS) {
                    addEvents(
                            new Part(commit.shard(), ByteBuffer.wrap(key).getLong(1)),
                            FeedRows.getFirstOffset(key),
                            value,
                            expiresAtMillis);
                } else if (FeedRows.isRecordKey(key)) {
                    long groupId = FeedRows.getGroupId(key);
                    replacedRecordsByGroupId.put(groupId, getRecord(commit.shard(), groupId));
                    recordsByGroup.put(
                            new Part(commit.shard(), groupId), CommittedState.parse(FeedRecord.parser(), value));
                } else if (key[0] == RowKeys.GROUP_NAME) {
                    GroupRecord group = CommittedState.parse(GroupRecord.parser(), value);
                    groupsByName.put(group.getName(), group);
                }
            }

            @Override
            public void delete(byte[] key) {
                checkInvariant(!isFeedRow(key), "shard=%s deleted a row of a feed", commit.shard());
                if (key[0] == RowKeys.GROUP_NAME) groupsByName.remove(new String(key, 1, key.length - 1, UTF_8));
            }
        });
    }

    private void addEvents(Part feed, long firstOffset, byte[] value, long expiresAtMillis) {
        List<Entry> entries = entriesByFeed.get(feed);
        checkInvariant(
                firstOffset == entries.size(),
                "%s has %s events, but got offset=%s",
                feed,
                entries.size(),
                firstOffset);
        checkInvariant(
                entries.isEmpty() || entries.get(entries.size() - 1).expiresAtMillis <= expiresAtMillis,
                "%s would expire out of order",
                feed);
        for (var input = new FieldReader(value, 0, value.length); input.hasRemaining(); ) {
            int outerEndOffset = input.enterDelimitedMessage();
            var entry = new Entry(
                    input.parseFrom(input.getPosition(), GroupEvent.parser()), expiresAtMillis, entriesByFeed.size());
            input.exitMessage(outerEndOffset);
            entries.add(entry);
            newEntriesByFeedId.put(feed.id, entry);
        }
    }
}
