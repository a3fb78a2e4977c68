/** Records the events of ordering groups in the commits that cause them. */
package io.fenceq.core.shard.feed;
