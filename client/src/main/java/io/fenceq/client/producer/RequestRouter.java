package io.fenceq.client.producer;

import io.fenceq.client.connection.BrokerConnection;
import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.connection.ConnectionSettings;
import io.fenceq.client.connection.Exchange;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.BrokerIdentity;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.RequestOrBuilder;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.ShardOwners;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A producer's connections. Each try of an enqueue goes to its owner's broker if hints name that broker and it is
 * connected, and otherwise to any broker. Order does not depend on the choice: see {@link KeySequencer}.
 */
final class RequestRouter {
    static final int UNKNOWN_PARTITION = -1;
    private static final long IDLE_TIMEOUT_MILLIS = 60_000;

    /** The broker measures a frame's delay against earlier ones, less 1% of the time between them for clock drift. */
    private static final long MAX_FRAME_INTERVAL_MILLIS = 5_000;

    private final ClientEnvironment environment;
    private final ConnectionSettings settings;
    private final Runnable onClusterChanged;
    private final BrokerConnection defaultConnection;
    private final Map<String, OwnerConnection> connectionsByBrokerName = new LinkedHashMap<>();
    private final QueueShardTable queueShards = new QueueShardTable();
    private ShardOwners owners = ShardOwners.getDefaultInstance();
    private long lastRequestId;
    private @Nullable Long clusterId;

    RequestRouter(ClientEnvironment environment, ConnectionSettings settings, Runnable onClusterChanged) {
        this.environment = environment;
        this.onClusterChanged = onClusterChanged;
        this.settings = settings;
        defaultConnection = new HintObserver().connection;
    }

    void send(Exchange exchange) {
        BrokerIdentity owner = findOwner(exchange.request);
        BrokerConnection connection = owner == null ? null : connectToOwner(owner);
        (connection != null ? connection : selectFallback()).send(exchange);
    }

    void close() {
        defaultConnection.close();
        connectionsByBrokerName.values().forEach(owner -> owner.connection.close());
        connectionsByBrokerName.clear();
    }

    /** Returns {@link #UNKNOWN_PARTITION} unless a broker has sent a hint for the task's queue. */
    int findPartition(EnqueueTaskRequest task) {
        long shards = queueShards.findEntry(task.getQueue());
        return shards == QueueShardTable.NO_ENTRY ? UNKNOWN_PARTITION : getPartition(task, shards);
    }

    private static int getPartition(EnqueueTaskRequest task, long shards) {
        return Partitioning.getPartition(
                task.hasOrderingKey() ? task.getOrderingKey() : task.getTaskKey(),
                QueueShardTable.getPartitionCount(shards));
    }

    private @Nullable BrokerIdentity findOwner(RequestOrBuilder request) {
        if (owners.getBrokerNumbersCount() == 0 || Enqueues.countTasks(request) == 0) return null;
        EnqueueTaskRequest task = Enqueues.getFirstTask(request);
        long shards = queueShards.findEntry(task.getQueue());
        if (shards == QueueShardTable.NO_ENTRY) return null;
        int partition = getPartition(task, shards);
        int brokerNumber = owners.getBrokerNumbers(
                (QueueShardTable.getFirstShard(shards) + partition) % owners.getBrokerNumbersCount());
        return brokerNumber == 0 ? null : owners.getBrokers(brokerNumber - 1);
    }

    /** Returns null until {@code owner} has accepted a stream, so no request waits for an unreachable address. */
    private @Nullable BrokerConnection connectToOwner(BrokerIdentity owner) {
        if (defaultConnection.isConnectedTo(owner)) return defaultConnection;
        OwnerConnection direct = connectionsByBrokerName.get(owner.getName());
        if (direct == null) {
            if (!settings.allowsHint(owner)) return null;
            direct = new OwnerConnection(owner.getName());
            connectionsByBrokerName.put(owner.getName(), direct);
        }
        direct.idleMillis = 0;
        if (direct.connection.isConnectedTo(owner)) return direct.connection;
        if (settings.allowsHint(owner)) direct.connection.followHint(owner);
        return null;
    }

    private BrokerConnection selectFallback() {
        if (defaultConnection.isReady()) return defaultConnection;
        for (OwnerConnection direct : connectionsByBrokerName.values()) {
            if (direct.connection.isReady()) return direct.connection;
        }
        return defaultConnection;
    }

    private class HintObserver implements BrokerConnection.Observer {
        final BrokerConnection connection = new BrokerConnection(environment, settings, () -> ++lastRequestId, this);
        private boolean mustRequestHints;

        private long millisUntilNextFrame;

        /** No request waits for this connection while another one is ready. */
        @Override
        public void onTick() {
            if (connection.isReady()) {
                millisUntilNextFrame -= BrokerConnection.TICK_MILLIS;
                if (millisUntilNextFrame <= 0) connection.scheduleFlush();
                return;
            }
            BrokerConnection fallback = selectFallback();
            if (fallback.isReady()) connection.moveUnsentRequests(fallback);
        }

        @Override
        public boolean hasOtherReadyConnection() {
            return Stream.concat(
                            Stream.of(defaultConnection),
                            connectionsByBrokerName.values().stream().map(owner -> owner.connection))
                    .anyMatch(other -> other != connection && other.isReady());
        }

        @Override
        public void onStreamReady(ServerFrame firstFrame) {
            millisUntilNextFrame = 0;
            mustRequestHints = settings.usesDirectRouting();
            if (clusterId != null && clusterId != firstFrame.getClusterId()) onClusterChanged.run();
            clusterId = firstFrame.getClusterId();
        }

        @Override
        public boolean fillFrame(ClientFrame.Builder frame) {
            if (mustRequestHints && frame.getRequestsCount() > 0) {
                mustRequestHints = false;
                frame.setRequestsRouteHints(true);
            }
            boolean isDue = millisUntilNextFrame <= 0;
            if (isDue || frame.getRequestsCount() > 0) millisUntilNextFrame = MAX_FRAME_INTERVAL_MILLIS;
            return isDue;
        }

        @Override
        public void onFrame(ServerFrame frame) {
            if (frame.hasShardOwners()) owners = frame.getShardOwners();
            for (int index = 0; index < frame.getQueueShardsCount(); index++)
                queueShards.addHint(frame.getQueueShards(index));
        }
    }

    private final class OwnerConnection extends HintObserver {
        long idleMillis;
        private final String brokerName;

        OwnerConnection(String brokerName) {
            this.brokerName = brokerName;
        }

        @Override
        public void onTick() {
            super.onTick();
            idleMillis += BrokerConnection.TICK_MILLIS;
            if (idleMillis < IDLE_TIMEOUT_MILLIS || connection.hasRequests()) return;
            connection.close();
            connectionsByBrokerName.remove(brokerName);
        }
    }
}
