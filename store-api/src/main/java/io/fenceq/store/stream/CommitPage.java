package io.fenceq.store.stream;

import io.fenceq.store.WriteOperation;
import java.util.List;

/**
 * The applied commits between two positions, in order. Their mutations are at most {@link
 * io.fenceq.store.Store#MAX_REQUEST_BYTES} in all.
 *
 * @param hasMore whether the store had further entries within the requested range
 */
public record CommitPage(List<WriteOperation.Commit> commits, StreamPosition end, boolean hasMore) {}
