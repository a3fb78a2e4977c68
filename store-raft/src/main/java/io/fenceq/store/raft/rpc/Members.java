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
        for (String text : List.of(member.name(), member.peerAddress(), member.httpAddress())) {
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
        return Frames.writeString(output, member.httpAddress()).writeBoolean(member.isDraining());
    }

    static Member readMember(ByteBuf input) {
        return new Member(readField(input), input.readLong(), readField(input), readField(input), input.readBoolean());
    }

    private static String readField(ByteBuf input) {
        String text = Frames.readString(input);
        if (text.length() > MAX_FIELD_CHARS || text.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException("a member's name and addresses must have at most " + MAX_FIELD_CHARS
                    + " characters and no control characters");
        }
        return text;
    }
}
