package io.fenceq.store.raft.rpc;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fenceq.store.Member;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The difference between the members and layout whose digest is {@code baseDigest} and the view {@code version}. An update from
 * {@link #EMPTY_DIGEST} is a whole view.
 *
 * @param layout the stored layout, or no bytes if it is unchanged or there is none
 */
public record ViewUpdate(
        long version, long baseDigest, List<String> removedNames, List<Member> updatedMembers, ByteString layout) {
    public static final long EMPTY_DIGEST = 0;

    public ViewUpdate(long version, long baseDigest, List<String> removedNames, List<Member> updatedMembers) {
        this(version, baseDigest, removedNames, updatedMembers, ByteString.EMPTY);
    }

    /** Returns what {@code layout} adds to the digest of a view's members. */
    public static long computeDigest(ByteString layout) {
        return layout.isEmpty()
                ? EMPTY_DIGEST
                : Hashing.murmur3_128().hashBytes(layout.asReadOnlyByteBuffer()).asLong();
    }

    public ByteBuf encode(ByteBuf output) {
        output.writeLong(version).writeLong(baseDigest);
        Lists.writeStrings(output, removedNames);
        Lists.writeList(output, updatedMembers, member -> Members.writeMember(output, member));
        return Lists.writeBytes(output, layout);
    }

    public static ViewUpdate decode(ByteBuf input) {
        return new ViewUpdate(
                input.readLong(),
                input.readLong(),
                Lists.readStrings(input),
                Lists.readList(input, () -> Members.readMember(input)),
                Lists.readBytes(input));
    }
}
