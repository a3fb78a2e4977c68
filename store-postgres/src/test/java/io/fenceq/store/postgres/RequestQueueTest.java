package io.fenceq.store.postgres;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.Mutations;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.testing.KnownIssue;
import java.util.List;
import java.util.concurrent.Delayed;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    /** A commit of 1 MiB takes 8 s on a link of 1 Mbit/s. */
    @Test
    void allowsALargeCommitTheTimeOfASlowLink() {
        var storeThread = new ScheduledThreadPoolExecutor(1);
        var mutations = new Mutations.Builder();
        mutations.put(new byte[] {1}, new byte[1 << 20], Mutations.NEVER_EXPIRES);

        new RequestQueue<WriteOperation, WriteResult>(storeThread, WriteResult.UNKNOWN)
                .submitRequest(List.of(new WriteOperation.Commit(0, 1, 1, 1, 0, mutations.build())), results -> {});

        List<Runnable> timeouts = storeThread.shutdownNow();
        KnownIssue.expectFailure(
                "the commit times out first",
                () -> assertTrue(
                        timeouts.stream().allMatch(timeout -> ((Delayed) timeout).getDelay(SECONDS) > 8),
                        "the commit times out first"));
    }
}
