package io.fenceq.store.raft.consensus.members;

import com.google.common.collect.Sets;
import io.fenceq.store.raft.consensus.ConsensusProto.ChangeMembersRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.ChangeMembersResponse;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.status.PeerLinks;
import io.fenceq.store.raft.consensus.status.StatusPoller;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds and removes replicas of a group that this replica leads. A deterministic state machine for one thread.
 *
 * <p>A change runs as steps of joint consensus. Each keeps a majority of the members before it: a removed replica does not
 * campaign once it has the final configuration, and votes for no shorter log, so the others must not depend on its vote.
 * And after each, at least half of the members have caught up, so that a crash cannot look like the loss of a majority.
 */
public final class MemberChanges {
    private static final Logger LOG = LoggerFactory.getLogger(MemberChanges.class);

    /** How long a change waits between two steps for members to catch up. */
    private static final int MAX_WAIT_TICKS = 30_000 / Ticks.TICK_MILLIS;

    /** Raft's operations on a leader. They fail on any other replica. */
    public interface Leader {
        List<String> getMembers();

        /** Lets new members catch up, and then runs joint consensus. {@code callback} gets the failure, or null. */
        void changeMembers(Set<String> members, Consumer<@Nullable String> callback);

        void appendEmptyEntry();
    }

    private final int group;
    private final String nodeName;
    private final Leader leader;
    private final PeerLinks links;
    private final StatusPoller poller;
    private ChangeMembersRequest lastRequest = ChangeMembersRequest.getDefaultInstance();
    private CompletableFuture<ChangeMembersResponse> lastChange =
            CompletableFuture.completedFuture(ChangeMembersResponse.getDefaultInstance());

    private Set<String> members = Set.of();
    private Set<String> finalMembers = Set.of();
    private boolean isStepRunning;
    private int waitTicks;

    public MemberChanges(int group, String nodeName, Leader leader, PeerLinks links, StatusPoller poller) {
        this.group = group;
        this.nodeName = nodeName;
        this.leader = leader;
        this.links = links;
        this.poller = poller;
    }

    /** A repeated request waits for the change that is running, which can take as long as a copy of the state. */
    public CompletableFuture<ChangeMembersResponse> changeMembers(ChangeMembersRequest request) {
        if (!lastChange.isDone()) {
            return request.equals(lastRequest)
                    ? lastChange
                    : CompletableFuture.failedFuture(new IOException("Another change of the replicas is running"));
        }
        Set<String> oldMembers = new TreeSet<>(leader.getMembers());
        Set<String> newMembers = new TreeSet<>(oldMembers);
        newMembers.addAll(request.getAddedNamesList());
        request.getRemovedNamesList().forEach(newMembers::remove);
        finalMembers = newMembers;
        String refusal = findRefusal(oldMembers, newMembers);
        if (refusal != null) {
            return CompletableFuture.completedFuture(ChangeMembersResponse.newBuilder()
                    .setRefusal(describeChange() + " is refused: " + refusal)
                    .build());
        }
        LOG.info("{}", describeChange());
        lastRequest = request;
        lastChange = new CompletableFuture<>();
        members = oldMembers;
        startStep(planStep());
        return lastChange;
    }

    private String describeChange() {
        return "Changing the replicas of group " + group + " to " + finalMembers;
    }

    /** Returns the members after the next step, or the current ones if it must wait. */
    private Set<String> planStep() {
        Set<String> next = new TreeSet<>(members);
        Set<String> leaving = Sets.difference(members, finalMembers);
        leaving.stream()
                .filter(name -> !isCaughtUp(name))
                .limit((members.size() - 1) / 2)
                .forEach(next::remove);
        long maxAddedCount = 2 * countCaughtUp(next) - next.size();
        // The current majority may depend on a leaving member that has not caught up.
        if (maxAddedCount <= 0) return members;
        Sets.difference(finalMembers, members).stream().limit(maxAddedCount).forEach(next::add);
        if (!next.equals(members) || !members.containsAll(finalMembers)) return next;
        leaving.stream().min(Comparator.comparing(nodeName::equals)).ifPresent(next::remove); // The leader leaves last.
        return 2 * countCaughtUp(next) > next.size() ? next : members;
    }

    private void startStep(Set<String> nextMembers) {
        isStepRunning = true;
        waitTicks = 0;
        leader.changeMembers(nextMembers, failure -> {
            isStepRunning = false;
            members = nextMembers;
            if (failure != null) {
                failChange(failure);
            } else if (members.equals(finalMembers)) {
                lastChange.complete(ChangeMembersResponse.getDefaultInstance());
            }
        });
    }

    private void failChange(String reason) {
        lastChange.completeExceptionally(new IOException(describeChange() + " failed: " + reason));
    }

    private boolean isCaughtUp(String name) {
        return name.equals(nodeName) || poller.isPeerCaughtUp(name);
    }

    private long countCaughtUp(Set<String> names) {
        return names.stream().filter(this::isCaughtUp).count();
    }

    private @Nullable String findRefusal(Set<String> oldMembers, Set<String> newMembers) {
        if (newMembers.size() == 1 && oldMembers.size() > 1) {
            // Restarted during that change, the library would take the remaining replica's whole log as committed.
            return "a group cannot shrink to a single replica";
        }
        List<String> healthyMembers = new ArrayList<>();
        for (String name : newMembers) {
            if (isCaughtUp(name)) {
                healthyMembers.add(name);
            } else if (!oldMembers.contains(name)) {
                if (!links.isResponsive(name)) {
                    return "node " + name + " is not running, or has no current replica in its --nodes";
                }
                healthyMembers.add(name); // It catches up before the change takes effect.
            }
        }
        return 2 * healthyMembers.size() > newMembers.size()
                ? Zones.findRefusal(oldMembers, newMembers, links.getZones())
                : "only " + healthyMembers + " are running and caught up, which is not a majority";
    }

    public void onTick(boolean isLeader) {
        if (lastChange.isDone()) return;
        if (isStepRunning) {
            // The library notices that a new replica has caught up only when it acknowledges an entry.
            if (isLeader) leader.appendEmptyEntry();
        } else if (!isLeader || !members.equals(Set.copyOf(leader.getMembers()))) {
            failChange("the leader has changed");
        } else if (!planStep().equals(members)) {
            startStep(planStep());
        } else if (++waitTicks > MAX_WAIT_TICKS) {
            failChange("too few of " + members + " have caught up");
        }
    }
}
