package io.fenceq.store.raft.state;

import java.util.Arrays;

/** A growable list of primitive ints. */
final class IntList {
    private int[] values = new int[8];
    private int size;

    void add(int value) {
        if (size == values.length) values = Arrays.copyOf(values, 2 * size);
        values[size++] = value;
    }

    /** Returns the values and empties the list. */
    int[] removeAll() {
        int[] removed = Arrays.copyOf(values, size);
        size = 0;
        return removed;
    }
}
