/** What a shard knows of the splits of its ordering groups. */
package io.fenceq.core.shard.split;
