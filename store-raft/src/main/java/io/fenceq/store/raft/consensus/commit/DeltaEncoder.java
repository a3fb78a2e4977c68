package io.fenceq.store.raft.consensus.commit;

import static io.fenceq.store.raft.consensus.commit.DeltaFormat.DIGEST_BYTES;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.DIGEST_COPY;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.DIGEST_LITERAL;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.DISTANCE;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.INITIAL_DISTANCE;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.LONG_LITERAL;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.LONG_MATCH;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.MAX_DISTANCE;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.MAX_SHORT_LITERAL;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.OPERATION_SHIFT;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.PADDING_BYTES;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.SET_DISTANCE;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.WORD;
import static io.fenceq.store.raft.consensus.commit.DeltaFormat.copyTwoWords;

import io.fenceq.store.raft.consensus.RecordVisitor;
import java.util.Arrays;

/**
 * Encodes each record of its input as the difference from an earlier one of the same type, in the {@link DeltaFormat}. It
 * compares 8 bytes at a time, and searches only for the digests that several records share. See journal/log-encoding.md.
 *
 * <p>Call {@link #startInput}, {@link #visitRecord} for the records in ascending order, and {@link #finishInput}. The records
 * affect only the size of the output.
 */
final class DeltaEncoder implements RecordVisitor {
    private static final int HASH_BITS = 10;
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final long LOW_SEVEN_BITS = 0x7f7f7f7f7f7f7f7fL;

    /** Gathers the high bits of a word's bytes in its last byte. */
    private static final long GATHER_MULTIPLIER = 0x0002040810204081L;

    /** The number of bits that {@link #readEqualBits} returns at any index, less one for the end of a pair. */
    private static final int STEP_BITS = 56;

    /** The end of the input is a literal, so that no word is read beyond it. */
    private static final int TAIL_BYTES = 2 * DIGEST_BYTES;

    // The latest offsets in the input, by hash, or 0.
    private final int[] recordOffsetsByType = new int[1 << HASH_BITS];
    private final int[] recordOffsetsByTypeAndLength = new int[1 << HASH_BITS];
    private final int[] digestOffsets = new int[1 << HASH_BITS];

    private byte[] input = {};
    private byte[] output = {};

    /** One bit for each byte of the range that is being encoded, which is set if it equals its base. */
    private byte[] equalBits = {};

    private int inputOffset;
    private int outputOffset;
    private int distance;

    /** The offset of the last token, whose match length is not written yet. */
    private int tokenOffset;

    /** The output will start with {@code headerBytes} for the caller. {@code newInput} must not be empty. */
    void startInput(byte[] newInput, int headerBytes) {
        input = newInput;
        // A token of 3 bytes that sets the distance, and one of a literal, can precede each byte.
        int maxLength = headerBytes + 2 * input.length + 4 * PADDING_BYTES;
        if (output.length < maxLength) output = new byte[maxLength];
        int maskLength = input.length / Byte.SIZE + 2 * Long.BYTES;
        if (equalBits.length < maskLength) equalBits = new byte[maskLength];
        Arrays.fill(recordOffsetsByType, 0);
        Arrays.fill(recordOffsetsByTypeAndLength, 0);
        Arrays.fill(digestOffsets, 0);
        distance = INITIAL_DISTANCE;
        tokenOffset = headerBytes;
        output[tokenOffset] = 1 << OPERATION_SHIFT;
        output[tokenOffset + 1] = input[0];
        outputOffset = tokenOffset + 2;
        inputOffset = 1;
    }

    @Override
    public void visitRecord(int offset, int length, int type) {
        int typeSlot = hashWord(type);
        int lengthSlot = hashWord((long) length << Integer.SIZE | type);
        int baseOffset = recordOffsetsByTypeAndLength[lengthSlot];
        if (baseOffset == 0 || offset - baseOffset > MAX_DISTANCE) baseOffset = recordOffsetsByType[typeSlot];
        recordOffsetsByType[typeSlot] = offset;
        recordOffsetsByTypeAndLength[lengthSlot] = offset;

        int newDistance = offset - baseOffset;
        if (newDistance == distance
                || baseOffset == 0
                || newDistance > MAX_DISTANCE
                || length < Long.BYTES
                || offset > input.length - TAIL_BYTES) {
            return;
        }
        encodeUpTo(offset);
        distance = newDistance;
        tokenOffset = outputOffset;
        output[tokenOffset] = (byte) (SET_DISTANCE << OPERATION_SHIFT);
        DISTANCE.set(output, tokenOffset + 1, (char) distance);
        outputOffset += 1 + Character.BYTES;
    }

    /** Returns the length of the result in {@link #getOutput}. */
    int finishInput() {
        encodeUpTo(Math.max(inputOffset, input.length - TAIL_BYTES));
        int endOffset = writeLongLiteral(input, inputOffset, input.length - inputOffset, output, outputOffset);
        Arrays.fill(output, endOffset, endOffset + PADDING_BYTES, (byte) 0);
        input = new byte[0];
        return endOffset + PADDING_BYTES;
    }

