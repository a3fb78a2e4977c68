package io.fenceq.core.common;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Collects the messages for one link into frames, which leave at the next flush or when they are large. */
public final class FrameWriter<F extends Message, B extends Message.Builder> {
    /** The size that {@link #append} should assume for a message without user data. */
    public static final int SMALL_MESSAGE_BYTES = 128;

    private static final FieldWriter[] NO_WRITERS = {};

    /** The writers that have unsent messages. */
    public static final class Outbox {
        private final ArrayDeque<FrameWriter<?, ?>> writers = new ArrayDeque<>();
        private final ArrayDeque<FrameWriter<?, ?>> urgentWriters = new ArrayDeque<>();
        private final int maxFrameBytes;
        private final WriterPool writerPool;

        public Outbox(Context context) {
            maxFrameBytes = context.options.maxBatchBytes();
            writerPool = context.writers;
        }

        public void flush() {
            for (FrameWriter<?, ?> writer; (writer = urgentWriters.poll()) != null; ) {
                writer.isUrgent = false;
                writer.sendFrame();
            }
            for (FrameWriter<?, ?> writer; (writer = writers.poll()) != null; ) {
                writer.isQueued = false;
                writer.sendFrame();
            }
        }
    }

    private final Outbox outbox;
    private final Link<F> link;
    private final B frame;
    private final F emptyFrame;
    private final List<BiConsumer<B, ByteString>> encodedFields;
    private final @Nullable FieldWriter[] encodedWriters;
    private @Nullable FieldWriter fields;
    private long frameBytes;

    /** The size of the largest recent frame. */
    private int recentFrameBytes;

    private boolean hasFrame;
    /** Most frames to clients have only encoded fields, and the builder of a rarely used link is not in the cache. */
    private boolean isBuilderUsed;

    private boolean isQueued;
    private boolean isUrgent;
    private boolean isClosed;

    /** {@code frame} is an empty builder of {@code F}. */
    public FrameWriter(Outbox outbox, Link<F> link, B frame) {
        this(outbox, link, frame, List.of());
    }

    /** {@code encodedFields} has the setter of each field for {@link #appendEncoded}. */
    @SuppressWarnings("unchecked") // B builds F.
    public FrameWriter(Outbox outbox, Link<F> link, B frame, List<BiConsumer<B, ByteString>> encodedFields) {
        this.encodedFields = encodedFields;
        encodedWriters = encodedFields.isEmpty() ? NO_WRITERS : new FieldWriter[encodedFields.size()];
        this.outbox = outbox;
        this.link = link;
        this.frame = frame;
        emptyFrame = (F) frame.getDefaultInstanceForType();
    }

    /** Returns the frame to which the caller adds a message of about {@code bytes}. */
    public B append(int bytes) {
        startFrame(/* isUrgentFrame= */ false);
        frameBytes += bytes;
        isBuilderUsed = true;
        return frame;
    }

    /** Like {@link #append}, but the frame leaves before those without such a message. Each costs a system call. */
    public B appendUrgent(int bytes) {
        startFrame(/* isUrgentFrame= */ true);
        return append(bytes);
    }

    /** Makes the next flush send a frame, even an empty one. For {@code isUrgentFrame}, see {@link #appendUrgent}. */
    public void startFrame(boolean isUrgentFrame) {
        if (isUrgentFrame && !isUrgent) {
            outbox.urgentWriters.add(this);
            isUrgent = true;
        }
        if (!isQueued) outbox.writers.add(this);
        isQueued = true;
        if (countFrameBytes() >= outbox.maxFrameBytes) sendFrame();
        hasFrame = true;
    }

    /**
     * Returns the writer of one encoded field of the current frame, for one message. Call {@link #startFrame} first,
     * which decides when the frame leaves.
     */
    public FieldWriter appendEncoded(int fieldIndex) {
        checkState(hasFrame, "the frame of fieldIndex=%s has not been started", fieldIndex);
        FieldWriter writer = encodedWriters[fieldIndex];
        if (writer == null) writer = encodedWriters[fieldIndex] = outbox.writerPool.acquireWriter(recentFrameBytes);
        return writer;
    }

    /** Like {@link #appendEncoded}, for a whole field of the frame, with its tag. */
    public FieldWriter appendField() {
        checkState(hasFrame, "the frame has not been started");
        if (fields == null) fields = outbox.writerPool.acquireWriter(recentFrameBytes);
        return fields;
    }

    public B append() {
        return append(SMALL_MESSAGE_BYTES);
    }

    /** See {@link Link#isWritable}. */
    public boolean isWritable() {
        return link.isWritable();
    }

    /** Sends what is pending and closes the link. Later messages are dropped. */
    public void close() {
        if (isClosed) return;
        sendFrame();
        isClosed = true;
        link.close();
    }

    private long countFrameBytes() {
        long byteCount = frameBytes + (fields == null ? 0 : fields.size());
        for (FieldWriter writer : encodedWriters) {
            if (writer != null) byteCount += writer.size();
        }
        return byteCount;
    }

    @SuppressWarnings("unchecked") // B builds F.
    private void sendFrame() {
        if (!hasFrame) return;
        long byteCount = countFrameBytes();
        recentFrameBytes = WriterPool.updateExpectedBytes(recentFrameBytes, (int) byteCount);
        for (int index = 0; index < encodedWriters.length; index++) {
            FieldWriter writer = encodedWriters[index];
            if (writer == null) continue;
            encodedFields.get(index).accept(frame, writer.toByteString());
            outbox.writerPool.releaseWriter(writer);
            encodedWriters[index] = null;
            isBuilderUsed = true;
        }
        F message = isBuilderUsed ? (F) frame.build() : emptyFrame;
        FieldWriter frameFields = fields;
        fields = null;
        if (frameFields != null) {
            if (!isClosed) link.sendWithFields(message, frameFields, byteCount);
            outbox.writerPool.releaseWriter(frameFields);
        } else if (!isClosed) {
            link.send(message, byteCount);
        }
        if (isBuilderUsed) frame.clear();
        isBuilderUsed = false;
        frameBytes = 0;
        hasFrame = false;
    }
}
