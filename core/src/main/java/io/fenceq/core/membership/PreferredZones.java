package io.fenceq.core.membership;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Keeps the shards in the store's leader zones. See journal/regions.md. */
final class PreferredZones {
    private PreferredZones() {}

    /**
     * Returns the {@code peers} of the highest zone priority. Those of the next priority are included if they are over twice
     * as many, so that a zone's last or first running broker does not get the whole load.
     */
    static List<Peer> selectPeers(List<Peer> peers) {
        var countsByPriority = new TreeMap<Integer, Long>(Comparator.reverseOrder());
        countsByPriority.putAll(
                peers.stream().collect(Collectors.groupingBy(Peer::getZonePriority, Collectors.counting())));
        long selectedCount = 0;
        for (var entry : countsByPriority.entrySet()) {
            if (2 * selectedCount >= entry.getValue())
                return peers.stream()
                        .filter(peer -> peer.getZonePriority() > entry.getKey())
                        .toList();
            selectedCount += entry.getValue();
        }
        return peers;
    }
}
