/** Moves shards between replica sets. The layout records the plan, and each copy its progress, so any command can continue. */
package io.fenceq.store.move;
