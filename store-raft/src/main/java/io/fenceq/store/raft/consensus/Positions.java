package io.fenceq.store.raft.consensus;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import java.util.Comparator;

/** Creates and compares {@link Position} values. */
final class Positions {
    static final Position ZERO = Position.getDefaultInstance();
    static final Comparator<Position> ORDER =
            Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

    private Positions() {}

    static Position of(long term, long index) {
        return Position.newBuilder().setTerm(term).setIndex(index).build();
    }

    static boolean isBefore(Position first, Position second) {
        return ORDER.compare(first, second) < 0;
    }

    static Position max(Position first, Position second) {
        return isBefore(first, second) ? second : first;
    }

    static Position getCandidateLastEntry(RequestVoteRequest request) {
        return of(request.getLastLogTerm(), request.getLastLogIndex());
    }

    static String format(Position position) {
        return "(term " + position.getTerm() + ", index " + position.getIndex() + ")";
    }
}
