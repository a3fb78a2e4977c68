/** The store in memory, on which a broker warms up. It passes the same conformance suite as the durable stores. The simulation also reads its logs from memory. */
package io.fenceq.store.memory;
