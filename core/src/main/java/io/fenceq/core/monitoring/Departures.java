package io.fenceq.core.monitoring;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.proto.Departure;
import io.fenceq.protocol.v1.LostBroker;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The brokers that have recently left the membership view, and have neither returned nor been replaced. A broker with a
 * new name replaces one lost broker as soon as it takes shards.
 */
public final class Departures {
    private static final long RETENTION_NANOS = 3_600 * SECOND;
    private static final int MAX_COUNT = 256;

    private record Entry(Member member, long departureNanos) {}

    private final Context context;
    private final Map<String, Entry> entriesByName = new LinkedHashMap<>();
    /** The members with new names that have yet to take shards. */
    private Set<String> startingNames = new HashSet<>();

    public Departures(Context context) {
        this.context = context;
    }

    public void recordViewChange(MembershipView previousView, MembershipView view) {
        long nowNanos = context.getNanos();
        for (Member member : previousView.members()) entriesByName.put(member.name(), new Entry(member, nowNanos));
        Set<String> previousStartingNames = startingNames;
        startingNames = new HashSet<>();
        int replacementCount = 0;
        for (Member member : view.members()) {
            boolean isKnown = entriesByName.remove(member.name()) != null;
            if (isKnown && !previousStartingNames.contains(member.name())) continue;
            if (member.isDraining()) startingNames.add(member.name());
            else replacementCount++;
        }
        removeLatestLosses(replacementCount);
        while (entriesByName.size() > MAX_COUNT)
            entriesByName.remove(entriesByName.keySet().iterator().next());
    }

    /** The latest, so that a broker which started after the earlier ones removes the same. */
    private void removeLatestLosses(int count) {
        List<String> lostNames = entriesByName.values().stream()
                .filter(entry -> !entry.member.isDraining())
                .map(entry -> entry.member.name())
                .toList();
        lostNames
                .subList(Math.max(0, lostNames.size() - count), lostNames.size())
                .forEach(entriesByName::remove);
    }

    public List<Departure> listDepartures() {
        long nowNanos = context.getNanos();
        entriesByName.values().removeIf(entry -> nowNanos - entry.departureNanos >= RETENTION_NANOS);
        return entriesByName.values().stream()
                .map(entry -> Departure.newBuilder()
                        .setWasDraining(entry.member.isDraining())
                        .setBroker(LostBroker.newBuilder()
                                .setName(entry.member.name())
                                .setAddress(entry.member.httpAddress())
                                .setElapsedMillis((nowNanos - entry.departureNanos) / MILLISECOND))
                        .build())
                .toList();
    }
}
