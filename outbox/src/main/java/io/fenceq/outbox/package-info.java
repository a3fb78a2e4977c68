/**
 * A transactional outbox in PostgreSQL. {@link io.fenceq.outbox.Outbox} adds tasks within a transaction, and {@link
 * io.fenceq.outbox.OutboxRelay} enqueues them.
 */
package io.fenceq.outbox;
