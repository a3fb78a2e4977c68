package io.fenceq.store.raft.consensus;

/** Receives the parts of a command that resemble each other, so that the log can store what they share only once. */
public interface RecordVisitor {
    /** {@code offset} refers to the array behind the command. Records of one {@code type} have a similar layout. */
    void visitRecord(int offset, int length, int type);
}
