package io.fenceq.store;

/** A planned move. It stays in the {@link StoreLayout} until one of its two slots has been dropped. */
public record ShardMove(ShardLocation source, ShardLocation target) {}
