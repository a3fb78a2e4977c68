package io.fenceq.store.raft.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.Member;
import io.fenceq.store.raft.consensus.LeaderZones;
import io.fenceq.transport.Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Seeded corruptions of membership and state messages: each is decoded, or refused with an exception that its receiver handles. */
class ControlMessagePropertyTest {
    private static final int CASE_COUNT = 5_000;
    private static final Member MEMBER = new Member("broker", 1, "127.0.0.1:1", "127.0.0.1:2", false);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void decodesOrRefusesEveryCorruption() {
        checkDecoder(new Heartbeat(MEMBER, 2, 3, 4, true, false, 5), Heartbeat::encode, Heartbeat::decode);
        checkDecoder(new ViewUpdate(1, 2, List.of("old"), List.of(MEMBER)), ViewUpdate::encode, ViewUpdate::decode);
        checkDecoder(
                new ViewUpdate(1, 2, List.of(), Collections.nCopies(100, MEMBER)),
                ViewUpdate::encode,
                ViewUpdate::decode);
        checkDecoder(
                new NodeState(
                        List.of(1L, 2L),
                        true,
                        true,
                        List.of(0),
                        false,
                        List.of(new Endpoint("store-0", "127.0.0.1:3")),
                        List.of(1),
                        "zone",
                        new LeaderZones(List.of("zone")),
                        "slow_disk"),
                NodeState::encode,
                NodeState::decode);
    }

    private <T> void checkDecoder(T message, BiFunction<T, ByteBuf, ByteBuf> encoder, Function<ByteBuf, T> decoder) {
        ByteBuf encoded = encoder.apply(message, Unpooled.buffer());
        assertEquals(message, decoder.apply(encoded.duplicate()));
        int refusedCount = 0;
        for (int index = 0; index < CASE_COUNT; index++) {
            ByteBuf corrupt = encoded.copy();
            for (int count = random.nextInt(1, 4); count > 0; count--)
                corrupt.setByte(random.nextInt(corrupt.writerIndex()), random.nextInt());
            if (random.nextInt(4) == 0) corrupt.writerIndex(random.nextInt(corrupt.writerIndex()));
            try {
                var unused = decoder.apply(corrupt);
            } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                refusedCount++;
            }
        }
        assertTrue(refusedCount > 0 && refusedCount < CASE_COUNT, "refusedCount=" + refusedCount);
    }
}
