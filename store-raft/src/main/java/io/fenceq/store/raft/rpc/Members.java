package io.fenceq.store.raft.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.fenceq.store.Member;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The encoding and the digest of a {@link Member}. */
public final class Members {
    private static final int MAX_FIELD_CHARS = 300;

    private Members() {}

    /** The digest of a set of members is the sum of their digests, so one change updates it in constant time. */
    public static long computeDigest(Member member) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (String text :
                List.of(member.name(), member.peerAddress(), member.httpAddress(), member.placementState())) {
            hasher.putInt(text.length()).putString(text, UTF_8);
        }
        return hasher.putLong(member.incarnation())
                .putBoolean(member.isDraining())
                .hash()
                .asLong();
    }

    static ByteBuf writeMember(ByteBuf output, Member member) {
        Frames.writeString(output, member.name()).writeLong(member.incarnation());
        Frames.writeString(output, member.peerAddress());
        Frames.writeString(output, member.httpAddress()).writeBoolean(member.isDraining());
        return Frames.writeString(output, member.placementState());
    }

    static Member readMember(ByteBuf input) {
        return new Member(
                readField(input, MAX_FIELD_CHARS),
                input.readLong(),
                readField(input, MAX_FIELD_CHARS),
                readField(input, MAX_FIELD_CHARS),
                input.readBoolean(),
                readField(input, Member.MAX_PLACEMENT_STATE_CHARS));
    }

    private static String readField(ByteBuf input, int maxChars) {
        String text = Frames.readString(input);
        if (text.length() > maxChars || text.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException(
                    "this field of a member must have at most " + maxChars + " characters and no control characters");
        }
        return text;
    }
}
