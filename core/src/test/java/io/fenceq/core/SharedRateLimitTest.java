package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.INVALID_ARGUMENT;
import static io.fenceq.protocol.v1.ErrorCode.RATE_LIMIT_IN_USE;
import static io.fenceq.protocol.v1.ErrorCode.RATE_LIMIT_NOT_FOUND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.protocol.v1.RateLimit;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class SharedRateLimitTest {
    private final SingleBroker broker = new SingleBroker();

    @Test
    void countsItsQueuesAndIsDeletedOnlyWithoutAny() {
        broker.createQueue("charges", "");
        broker.assertFails(RATE_LIMIT_NOT_FOUND, "update_queue {queue: 'charges' settings {rate_limit: 'bank'}}");
        broker.assertFails(INVALID_ARGUMENT, "set_rate_limit {rate_limit: 'bank'}");
        setRate("bank", 5);
        setRate("other", 5);
        broker.call("update_queue {queue: 'charges' settings {rate_limit: 'bank'}}");
        broker.createQueue("charges", ""); // An application's unchanged declaration keeps the operator's limit.
        broker.createQueue("refunds", "rate_limit: 'bank'");
        broker.restart();
        assertEquals(2, getBankLimit().getQueueCount());

        broker.call("delete_queue {queue: 'refunds'}");
        broker.assertFails(RATE_LIMIT_IN_USE, "delete_rate_limit {rate_limit: 'bank'}");
        broker.call("update_queue {queue: 'charges' settings {rate_limit: 'other'}}");
        broker.call("delete_rate_limit {rate_limit: 'bank'}");
        broker.assertFails(RATE_LIMIT_NOT_FOUND, "get_rate_limit {rate_limit: 'bank'}");
    }

    @Test
    void delayedCopyDoesNotUndoLaterChange() {
        String change = "set_rate_limit {rate_limit: 'bank' max_dispatch_per_second: 500 request_id: 'first'}";
        String deletion = "delete_rate_limit {rate_limit: 'bank' request_id: 'second'}";
        broker.call(change);
        broker.call(deletion);
        setRate("bank", 5);

        broker.call(change);
        broker.call(deletion);
        assertEquals(5, getBankLimit().getMaxDispatchPerSecond());
    }

    @Test
    void rateZeroRemovesTheRateAndKeepsMaxLeased() {
        broker.call("set_rate_limit {rate_limit: 'bank' max_dispatch_per_second: 0.001 max_leased: 15}");
        broker.createQueue("charges", "rate_limit: 'bank'");
        for (int index = 0; index < 30; index++) broker.enqueueTasks("charges", "account" + index, "task" + index);
        String poll = "lease_tasks {queues: 'charges' max_tasks: 1 wait_millis: 2000 lease_millis: 600000}";
        IntSupplier leaseAll = () -> {
            int leaseCount = 0;
            while (broker.call(poll).getLeaseTasks().getTasksCount() > 0) leaseCount++;
            return leaseCount;
        };
        assertEquals(1, leaseAll.getAsInt());

        setRate("bank", 0);
        assertEquals(0, getBankLimit().getMaxDispatchPerSecond());
        assertEquals(14, leaseAll.getAsInt());

        broker.call("set_rate_limit {rate_limit: 'bank' max_dispatch_per_second: 0.001 max_leased: 0}");
        broker.advanceMillis(2_000);
        assertEquals(0, leaseAll.getAsInt());
    }

    @Test
    void recreatedLimitHasItsNewRate() {
        setRate("bank", 1_000);
        setRate("bank", 2_000);
        broker.createQueue("charges", "rate_limit: 'bank'");
        broker.enqueueTasks("charges", "account", "first");
        assertEquals(List.of("first"), broker.drainTasks());
        broker.advanceMillis(100); // The owner reports its permit as used.
        broker.call("delete_queue {queue: 'charges'}");
        broker.call("delete_rate_limit {rate_limit: 'bank'}");

        setRate("bank", 3);
        broker.createQueue("charges", "rate_limit: 'bank'");
        for (int index = 0; index < 10; index++) broker.enqueueTasks("charges", "account" + index, "task" + index);
        assertEquals(3, broker.drainTasks().size());
    }

    @Test
    void catalogThatLostChangesRecountsItsLimitsAndRecreatesLostOneAtLowestRate() {
        setRate("other", 5);
        broker.call("create_queue {queue: 'first' ordering_group: 'first'}"); // Occupies the catalog's shard.
        broker.createQueue("charges", "rate_limit: 'other'");
        var snapshot = broker.takeSnapshot();
        setRate("bank", 5);
        broker.call("update_queue {queue: 'charges' settings {rate_limit: 'bank'}}");
        broker.restoreShards(snapshot, shard -> shard == 0);

        assertEquals(1, getBankLimit().getQueueCount());
        assertEquals(0.001, getBankLimit().getMaxDispatchPerSecond());
        broker.call("delete_rate_limit {rate_limit: 'other'}");
    }

    @Test
    void listsInPages() {
        for (String name : List.of("bank-c", "bank-a", "card", "bank-b")) setRate(name, 1);
        var first =
                broker.call("list_rate_limits {prefix: 'bank' page_size: 2}").getListRateLimits();
        var second = broker.call("list_rate_limits {prefix: 'bank' page_token: '" + first.getNextPageToken() + "'}")
                .getListRateLimits();

        assertEquals(List.of("bank-a", "bank-b"), getNames(first.getRateLimitsList()));
        assertEquals(List.of("bank-c"), getNames(second.getRateLimitsList()));
        assertEquals("", second.getNextPageToken());
    }

    private static List<String> getNames(List<RateLimit> limits) {
        return limits.stream().map(RateLimit::getRateLimit).toList();
    }

    private void setRate(String name, double rate) {
        broker.call("set_rate_limit {rate_limit: '" + name + "' max_dispatch_per_second: " + rate + "}");
    }

    private RateLimit getBankLimit() {
        return broker.call("get_rate_limit {rate_limit: 'bank'}").getGetRateLimit();
    }
}
