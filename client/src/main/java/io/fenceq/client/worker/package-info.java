/** The subscriptions, slots and attempts of a worker. Applications use {@code io.fenceq.client} instead. */
package io.fenceq.client.worker;
