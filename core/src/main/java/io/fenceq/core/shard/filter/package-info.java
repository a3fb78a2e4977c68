/** Shows without a store read that a task key or an ordering key has no row. See journal/key-filter.md. */
package io.fenceq.core.shard.filter;
