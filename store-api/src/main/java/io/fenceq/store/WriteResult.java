package io.fenceq.store;

/** The outcome of one {@link WriteOperation}. Every result but {@link Unknown} reflects durable state. */
public sealed interface WriteResult {
    Unknown UNKNOWN = new Unknown();

    record Acquired(LeaseRecord lease) implements WriteResult {}

    record Committed(long lastSequence) implements WriteResult {}

    record SequenceGap(long lastSequence) implements WriteResult {}

    record Fenced(LeaseRecord lease) implements WriteResult {}

    /** The operation may have been applied, and may still be applied at any later time. */
    record Unknown() implements WriteResult {}
}
