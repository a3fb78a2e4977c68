package io.fenceq.core.membership;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Chooses the brokers that take no shards, so that all others reach each other. It runs with every view. */
final class BrokenLinks {
    private BrokenLinks() {}

    /**
     * Returns the incarnations of a greedy vertex cover of the reported links. One of {@code peers} always
     * remains, because a broker with all shards needs no link.
     */
    static Set<Long> selectExcludedPeers(List<Peer> peers) {
        Long2IntMap indexesByIncarnation = new Long2IntOpenHashMap(peers.size());
        for (int index = 0; index < peers.size(); index++)
            indexesByIncarnation.put(peers.get(index).getIncarnation(), index);
        IntList[] targets = new IntList[peers.size()];
        IntList[] reporters = new IntList[peers.size()];
        Arrays.setAll(targets, index -> new IntArrayList());
        Arrays.setAll(reporters, index -> new IntArrayList());
        for (int index = 0; index < peers.size(); index++) {
            for (long incarnation : peers.get(index).state().getUnreachableIncarnationsList()) {
                int target = indexesByIncarnation.getOrDefault(incarnation, index);
                if (target == index) continue;
                targets[index].add(target);
                reporters[target].add(index);
            }
        }
        int[] inDegrees = Arrays.stream(reporters).mapToInt(IntList::size).toArray();
        int[] degrees = new int[peers.size()];
        Arrays.setAll(degrees, index -> inDegrees[index] + targets[index].size());
        for (int index = 0; index < peers.size(); index++) {
            // Stands for the links that the report omits, which only this broker's exclusion is sure to cover.
            if (peers.get(index).state().getIsCutOffFromMajority()) degrees[index] += 2 * peers.size();
        }

        Set<Long> excluded = new HashSet<>();
        while (excluded.size() < peers.size() - 1) {
            int worst = 0;
            for (int index = 1; index < degrees.length; index++) {
                boolean isTied = degrees[index] == degrees[worst];
                if (isTied ? inDegrees[index] > inDegrees[worst] : degrees[index] > degrees[worst]) worst = index;
            }
            if (degrees[worst] <= 0) break;
            excluded.add(peers.get(worst).getIncarnation());
            degrees[worst] = 0;
            reporters[worst].forEach(reporter -> degrees[reporter]--);
            targets[worst].forEach(target -> {
                degrees[target]--;
                inDegrees[target]--;
            });
        }
        return excluded;
    }
}
