package io.fenceq.core.membership;

import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.core.proto.PlacementState;
import io.fenceq.store.Member;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;

/** A member and its decoded placement state. */
record Peer(Member member, PlacementState state) {
    static Peer decode(Member member) {
        try {
            return new Peer(member, PlacementState.parseFrom(Base64.getDecoder().decode(member.placementState())));
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            // Every broker reads every member, so one malformed state must not stop them.
            return new Peer(member, PlacementState.getDefaultInstance());
        }
    }

    static Member encode(Member member, boolean isDraining, PlacementState state) {
        return new Member(
                member.name(),
                member.incarnation(),
                member.peerAddress(),
                member.httpAddress(),
                isDraining,
                Base64.getEncoder().encodeToString(state.toByteArray()));
    }

    List<OwnerThread> listOwnerThreads() {
        int count = Ints.constrainToRange(state.getOwnerThreadCount(), 1, OwnerThread.MAX_COUNT_PER_BROKER);
        return IntStream.range(0, count)
                .mapToObj(index -> new OwnerThread(member, index))
                .toList();
    }

    /** Returns -1 if there is none. */
    int getClaimedGroup() {
        return state.hasClaimedGroup() ? state.getClaimedGroup() : -1;
    }

    int getCapacity() {
        return Math.max(1, state.getCapacity());
    }

    int getZonePriority() {
        return state.getZonePriority();
    }

    long getIncarnation() {
        return member.incarnation();
    }
}
