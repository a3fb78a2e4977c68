package io.fenceq.core.lease;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.common.WriterPool;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.environment.Preloader;
import io.fenceq.protocol.wire.FieldWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages that one commit releases. They are encoded when they are decided, one after the other in one buffer. */
public final class CommitOutput implements Tenure.CommitCallback {
    /** Exactly one of its methods is called. */
    public interface Recipient extends Preloadable {
        /** The message is a range of {@code bytes}, which is valid only during this call. */
        void onCommitted(byte[] bytes, int offset, int length);

        /** See {@link Tenure.CommitCallback#onAbandoned}. */
        void onAbandoned(boolean wasSent);
    }

    final FieldWriter writer;

    private final WriterPool writerPool;
    private final List<Recipient> recipients = new ArrayList<>();
    private final IntArrayList endOffsets = new IntArrayList();

    CommitOutput(WriterPool writerPool, int expectedBytes) {
        this.writerPool = writerPool;
        writer = writerPool.acquireWriter(expectedBytes);
    }

    /** {@code recipient} gets what has been written since the previous call. */
    void addRecipient(Recipient recipient) {
        recipients.add(recipient);
        endOffsets.add(writer.size());
    }

    /** Returns null if there is none. */
    @Nullable
    Recipient findLastRecipient() {
        return recipients.isEmpty() ? null : recipients.get(recipients.size() - 1);
    }

    /** The last recipient also gets what has been written since it was added. */
    void extendLastMessage() {
        endOffsets.set(endOffsets.size() - 1, writer.size());
    }

    @Override
    public void onCommitted() {
        int offset = 0;
        for (int index = 0; index < recipients.size(); index++) {
            Preloader.preloadChunk(recipients, index);
            int endOffset = endOffsets.getInt(index);
            recipients.get(index).onCommitted(writer.getArray(), offset, endOffset - offset);
            offset = endOffset;
        }
        checkState(offset == writer.size(), "%s bytes of output have no recipient", writer.size() - offset);
        writerPool.releaseWriter(writer);
    }

    @Override
    public void onAbandoned(boolean wasSent) {
        for (Recipient recipient : recipients) recipient.onAbandoned(wasSent);
        writerPool.releaseWriter(writer);
    }
}
