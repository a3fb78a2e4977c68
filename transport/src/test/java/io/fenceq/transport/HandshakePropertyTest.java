package io.fenceq.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HandshakePropertyTest {
    private static final int CASE_COUNT = 5_000;

    @Test
    void decodesEachCorruptionToAPrintableNameOrRefusesIt() throws IOException {
        var handshake = new Handshake(Purpose.RAFT, 1, 2, "store-0");
        ByteBuf frame = handshake.encode();
        byte[] encoded = ByteBufUtil.getBytes(frame);
        frame.release();
        assertEquals(handshake, Handshake.decodeFrame(encoded));

        var random = new SplittableRandom(1);
        int refusedCount = 0;
        for (int index = 0; index < CASE_COUNT; index++) {
            byte[] corrupt = encoded.clone();
            corrupt[random.nextInt(corrupt.length)] = (byte) random.nextInt();
            try {
                String name = Handshake.decodeFrame(Handshake.readFrame(new ByteArrayInputStream(corrupt)))
                        .nodeName();
                assertFalse(name.chars().anyMatch(character -> character < ' '), name);
            } catch (IOException e) {
                refusedCount++;
            }
        }
        assertTrue(refusedCount > 0 && refusedCount < CASE_COUNT, "refusedCount=" + refusedCount);
    }
}
