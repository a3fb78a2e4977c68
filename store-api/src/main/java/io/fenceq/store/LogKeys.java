package io.fenceq.store;

/**
 * The keys of append-only logs. The rows of one log expire in the order of their keys, so a store that looks for expired rows can
 * skip the rest of a log at its first unexpired row. A row that breaks this order only keeps its disk space for longer.
 */
public final class LogKeys {
    /** The first byte of these keys. */
    public static final byte TABLE = 0x48;

    /** The keys of one log share this many first bytes. */
    public static final int PREFIX_BYTES = 1 + Long.BYTES;

    private LogKeys() {}
}
