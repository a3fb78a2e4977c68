/** Counts the messages that a workload causes in a simulated cluster of any size. */
package io.fenceq.tools.cost;
