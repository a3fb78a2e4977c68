package io.fenceq.core.gateway.routing;

import io.fenceq.core.membership.OwnerThread;
import io.fenceq.core.proto.UnreachablePeers;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps connecting to the members whose links have failed, and reports those that stay silent to this gateway's broker.
 * Placement then takes the shards from one end of each such link.
 */
final class LinkFailures {
    /**
     * In checks of 100 ms. It is below a call's timeout, and exceeds the time in which a dead or paused broker leaves the view.
     * That time grows with the cluster. Reports of several such brokers would exclude the healthy reporter instead.
     */
    private static final int SILENT_CHECKS_BEFORE_REPORT = 30;

    final SilenceTimeout timeout = new SilenceTimeout();
    private final Router router;
    private final Map<Long, Integer> silentCheckCountsByIncarnation = new LinkedHashMap<>();
    private List<Long> unreachableIncarnations = List.of();

    LinkFailures(Router router) {
        this.router = router;
    }

    void recordFailure(long incarnation, int silentCheckCount) {
        if (incarnation == router.membership.getIncarnation()) return;
        silentCheckCountsByIncarnation.putIfAbsent(incarnation, silentCheckCount);
    }

    void recordFirstFrame(long incarnation) {
        silentCheckCountsByIncarnation.remove(incarnation);
    }

    boolean hasFailed(long incarnation) {
        return silentCheckCountsByIncarnation.containsKey(incarnation);
    }

    /** Returns whether all links to other brokers have failed. With only one, that owner is the likelier cause. */
    boolean haveAllPeersFailed() {
        return silentCheckCountsByIncarnation.size() > 1
                && router.getLinks().stream()
                        .map(link -> link.incarnation)
                        .allMatch(peer -> peer == router.membership.getIncarnation() || hasFailed(peer));
    }

    /** Returns whether placement has excluded this broker, and kept one that this gateway does not reach. */
    boolean isCutOff() {
        return router.membership.isExcluded(router.membership.getIncarnation())
                && !unreachableIncarnations.stream().allMatch(router.membership::isExcluded);
    }

    void checkPeers() {
        timeout.finishCheck(router.getLinks().size());
        if (silentCheckCountsByIncarnation.isEmpty() && unreachableIncarnations.isEmpty()) return;
        silentCheckCountsByIncarnation.keySet().removeIf(incarnation -> !router.membership.isMember(incarnation));
        int maxCheckCount = Math.max(
                timeout.getCheckCount(),
                SILENT_CHECKS_BEFORE_REPORT
                        * MembershipView.getHeartbeatFactor(
                                router.membership.getView().members().size()));

        silentCheckCountsByIncarnation.replaceAll((incarnation, count) -> advanceCount(count, maxCheckCount));
        boolean hasReported = !unreachableIncarnations.isEmpty();
        unreachableIncarnations = silentCheckCountsByIncarnation.entrySet().stream()
                .filter(entry -> entry.getValue() >= maxCheckCount)
                .map(Map.Entry::getKey)
                .toList();
        boolean needsReport = hasReported || !unreachableIncarnations.isEmpty();
        for (Member member : router.membership.getView().members()) {
            if (hasFailed(member.incarnation())) {
                router.membership.listOwnerThreads(member).forEach(router::openLink);
            } else if (needsReport && member.incarnation() == router.membership.getIncarnation()) {
                // Repeated with each check, because a report ends with its link.
                OwnerLink link = router.openLink(new OwnerThread(member, 0));
                if (link == null) continue;
                link.append()
                        .setUnreachablePeers(UnreachablePeers.newBuilder().addAllIncarnations(unreachableIncarnations));
            }
        }
    }

    /**
     * A report ends only with a frame from its peer. None begins while the store is silent too, because this broker is then the likelier
     * cause. At its return, the report would exclude whichever healthy peer it reconnects to last.
     */
    private int advanceCount(int count, int maxCheckCount) {
        if (count == Integer.MAX_VALUE) return count;
        if (!router.membership.isViewFresh()) return 0;
        return count >= maxCheckCount - 1 ? Integer.MAX_VALUE : count + 1;
    }
}
