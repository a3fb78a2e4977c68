package io.fenceq.store.raft.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.store.LayoutRow;
import io.fenceq.store.ReplicaSetEntry;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of the independent Raft clusters over which a new store spreads its shards. This initial mapping is part of the disk format.
 *
 * @param index from 0; set 0 also serves the membership
 */
public record ReplicaSet(int index, int count) {
    public static final ReplicaSet SINGLE = new ReplicaSet(0, 1);

    /** The owner of its lease, in group 0 of every set, identifies the store to which the set belongs. */
    public static final int IDENTITY_SHARD = LayoutRow.SLOT;

    private static final int MAX_COUNT = ReplicaSetEntry.MAX_COUNT;
    private static final Pattern TEXT_PATTERN = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

    public ReplicaSet {
        checkArgument(
                index >= 0 && index < count && count <= MAX_COUNT,
                "a replica set needs 0 <= index < count <= %s, but is %s/%s",
                MAX_COUNT,
                index,
                count);
    }

    /** Parses INDEX/COUNT. */
    public static ReplicaSet parseText(String text) {
        Matcher matcher = TEXT_PATTERN.matcher(text);
        checkArgument(matcher.matches(), "a replica set must be INDEX/COUNT, such as 0/4, but is \"%s\"", text);
        return new ReplicaSet(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }

    /** Returns the index of the set in which {@code shard} starts. */
    public int getSetIndex(int shard) {
        return shard % count;
    }

    /** Returns the group of {@code shard} within its set. */
    public int getGroup(int shard, int groupCount) {
        return shard / count % groupCount;
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }
}
