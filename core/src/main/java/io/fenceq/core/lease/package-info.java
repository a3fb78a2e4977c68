/**
 * The lease protocol between a shard's owner and the store. It knows nothing about queues.
 *
 * <p>{@link io.fenceq.core.lease.LeaseAcquisition} takes a shard, {@link io.fenceq.core.lease.Tenure} commits to it
 * until it is fenced, and {@link io.fenceq.core.lease.ShardReader} reads it. {@link
 * io.fenceq.core.lease.RequestPipeline} batches their operations into store requests and decides when one is overdue.
 */
package io.fenceq.core.lease;
