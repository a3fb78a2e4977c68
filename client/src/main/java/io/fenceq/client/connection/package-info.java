/** Streams to brokers, their failover and the event loops that run them. Applications use {@code io.fenceq.client} instead. */
package io.fenceq.client.connection;
