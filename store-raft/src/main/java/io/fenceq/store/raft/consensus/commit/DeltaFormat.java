package io.fenceq.store.raft.consensus.commit;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The format of {@link DeltaEncoder} and {@link DeltaDecoder}: a sequence of tokens, and {@link #PADDING_BYTES} without a
 * meaning. Numbers are little-endian, and a varint has 7 bits per byte.
 *
 * <p>A token is a byte with an operation (high 4 bits) and a match length (low 4 bits), the operation's operands, and a varint
 * that is added to a match length of {@link #LONG_MATCH}. The operation runs first. The match then repeats the output from the
 * current distance before it, which starts as {@link #INITIAL_DISTANCE}.
 */
final class DeltaFormat {
    /** An operation up to this value appends that many bytes of the input. */
    static final int MAX_SHORT_LITERAL = 11;

    /** Appends {@link #DIGEST_BYTES} of the input. */
    static final int DIGEST_LITERAL = 12;

    /** Appends as many bytes of the input as the varint before them says. */
    static final int LONG_LITERAL = 13;

    /** Repeats {@link #DIGEST_BYTES} of the output, from a distance (2 bytes) of at least that. */
    static final int DIGEST_COPY = 14;

    /** Sets the current distance (2 bytes), which is not 0. */
    static final int SET_DISTANCE = 15;

    static final int OPERATION_SHIFT = 4;
    static final int LONG_MATCH = 15;
    static final int INITIAL_DISTANCE = 1;
    static final int MAX_DISTANCE = 0xffff;
    static final int DIGEST_BYTES = 16;

    /** Lets both sides copy {@link #DIGEST_BYTES} for any shorter length, without a branch. */
    static final int PADDING_BYTES = DIGEST_BYTES;

    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle DISTANCE = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private DeltaFormat() {}

    /** Copies {@link #DIGEST_BYTES}. */
    static void copyTwoWords(byte[] source, int sourceOffset, byte[] target, int targetOffset) {
        long first = (long) WORD.get(source, sourceOffset);
        long second = (long) WORD.get(source, sourceOffset + Long.BYTES);
        WORD.set(target, targetOffset, first);
        WORD.set(target, targetOffset + Long.BYTES, second);
    }
}
