package io.fenceq.store.raft.state;

import io.fenceq.store.Store;

/** The column families that hold rows. They differ in size and lifetime, so each has its own LSM tree. */
enum RowFamily {
    SCANNED,
    UNSCANNED,
    RETAINED;

    static RowFamily forFirstKeyByte(byte firstKeyByte) {
        int unsigned = Byte.toUnsignedInt(firstKeyByte);
        if (unsigned < Store.FIRST_UNSCANNED_KEY_BYTE) return SCANNED;
        return unsigned < Store.FIRST_RETAINED_KEY_BYTE ? UNSCANNED : RETAINED;
    }
}
