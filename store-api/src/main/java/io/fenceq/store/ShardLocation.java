package io.fenceq.store;

/**
 * Where one copy of a shard is stored. Operations name the slot as their shard.
 *
 * <p>A shard starts in the slot of its own number. Each further copy has a higher slot that is equal modulo the shard count, so the
 * later of two locations has the higher slot. A group never reuses a slot, because late writes and archived rows may still name it.
 */
public record ShardLocation(int group, int slot) {
    /** Slots are below this limit, which is the slot of the layout itself. */
    public static final int SLOT_LIMIT = 0xffff;

    public boolean isAfter(ShardLocation other) {
        return slot > other.slot;
    }

    long encode() {
        return (long) group << Integer.SIZE | slot;
    }

    static ShardLocation decode(long encoded) {
        return new ShardLocation((int) (encoded >>> Integer.SIZE), (int) encoded);
    }
}
