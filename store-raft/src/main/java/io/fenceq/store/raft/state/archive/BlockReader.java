package io.fenceq.store.raft.state.archive;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A way to read the blocks of one {@link ArchiveFile}. */
interface BlockReader {
    /**
     * Returns a heap buffer that starts at index 0 of its array, or throws if the block is corrupt. {@code length} excludes the
     * checksum.
     */
    ByteBuffer readBlock(long offset, int length) throws IOException;
}
