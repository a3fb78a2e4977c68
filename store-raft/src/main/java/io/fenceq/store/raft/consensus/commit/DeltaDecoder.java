package io.fenceq.store.raft.consensus.commit;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.DIGEST_BYTES;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.DIGEST_COPY;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.DIGEST_LITERAL;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.DISTANCE;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.INITIAL_DISTANCE;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.LONG_LITERAL;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.LONG_MATCH;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.OPERATION_SHIFT;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.PADDING_BYTES;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.copyTwoWords;

import java.nio.ByteBuffer;

/** Decodes the {@link DeltaFormat}. */
final class DeltaDecoder {
    private DeltaDecoder() {}

    /** Returns the {@code originalLength} bytes that {@code input} encodes from {@code offset} to {@code endOffset}. */
    static ByteBuffer decodeBytes(byte[] input, int offset, int endOffset, int originalLength) {
        byte[] output = new byte[originalLength + 2 * PADDING_BYTES];
        int inputOffset = offset;
        int outputOffset = 0;
        int distance = INITIAL_DISTANCE;
        while (inputOffset < endOffset - PADDING_BYTES) {
            int token = Byte.toUnsignedInt(input[inputOffset++]);
            int operation = token >>> OPERATION_SHIFT;
            if (operation <= DIGEST_LITERAL) {
                int length = operation == DIGEST_LITERAL ? DIGEST_BYTES : operation;
                copyTwoWords(input, inputOffset, output, outputOffset);
                inputOffset += length;
                outputOffset += length;
            } else if (operation == LONG_LITERAL) {
                int length = readVarint(input, inputOffset);
                inputOffset += countVarintBytes(length);
                System.arraycopy(input, inputOffset, output, outputOffset, length);
                inputOffset += length;
                outputOffset += length;
            } else {
                int operand = (char) DISTANCE.get(input, inputOffset);
                inputOffset += Character.BYTES;
                if (operation == DIGEST_COPY) {
                    copyTwoWords(output, outputOffset - operand, output, outputOffset);
                    outputOffset += DIGEST_BYTES;
                } else {
                    distance = operand;
                }
            }
            int matchLength = token & LONG_MATCH;
            if (matchLength == LONG_MATCH) {
                int addedLength = readVarint(input, inputOffset);
                inputOffset += countVarintBytes(addedLength);
                matchLength += addedLength;
            }
            copyMatch(output, outputOffset, distance, matchLength);
            outputOffset += matchLength;
        }
        checkState(
                outputOffset == originalLength,
                "a compressed entry has %s bytes instead of %s",
                outputOffset,
                originalLength);
        return ByteBuffer.wrap(output, 0, originalLength);
    }

    private static void copyMatch(byte[] output, int offset, int distance, int length) {
        if (distance >= 2 * DIGEST_BYTES && length <= 2 * DIGEST_BYTES) {
            copyTwoWords(output, offset - distance, output, offset);
            copyTwoWords(output, offset - distance + DIGEST_BYTES, output, offset + DIGEST_BYTES);
            return;
        }
        // A match that is longer than its distance repeats itself, so each step doubles what the next one can copy.
        for (int copied = 0; copied < length; ) {
            int stepLength = Math.min(length - copied, distance + copied);
            System.arraycopy(output, offset - distance, output, offset + copied, stepLength);
            copied += stepLength;
        }
    }

    private static int readVarint(byte[] input, int offset) {
        int value = 0;
        for (int i = 0; ; i++) {
            value |= (input[offset + i] & 0x7f) << (7 * i);
            if (input[offset + i] >= 0) return value;
        }
    }

    private static int countVarintBytes(int value) {
        return value < 0x80 ? 1 : (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(value)) / 7;
    }
}