    byte[] getOutput() {
        return output;
    }

    /** Finishes the last token, and adds tokens for the input before {@code endOffset}. */
    private void encodeUpTo(int endOffset) {
        // Local variables stay in registers.
        byte[] in = input;
        byte[] out = output;
        byte[] bits = equalBits;
        int startOffset = inputOffset;
        int rangeLength = endOffset - startOffset;
        compareRange(in, startOffset, rangeLength, distance, bits);
        int offset = startOffset;
        int outOffset = outputOffset;
        for (int token = tokenOffset; ; ) {
            int matchLength = measureMatch(bits, offset - startOffset);
            out[token] |= (byte) Math.min(matchLength, LONG_MATCH);
            if (matchLength >= LONG_MATCH) outOffset = writeVarint(matchLength - LONG_MATCH, out, outOffset);
            offset += matchLength;
            if (offset == endOffset) break;

            token = outOffset;
            int length = Math.min(measureLiteral(bits, offset - startOffset), endOffset - offset);
            int digestDistance =
                    length < DIGEST_BYTES - 1 || endOffset - offset < DIGEST_BYTES ? 0 : findDigest(offset);
            if (digestDistance != 0) {
                length = DIGEST_BYTES;
                out[token] = (byte) (DIGEST_COPY << OPERATION_SHIFT);
                DISTANCE.set(out, token + 1, (char) digestDistance);
                outOffset += 1 + Character.BYTES;
            } else if (length <= MAX_SHORT_LITERAL || length == DIGEST_BYTES) {
                out[token] = (byte) (Math.min(length, DIGEST_LITERAL) << OPERATION_SHIFT);
                copyTwoWords(in, offset, out, token + 1);
                outOffset += 1 + length;
            } else {
                outOffset = writeLongLiteral(in, offset, length, out, outOffset);
            }
            offset += length;
        }
        inputOffset = offset;
        outputOffset = outOffset;
    }

    /** Returns the distance to an earlier copy of the {@link DeltaFormat#DIGEST_BYTES} at {@code offset}, or 0. */
    private int findDigest(int offset) {
        int slot = hashWord((long) WORD.get(input, offset));
        int copyDistance = offset - digestOffsets[slot];
        digestOffsets[slot] = offset;
        long difference =
                compareWords(input, offset, copyDistance) | compareWords(input, offset + Long.BYTES, copyDistance);
        return difference == 0 && copyDistance >= DIGEST_BYTES && copyDistance <= MAX_DISTANCE ? copyDistance : 0;
    }

    /** Sets {@code bits}, and after them a clear bit and a pair of set ones, which end the last match and literal. */
    private static void compareRange(byte[] in, int offset, int length, int distance, byte[] bits) {
        int wordCount = (length + Long.BYTES - 1) / Long.BYTES;
        for (int i = 0; i < wordCount; i++) {
            long difference = compareWords(in, offset + Long.BYTES * i, distance);
            long equalBytes = ~(((difference & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | difference | LOW_SEVEN_BITS);
            bits[i] = (byte) ((equalBytes * GATHER_MULTIPLIER) >>> 56);
        }
        int endBit = 1 << (length & 7);
        WORD.set(bits, length >>> 3, (long) ((bits[length >>> 3] & (endBit - 1)) | (0b110 * endBit)));
    }

    private static int measureMatch(byte[] bits, int index) {
        for (int length = 0; ; length += STEP_BITS) {
            int count = Long.numberOfTrailingZeros(~readEqualBits(bits, index + length));
            if (count < STEP_BITS) return length + count;
        }
    }

    /** Two equal bytes end a literal, because they pay for a token. */
    private static int measureLiteral(byte[] bits, int index) {
        for (int length = 0; ; length += STEP_BITS) {
            long word = readEqualBits(bits, index + length);
            int count = Long.numberOfTrailingZeros(word & word >>> 1);
            if (count < STEP_BITS) return length + count;
        }
    }

    private static long readEqualBits(byte[] bits, int index) {
        return (long) WORD.get(bits, index >>> 3) >>> (index & 7);
    }

    private static long compareWords(byte[] in, int offset, int distance) {
        return (long) WORD.get(in, offset) ^ (long) WORD.get(in, offset - distance);
    }

    /** Writes a token without its match length, and returns the offset after it. */
    private static int writeLongLiteral(byte[] in, int offset, int length, byte[] out, int outOffset) {
        out[outOffset] = (byte) (LONG_LITERAL << OPERATION_SHIFT);
        int literalOffset = writeVarint(length, out, outOffset + 1);
        System.arraycopy(in, offset, out, literalOffset, length);
        return literalOffset + length;
    }

    private static int writeVarint(int value, byte[] out, int outOffset) {
        int offset = outOffset;
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7) out[offset++] = (byte) (rest | 0x80);
        out[offset] = (byte) rest;
        return offset + 1;
    }

    private static int hashWord(long word) {
        return (int) ((word * HASH_MULTIPLIER) >>> (Long.SIZE - HASH_BITS));
    }
}
