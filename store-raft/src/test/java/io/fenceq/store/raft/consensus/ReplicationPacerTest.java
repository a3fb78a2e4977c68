package io.fenceq.store.raft.consensus;

import static io.fenceq.store.raft.consensus.ReplicationPacer.BATCH_INTERVAL_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs in simulated time, with one entry every {@link #ENTRY_INTERVAL_NANOS}. */
final class ReplicationPacerTest implements ReplicationPacer.Timer {
    private static final long ENTRY_INTERVAL_NANOS = 1_000_000;
    private static final long RESPONSE_NANOS = 500_000;
    private static final long STALL_NANOS = 1_000 * ENTRY_INTERVAL_NANOS;

    private record Event(long nanos, Runnable task) {}

    private record Transmission(long index, long nanos) {}

    private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::nanos));
    private final Map<String, List<Transmission>> transmissionsByName =
            Map.of("b", new ArrayList<>(), "c", new ArrayList<>());
    private final Map<String, Long> responseNanosByName =
            new HashMap<>(Map.of("b", RESPONSE_NANOS, "c", RESPONSE_NANOS + 1));
    private final List<Long> appendNanos = new ArrayList<>();
    private long nowNanos;
    private long ownDurableIndex = Long.MAX_VALUE;
    private final ReplicationPacer pacer = new ReplicationPacer(this, this::transmitRequest, () -> ownDurableIndex);

    @BeforeEach
    void reachSteadyState() {
        pacer.setMembers(List.of("b", "c"));
        appendEntries(200);
    }

    @Test
    void sendsEveryEntryInOrderAndBatchesThemForTheSlowerFollower() {
        appendEntries(80);
        advanceTime(3 * BATCH_INTERVAL_NANOS);

        for (List<Transmission> transmissions : transmissionsByName.values()) {
            assertEquals(
                    LongStream.rangeClosed(1, 280).boxed().toList(),
                    transmissions.stream().map(Transmission::index).toList());
        }
        assertEquals(0, getMaxDelayNanos("b", 200));
        assertTrue(transmissionsByName.get("c").stream()
                        .skip(200)
                        .map(Transmission::nanos)
                        .distinct()
                        .count()
                <= 11);
    }

    @Test
    void replacesAStalledPrimaryFollower() {
        responseNanosByName.put("b", STALL_NANOS);
        appendEntries(50);

        assertTrue(getMaxDelayNanos("c", 200) <= 2 * RESPONSE_NANOS + ReplicationPacer.LATENESS_MARGIN_NANOS);
        assertEquals(0, getMaxDelayNanos("c", 202));
    }

    @Test
    void prefersAFollowerThatHasBecomeFaster() {
        responseNanosByName.put("c", RESPONSE_NANOS / 2);
        appendEntries(50);

        assertEquals(0, getMaxDelayNanos("c", 210));
        assertTrue(getMaxDelayNanos("b", 210) > 0);
    }

    @Test
    void defersNothingWhileTheLeadersDiskIsLate() {
        ownDurableIndex = 200;
        appendEntries(50);

        assertEquals(0, getMaxDelayNanos("b", 202));
        assertEquals(0, getMaxDelayNanos("c", 202));
    }

    @Test
    void defersNothingAfterAnIdlePeriodOrForANonMember() {
        advanceTime(4 * BATCH_INTERVAL_NANOS);
        appendEntries(1);
        pacer.setMembers(List.of("b"));
        appendEntries(20);

        assertEquals(0, getMaxDelayNanos("c", 200));
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public void scheduleTask(Runnable task, long delayNanos) {
        events.add(new Event(nowNanos + delayNanos, task));
    }

    private void appendEntries(int entryCount) {
        for (int i = 0; i < entryCount; i++) {
            AppendEntriesRequest request = AppendEntriesRequest.newBuilder()
                    .setTerm(1)
                    .setPrevLogIndex(appendNanos.size())
                    .addEntries(EntryMeta.getDefaultInstance())
                    .buildPartial();
            appendNanos.add(nowNanos);
            for (String name : List.of("b", "c")) pacer.sendRequest(name, request, response -> {});
            advanceTime(ENTRY_INTERVAL_NANOS);
        }
    }

    private void transmitRequest(String name, Message request, Consumer<Message> callback) {
        transmissionsByName
                .get(name)
                .add(new Transmission(((AppendEntriesRequest) request).getPrevLogIndex() + 1, nowNanos));
        scheduleTask(
                () -> callback.accept(AppendEntriesResponse.newBuilder()
                        .setTerm(1)
                        .setSuccess(true)
                        .build()),
                responseNanosByName.get(name));
    }

    private void advanceTime(long durationNanos) {
        long endNanos = nowNanos + durationNanos;
        while (!events.isEmpty() && events.element().nanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos();
            event.task().run();
        }
        nowNanos = endNanos;
    }

    private long getMaxDelayNanos(String name, long afterIndex) {
        return transmissionsByName.get(name).stream()
                .filter(transmission -> transmission.index() > afterIndex)
                .mapToLong(transmission -> transmission.nanos() - appendNanos.get((int) transmission.index() - 1))
                .max()
                .orElseThrow();
    }
}
