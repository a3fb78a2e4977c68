import { fingerprint64 } from "farmhash-modern";
import { BrokerConnection, TICK_MILLIS } from "./broker-connection.js";
import type { Exchange } from "./broker-stream.js";
import type { LinkOpener } from "./grpc-link.js";
import type { ClientSettings } from "./options.js";
import type { BrokerIdentity, EnqueueTaskRequest, QueueShards, Request, ServerFrame, ShardOwners } from "./protocol.js";

const IDLE_TIMEOUT_MILLIS = 60_000;
/** The broker measures a frame's delay against earlier ones, less 1% of the time between them for clock drift. */
const MAX_FRAME_INTERVAL_MILLIS = 5_000;
const MAX_CACHED_QUEUES = 200_000;

interface OwnerConnection {
  readonly connection: BrokerConnection;
  idleMillis: number;
}

/**
 * A producer's connections. Each try of an enqueue goes to its owner's broker if hints name that broker and it is
 * connected, and otherwise to any broker. Order does not depend on the choice: see KeySequencer.
 */
export class RequestRouter {
  private readonly defaultConnection: BrokerConnection;
  private readonly connectionsByBrokerName = new Map<string, OwnerConnection>();
  private readonly shardsByQueue = new Map<string, QueueShards>();
  private owners?: ShardOwners;
  private clusterId?: string;

  constructor(
    private readonly settings: ClientSettings,
    private readonly openLink: LinkOpener,
    private readonly onClusterChanged: () => void,
  ) {
    this.defaultConnection = this.createConnection(() => undefined);
  }

  send(exchange: Exchange): void {
    const owner = this.findOwner(exchange.request);
    ((owner && this.connectToOwner(owner)) ?? this.selectFallback()).send(exchange);
  }

  close(): void {
    this.defaultConnection.close();
    for (const { connection } of this.connectionsByBrokerName.values()) connection.close();
    this.connectionsByBrokerName.clear();
    this.shardsByQueue.clear();
  }

  /** Returns undefined unless a broker has sent a hint for the task's queue. */
  findPartition(task: EnqueueTaskRequest): number | undefined {
    const shards = this.shardsByQueue.get(task.queue);
    return shards && getPartition(task, shards);
  }

  private findOwner(request: Request): BrokerIdentity | undefined {
    const task = findFirstTask(request);
    const shards = task && this.shardsByQueue.get(task.queue);
    if (!shards || !this.owners) return undefined;
    const { brokers, brokerNumbers } = this.owners;
    return brokers[brokerNumbers[(shards.firstShard + getPartition(task, shards)) % brokerNumbers.length] - 1];
  }

  /** Returns undefined until `owner` has accepted a stream, so no request waits for an unreachable address. */
  private connectToOwner(owner: BrokerIdentity): BrokerConnection | undefined {
    if (this.defaultConnection.isConnectedTo(owner)) return this.defaultConnection;
    const direct = this.connectionsByBrokerName.get(owner.name) ?? this.addConnection(owner);
    if (!direct) return undefined;
    direct.idleMillis = 0;
    if (direct.connection.isConnectedTo(owner)) return direct.connection;
    if (this.settings.allowsHint(owner)) direct.connection.followHint(owner);
    return undefined;
  }

  private addConnection(owner: BrokerIdentity): OwnerConnection | undefined {
    if (!this.settings.allowsHint(owner)) return undefined;
    const connection = this.createConnection(() => {
      direct.idleMillis += TICK_MILLIS;
      if (direct.idleMillis < IDLE_TIMEOUT_MILLIS || connection.hasRequests()) return;
      connection.close();
      this.connectionsByBrokerName.delete(owner.name);
    });
    const direct: OwnerConnection = { connection, idleMillis: 0 };
    this.connectionsByBrokerName.set(owner.name, direct);
    return direct;
  }

  private selectFallback(): BrokerConnection {
    if (this.defaultConnection.isReady) return this.defaultConnection;
    for (const { connection } of this.connectionsByBrokerName.values()) if (connection.isReady) return connection;
    return this.defaultConnection;
  }

  private createConnection(onTick: () => void): BrokerConnection {
    let mustRequestHints = false;
    let millisUntilNextFrame = 0;
    const connection: BrokerConnection = new BrokerConnection(this.settings, this.openLink, {
      onStreamReady: ({ clusterId }) => {
        millisUntilNextFrame = 0;
        mustRequestHints = this.settings.directRouting;
        if (this.clusterId !== undefined && this.clusterId !== clusterId) this.onClusterChanged();
        this.clusterId = clusterId;
      },
      fillFrame: (frame) => {
        frame.requestsRouteHints = mustRequestHints;
        mustRequestHints &&= frame.requests.length === 0;
        const isDue = millisUntilNextFrame <= 0;
        if (isDue || frame.requests.length > 0) millisUntilNextFrame = MAX_FRAME_INTERVAL_MILLIS;
        return isDue;
      },
      onFrame: (frame) => this.recordHints(frame),
      hasOtherReadyConnection: () =>
        [this.defaultConnection, ...[...this.connectionsByBrokerName.values()].map((owner) => owner.connection)].some(
          (other) => other !== connection && other.isReady,
        ),
      onTick: () => {
        millisUntilNextFrame -= TICK_MILLIS;
        if (millisUntilNextFrame <= 0) connection.scheduleFlush();
        this.rerouteUnsentRequests(connection);
        onTick();
      },
    });
    return connection;
  }

  /** No request waits for `connection` while another one is ready. */
  private rerouteUnsentRequests(connection: BrokerConnection): void {
    if (connection.isReady) return;
    const fallback = this.selectFallback();
    if (fallback.isReady) connection.moveUnsentRequests(fallback);
  }

  private recordHints({ shardOwners, queueShards }: ServerFrame): void {
    this.owners = shardOwners ?? this.owners;
    for (const shards of queueShards) {
      this.shardsByQueue.set(shards.queue, shards);
      if (this.shardsByQueue.size <= MAX_CACHED_QUEUES) continue;
      const [oldestQueue] = this.shardsByQueue.keys();
      this.shardsByQueue.delete(oldestQueue);
    }
  }
}

export function findFirstTask({ enqueueTask, enqueueTasks }: Request): EnqueueTaskRequest | undefined {
  return enqueueTask ?? enqueueTasks?.tasks.at(0);
}

function getPartition({ orderingKey, taskKey }: EnqueueTaskRequest, { partitionCount }: QueueShards): number {
  return partitionCount === 1 ? 0 : Number(fingerprint64(orderingKey ?? taskKey) % BigInt(partitionCount));
}
