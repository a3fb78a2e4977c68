package io.fenceq.core.gateway.dispatch;

import io.fenceq.core.proto.Pull;
import io.fenceq.core.proto.SessionNotice;

/**
 * A session that its worker has given up. An owner can report a lost hand-out of it at any later time, so another
 * stream of that worker receives its notices. It has no credits.
 */
final class EndedSession extends Session {
    final SessionStream stream;

    EndedSession(long id, WorkerPool pool, SessionStream stream) {
        super(id, pool);
        this.stream = stream;
    }

    @Override
    void onLeaseNotice(SessionNotice notice) {
        stream.append(notice.getSerializedSize()).addLeaseNotices(notice.getNotice());
    }

    @Override
    boolean allowsPrefetch() {
        return false;
    }

    @Override
    Pull.Builder preparePull(int requestedCredits) {
        throw new IllegalStateException("an ended session has no credits");
    }

    @Override
    void onHandOut(HandOutReader handOut, long leaseStartNanos) {}

    @Override
    void onCreditsReturned(int credits, boolean isInDoubt) {}

    @Override
    void onPullEnded() {}
}
