package io.fenceq.simulation.workload;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.client.ClientAssembly;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.Waits;
import io.fenceq.protocol.v1.ListEventsRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import io.fenceq.simulation.check.CommittedState;
import io.fenceq.simulation.check.FeedProgress;
import io.fenceq.simulation.cluster.SimulatedClient;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Follows one group's change feed through the SDK, at times too slowly for its retention. */
final class FeedApplication {
    private final Scheduler scheduler;
    private final CommittedState state;
    private final SimulatedClient client;
    private final Producer producer;
    private final String group;
    private FeedProgress progress;
    private String cursor = "";
    private boolean isStopped;

    FeedApplication(SimulatedCluster cluster, String name, String group) {
        this.group = group;
        scheduler = cluster.getScheduler();
        state = cluster.getState();
        client = new SimulatedClient(cluster, name);
        producer = ClientAssembly.createProducer(client, cluster.createClientOptions());
        progress = new FeedProgress(state, group);
        client.execute(this::readPage);
    }

    static Request.Builder createUpdate(String group, long retentionMillis) {
        return Request.newBuilder()
                .setUpdateGroup(
                        UpdateGroupRequest.newBuilder().setGroup(group).setEventRetentionMillis(retentionMillis));
    }

    Node getNode() {
        return client.getNode();
    }

    /** From now on the reader catches up, and then only waits. */
    void stop() {
        isStopped = true;
    }

    boolean isFinished() {
        return progress.hasReadAllEvents();
    }

    private void readPage() {
        ListEventsRequest listing = ListEventsRequest.newBuilder()
                .setGroup(group)
                .setCursor(cursor)
                .setWaitMillis(isStopped ? Waits.MAX_WAIT_MILLIS : scheduler.drawElement(List.of(0, 0, 50, 3_000)))
                .setPageSize(isStopped ? 1_000 : scheduler.drawElement(List.of(1, 7, 1_000)))
                .build();
        int sequence = progress.getSequence();
        var result = new CompletableFuture<Response>();
        client.awaitResult(result, (response, failure) -> {
            if (!progress.isCheckable()) {
                restartReading();
            } else if (response != null) {
                progress.checkPage(listing, sequence, response.getListEvents());
                cursor = response.getListEvents().getCursor();
            } else if (!requireNonNull(failure).isRetryable()) {
                progress.checkError(failure.getCode());
                restartReading();
            }
            long delayNanos =
                    scheduler.drawNanos(MILLI, !isStopped && scheduler.drawChance(0.05) ? 4 * SECOND : 50 * MILLI);
            getNode().schedule(response == null ? 500 * MILLI : delayNanos, this::readPage);
        });
        producer.call(Request.newBuilder().setListEvents(listing).build(), result);
    }

    private void restartReading() {
        progress = new FeedProgress(state, group);
        cursor = "";
    }
}
