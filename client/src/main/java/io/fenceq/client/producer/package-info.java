/** Retries, routing and call order of the calls of a client. Applications use {@code io.fenceq.client} instead. */
package io.fenceq.client.producer;
