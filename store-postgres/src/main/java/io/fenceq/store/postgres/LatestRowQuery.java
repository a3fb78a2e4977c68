package io.fenceq.store.postgres;

/**
 * Finds a row that is updated very often. While any session holds an old snapshot, all of the row's versions remain, and an
 * ordinary look-up reads each of them. An index orders them by position, so a backward scan normally finds the current one first.
 */
final class LatestRowQuery {
    private LatestRowQuery() {}

    /** Returns a subquery for the row's ctid and columns. With an equality condition, the planner would drop the ORDER BY. */
    static String formatSubquery(String table, String keyColumn, String keyExpression) {
        return "LATERAL (SELECT ctid, * FROM %1$s v WHERE v.%2$s BETWEEN %3$s AND %3$s ORDER BY v.%2$s DESC LIMIT 1)"
                .formatted(table, keyColumn, keyExpression);
    }

    static String formatLeaseSubquery(String shardExpression) {
        return formatSubquery("fenceq.leases", "shard", shardExpression);
    }
}
