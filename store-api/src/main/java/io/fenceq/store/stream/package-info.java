/** Copies shards while they serve: their rows, and the commits that follow. See journal/shard-stream.md. */
package io.fenceq.store.stream;
