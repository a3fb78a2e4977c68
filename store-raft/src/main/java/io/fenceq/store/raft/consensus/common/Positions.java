package io.fenceq.store.raft.consensus.common;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import java.util.Comparator;

/** Creates and compares {@link Position} values. */
public final class Positions {
    public static final Position ZERO = Position.getDefaultInstance();
    public static final Comparator<Position> ORDER =
            Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

    private Positions() {}

    public static Position of(long term, long index) {
        return Position.newBuilder().setTerm(term).setIndex(index).build();
    }

    public static boolean isBefore(Position first, Position second) {
        return ORDER.compare(first, second) < 0;
    }

    /** Returns whether a log that ends at {@code lastEntry} is too short to have {@code entry}, whose term may be 0. */
    public static boolean endsBefore(Position lastEntry, Position entry) {
        return lastEntry.getIndex() < entry.getIndex() || isBefore(lastEntry, entry);
    }

    /** Returns whether no log can have both entries. A term of 0 is unknown, and conflicts with none. */
    public static boolean areInConflict(Position first, Position second) {
        if (first.getTerm() == second.getTerm() || first.getTerm() == 0 || second.getTerm() == 0) return false;
        return Long.compare(first.getTerm(), second.getTerm()) != Long.compare(first.getIndex(), second.getIndex());
    }

    public static Position max(Position first, Position second) {
        return isBefore(first, second) ? second : first;
    }

    public static Position getCandidateLastEntry(RequestVoteRequest request) {
        return of(request.getLastLogTerm(), request.getLastLogIndex());
    }

    public static String format(Position position) {
        return "(term " + position.getTerm() + ", index " + position.getIndex() + ")";
    }
}
