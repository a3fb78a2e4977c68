/** Merges the partitions of a change feed into pages, and waits for their events. */
package io.fenceq.core.gateway.feed;
