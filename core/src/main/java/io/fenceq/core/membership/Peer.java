package io.fenceq.core.membership;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.core.proto.PlacementState;
import io.fenceq.store.Member;
import java.util.Base64;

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

    long getIncarnation() {
        return member.incarnation();
    }
}
