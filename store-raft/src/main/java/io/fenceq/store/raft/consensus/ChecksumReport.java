package io.fenceq.store.raft.consensus;

import java.util.Map;

/**
 * The state checksums of one group at one log index.
 *
 * @param checksumByNode omits replicas that did not answer in time
 */
public record ChecksumReport(long index, Map<String, Long> checksumByNode) {
    public boolean hasMismatch() {
        return checksumByNode.values().stream().distinct().count() > 1;
    }
}
