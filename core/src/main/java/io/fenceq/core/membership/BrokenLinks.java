package io.fenceq.core.membership;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Chooses the brokers that take no shards, so that all others reach each other. */
final class BrokenLinks {
    private BrokenLinks() {}

    /**
     * Returns the incarnations of a greedy vertex cover of the reported links. It has at most half of {@code peers},
     * because so many reports point to a failure that moving shards would not repair.
     */
    static Set<Long> selectExcludedPeers(List<Peer> peers) {
        MutableGraph<Long> reports = GraphBuilder.directed().build();
        for (Peer peer : peers) reports.addNode(peer.getIncarnation());
        for (Peer peer : peers) {
            for (long target : peer.state().getUnreachableIncarnationsList()) {
                if (target != peer.getIncarnation() && reports.nodes().contains(target)) {
                    reports.putEdge(peer.getIncarnation(), target);
                }
            }
        }
        Set<Long> excluded = new HashSet<>();
        while (!reports.edges().isEmpty() && excluded.size() < peers.size() / 2) {
            long worst = reports.nodes().stream()
                    .max(Comparator.comparingInt(reports::degree).thenComparingInt(reports::inDegree))
                    .orElseThrow();
            reports.removeNode(worst);
            excluded.add(worst);
        }
        return excluded;
    }
}
