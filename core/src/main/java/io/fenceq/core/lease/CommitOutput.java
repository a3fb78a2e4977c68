package io.fenceq.core.lease;

import io.fenceq.core.environment.Preloader;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.Arrays;

/**
 * A message that a commit releases. It is encoded when it is decided. Its array is new, because most commits have one or two
 * messages, and a pooled buffer would have left the processor's cache.
 */
public abstract class CommitOutput implements Tenure.CommitCallback {
    private static final byte[] NO_BYTES = new byte[0];

    private byte[] bytes = NO_BYTES;
    private int length;

    /** The message is the first {@code length} bytes of {@code bytes}. It may pass this output to a later commit. */
    protected abstract void sendMessage(byte[] bytes, int length);

    @Override
    public final void onCommitted() {
        byte[] message = bytes;
        int messageLength = length;
        bytes = NO_BYTES;
        length = 0;
        sendMessage(message, messageLength);
    }

    @Override
    public int preloadMemory() {
        return Preloader.preloadBytes(bytes, length);
    }

    /** Moves the content of {@code writer} to the end of the message. */
    final void appendBytes(FieldWriter writer) {
        int newLength = length + writer.size();
        if (length == 0) {
            bytes = writer.toByteArray();
        } else {
            if (newLength > bytes.length) bytes = Arrays.copyOf(bytes, 2 * newLength);
            System.arraycopy(writer.getArray(), 0, bytes, length, writer.size());
        }
        length = newLength;
        writer.clear();
    }
}
