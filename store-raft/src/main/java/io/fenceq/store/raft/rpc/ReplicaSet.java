package io.fenceq.store.raft.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.store.raft.codec.WriteCodec;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of the independent Raft clusters over which a store spreads its shards. The mapping is part of the disk format.
 *
 * @param index from 0; set 0 also serves the membership
 */
public record ReplicaSet(int index, int count) {
    public static final ReplicaSet SINGLE = new ReplicaSet(0, 1);

    /** Holds no rows. The owner of its lease, in group 0 of every set, identifies the store to which the set belongs. */
    public static final int IDENTITY_SHARD = WriteCodec.MAX_SHARD_COUNT - 1;

    private static final int MAX_COUNT = 256;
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

    /** Returns the index of the set that holds {@code shard}. */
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
