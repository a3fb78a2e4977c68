package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceq.store.LayoutCodec;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.raft.rpc.Heartbeat;
import io.fenceq.store.raft.rpc.Members;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.PauseForecast;
import io.fenceq.store.raft.rpc.ViewUpdate;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends heartbeats to all store nodes, and rebuilds views from the updates of the membership group's leader. */
final class MembershipClient {
    /** Older heartbeats never get their callback. */
    private static final int MAX_PENDING_HEARTBEATS = 16;

    private record PendingHeartbeat(long requestId, Consumer<MembershipView> callback) {}

    private final Consumer<ByteBuf> broadcaster;
    private final Deque<PendingHeartbeat> pendingHeartbeats = new ArrayDeque<>();
    private final SortedMap<String, Member> memberByName = new TreeMap<>();
    private final PauseForecast pauseForecast = new PauseForecast(PauseForecast.findOldGeneration());
    private Consumer<MembershipView> viewListener = view -> {};
    private MembershipView view = new MembershipView(0, List.of());
    private long digest = ViewUpdate.EMPTY_DIGEST;
    private long layoutDigest = ViewUpdate.EMPTY_DIGEST;
    private @Nullable StoreLayout layout;
    private boolean isViewOutdated;
    private @Nullable Member lastMember;
    private long lastRequestId;
    private long lastHeartbeatNanos;

    /** Heartbeats have negative request IDs, which sets their replies apart. */
    static boolean isHeartbeatReply(long requestId) {
        return requestId < 0;
    }

    MembershipClient(Consumer<ByteBuf> broadcaster) {
        this.broadcaster = broadcaster;
    }

    void setViewListener(Consumer<MembershipView> listener) {
        viewListener = listener;
    }

    void sendHeartbeat(Member member, Consumer<MembershipView> callback) {
        if (pendingHeartbeats.size() == MAX_PENDING_HEARTBEATS) pendingHeartbeats.removeFirst();
        pendingHeartbeats.addLast(new PendingHeartbeat(--lastRequestId, callback));
        lastMember = member;
        lastHeartbeatNanos = System.nanoTime();
        pauseForecast.recordHeartbeat(
                NANOSECONDS.toMillis(lastHeartbeatNanos),
                Heartbeat.INTERVAL_MILLIS
                        * MembershipView.getHeartbeatFactor(view.members().size()));
        transmitHeartbeat(member);
    }

    /** Registers with a new leader at once, because one that has just started knows no members. */
    void handleLeaderChange() {
        long ageNanos = System.nanoTime() - lastHeartbeatNanos;
        boolean isRecent = ageNanos
                < MILLISECONDS.toNanos(Heartbeat.SILENCE_TIMEOUT_MILLIS)
                        * MembershipView.getHeartbeatFactor(view.members().size());
        if (lastMember != null && (isRecent || !pendingHeartbeats.isEmpty())) transmitHeartbeat(lastMember);
    }

    void handleViewUpdate(ViewUpdate update) {
        if (update.version() <= view.version()) return;
        if (update.baseDigest() == ViewUpdate.EMPTY_DIGEST) {
            memberByName.clear();
            digest = ViewUpdate.EMPTY_DIGEST;
            layoutDigest = ViewUpdate.EMPTY_DIGEST;
            layout = null;
        }
        isViewOutdated = update.baseDigest() != digest;
        if (isViewOutdated) return;
        for (String name : update.removedNames()) digest -= computeDigest(memberByName.remove(name));
        for (Member member : update.updatedMembers()) {
            digest += computeDigest(member) - computeDigest(memberByName.put(member.name(), member));
        }
        if (!update.layout().isEmpty()) {
            layout = LayoutCodec.decode(update.layout().toByteArray());
            digest -= layoutDigest;
            layoutDigest = ViewUpdate.computeDigest(update.layout());
            digest += layoutDigest;
        }
        view = new MembershipView(update.version(), List.copyOf(memberByName.values()), layout);
        viewListener.accept(view);
    }

    /** The leader sends the updates up to {@code viewVersion} before this reply. */
    void handleConfirmation(long requestId, long viewVersion) {
        if (viewVersion > view.version()) isViewOutdated = true;
        if (viewVersion != view.version()) return;
        while (!pendingHeartbeats.isEmpty() && pendingHeartbeats.getFirst().requestId() >= requestId) {
            pendingHeartbeats.removeFirst().callback().accept(view);
        }
    }

    private void transmitHeartbeat(Member member) {
        Heartbeat heartbeat = new Heartbeat(
                member,
                view.version(),
                digest,
                memberByName.size(),
                isViewOutdated,
                memberByName.containsKey(member.name()),
                pauseForecast.getExtraTimeoutMillis());
        broadcaster.accept(heartbeat.encode(Messages.startFrame(Messages.HEARTBEAT, lastRequestId)));
    }

    private static long computeDigest(@Nullable Member member) {
        return member == null ? 0 : Members.computeDigest(member);
    }
}
