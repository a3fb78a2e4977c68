package io.fenceq.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.client.ClientSecurity;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.NodeStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Asks the nodes of a cluster whether they have finished starting and moving shards. */
public final class SettlementCheck {
    private static final int TIMEOUT_MILLIS = 5_000;
    private static final ObjectMapper JSON = new ObjectMapper();

    private static final long POLL_INTERVAL_MILLIS = 50;

    interface Condition {
        /** Returns null once the condition is met. */
        @Nullable
        String findUnmetCondition() throws IOException, InterruptedException;
    }

    private SettlementCheck() {}

    static void waitUntil(Duration timeout, Path dataDirectory, Condition condition)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (String unmetCondition; (unmetCondition = condition.findUnmetCondition()) != null; ) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("the cluster did not settle within " + timeout.toSeconds() + " s: "
                        + unmetCondition + "; the logs are in " + dataDirectory);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    /** Returns why {@code brokers} disagree on the membership or lack their assigned shards, or null. */
    public static @Nullable String findUnmetBrokerCondition(ClientSecurity security, List<ClusterNode> brokers) {
        if (brokers.isEmpty()) return "no broker is running";
        Set<String> expectedNames = brokers.stream().map(ClusterNode::name).collect(Collectors.toSet());
        Set<Long> viewVersions = new HashSet<>();
        for (ClusterNode broker : brokers) {
            JsonNode status;
            try {
                status = fetchStatus(security, broker);
            } catch (IOException e) {
                return broker.name() + ": " + e.getMessage();
            }
            Set<String> memberNames = new HashSet<>();
            for (JsonNode member : status.required("members")) {
                if (!member.required("isDraining").asBoolean()) {
                    memberNames.add(member.required("name").asText());
                }
            }
            if (!memberNames.equals(expectedNames)) return broker.name() + " sees the members " + memberNames;
            if (!status.required("isSettled").asBoolean()) {
                return broker.name() + " owns " + status.required("ownedShardCount") + " shards and is assigned "
                        + status.required("assignedShardCount");
            }
            viewVersions.add(status.required("viewVersion").asLong());
        }
        return viewVersions.size() == 1 ? null : "the brokers have the membership versions " + viewVersions;
    }

    /** Returns why {@code stores} would not all count toward a majority after a crash, or null if they would. */
    static @Nullable String findUnmetStoreCondition(StoreAdmin admin, List<ClusterNode> stores)
            throws InterruptedException {
        for (ClusterNode store : stores) {
            try {
                NodeStatus status = admin.getStatus(requireNonNull(store.address()), Duration.ofMillis(TIMEOUT_MILLIS));
                if (!status.isCaughtUp()) {
                    return store.name() + " has not caught up";
                }
            } catch (IOException e) {
                return store.name() + ": " + e.getMessage();
            }
        }
        return null;
    }

    private static JsonNode fetchStatus(ClientSecurity security, ClusterNode broker) throws IOException {
        var connection = (HttpURLConnection) security.createHttpUri(requireNonNull(broker.httpAddress()), "/v1/status")
                .toURL()
                .openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection https) {
            https.setSSLSocketFactory(
                    requireNonNull(security.getHttpSslContext()).getSocketFactory());
        }
        security.getHttpHeaders().forEach(connection::setRequestProperty);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        boolean isOk = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
        try (InputStream body = isOk ? connection.getInputStream() : connection.getErrorStream()) {
            if (body == null) throw new IOException("HTTP status " + connection.getResponseCode() + " without a body");
            JsonNode document = JSON.readTree(body);
            if (!isOk) throw new IOException(document.path("detail").asText());
            return document;
        }
    }
}
