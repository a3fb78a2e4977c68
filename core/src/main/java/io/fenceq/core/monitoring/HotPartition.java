package io.fenceq.core.monitoring;

/**
 * The partition that gets most of an owner's enqueues.
 *
 * @param utilization the share of a core that the owner's thread uses, times the partition's share of the enqueues
 */
public record HotPartition(String group, int partitionCount, double utilization) {}
