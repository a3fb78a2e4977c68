package io.fenceq.simulation.runtime;

import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.StoreLayout;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The store's soft state of live brokers. */
final class SimulatedMembership {
    private static final long MEMBER_TIMEOUT_NANOS = 1_500 * Scheduler.MILLI;

    private record Registration(Member member, Object connection, long heartbeatNanos) {}

    private final Scheduler scheduler;
    private final Consumer<MembershipView> publisher;
    private final Map<String, Registration> registrationsByName = new TreeMap<>();
    private MembershipView view = new MembershipView(1, List.of());

    SimulatedMembership(Scheduler scheduler, Consumer<MembershipView> publisher) {
        this.scheduler = scheduler;
        this.publisher = publisher;
    }

    MembershipView getView() {
        return view;
    }

    void setLayout(StoreLayout layout) {
        view = new MembershipView(view.version() + 1, view.members(), layout);
        scheduler.trace(() -> "store view " + view.version() + " " + layout);
        publisher.accept(view);
    }

    void register(Member member, Object connection) {
        long nowNanos = scheduler.getTimeNanos();
        registrationsByName.put(member.name(), new Registration(member, connection, nowNanos));
        expireMembers();
    }

    /** Returns whether another process with the name of {@code member} still sends heartbeats. */
    boolean isNameTaken(Member member) {
        if (view.hasOtherIncarnation(member)) expireMembers();
        return view.hasOtherIncarnation(member);
    }

    private void expireMembers() {
        long nowNanos = scheduler.getTimeNanos();
        long timeoutNanos = MEMBER_TIMEOUT_NANOS * MembershipView.getHeartbeatFactor(registrationsByName.size());
        removeIf(other -> nowNanos - other.heartbeatNanos() > timeoutNanos);
    }

    void removeConnection(Object connection) {
        removeIf(other -> other.connection() == connection);
    }

    void evict(String name) {
        removeIf(other -> other.member().name().equals(name));
    }

    private void removeIf(Predicate<Registration> isRemoved) {
        registrationsByName.values().removeIf(isRemoved);
        List<Member> members =
                registrationsByName.values().stream().map(Registration::member).toList();
        if (members.equals(view.members())) return;
        view = new MembershipView(view.version() + 1, members, view.layout());
        scheduler.trace(() -> "store view " + view.version() + " "
                + members.stream()
                        .map(other -> other.name() + (other.isDraining() ? "(draining)" : ""))
                        .toList());
        publisher.accept(view);
    }
}
