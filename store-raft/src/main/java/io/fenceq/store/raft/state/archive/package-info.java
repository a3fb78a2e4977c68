/**
 * Append-only storage for the expiring rows of {@link io.fenceq.store.ArchivedKeys}. Start at {@link
 * io.fenceq.store.raft.state.archive.Archive}; journal/retention.md and journal/archive-cost.md have the measurements.
 */
@NullMarked
package io.fenceq.store.raft.state.archive;

import org.jspecify.annotations.NullMarked;
