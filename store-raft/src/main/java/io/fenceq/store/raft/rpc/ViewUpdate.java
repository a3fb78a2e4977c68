package io.fenceq.store.raft.rpc;

import io.fenceq.store.Member;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The difference between the members whose digest is {@code baseDigest} and the view {@code version}. An update from
 * {@link #EMPTY_DIGEST} is a whole view.
 */
public record ViewUpdate(long version, long baseDigest, List<String> removedNames, List<Member> updatedMembers) {
    public static final long EMPTY_DIGEST = 0;

    public ByteBuf encode(ByteBuf output) {
        output.writeLong(version).writeLong(baseDigest);
        Lists.writeStrings(output, removedNames);
        return Lists.writeList(output, updatedMembers, member -> Members.writeMember(output, member));
    }

    public static ViewUpdate decode(ByteBuf input) {
        return new ViewUpdate(
                input.readLong(),
                input.readLong(),
                Lists.readStrings(input),
                Lists.readList(input, () -> Members.readMember(input)));
    }
}
