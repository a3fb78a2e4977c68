package io.fenceq.store.postgres;

import io.fenceq.store.Store;

/** The two tables of rows, which have the same columns. */
enum RowTable {
    ROWS("fenceq.rows"),
    RETAINED_ROWS("fenceq.retained_rows");

    final String qualifiedName;

    RowTable(String qualifiedName) {
        this.qualifiedName = qualifiedName;
    }

    static RowTable forKey(byte[] key) {
        return key.length > 0 && Byte.toUnsignedInt(key[0]) >= Store.FIRST_RETAINED_KEY_BYTE ? RETAINED_ROWS : ROWS;
    }
}
