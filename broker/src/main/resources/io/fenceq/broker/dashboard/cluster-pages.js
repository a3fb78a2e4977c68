// The overview, and the page of brokers and replicas.

import { fetchResource } from "./api.js";
import { createChart, createLinearScale, createLogarithmicScale } from "./chart.js";
import {
  createBadge,
  createCard,
  createElement,
  createHeading,
  createLink,
  createTable,
  createUserText,
  createWarning,
  formatCount,
  formatDuration,
  formatRoute,
} from "./dom.js";
import { createBacklogTable, createPartialCountWarning, createSortLinks } from "./queue-pages.js";
import { countUnfinishedTasks, coversAllQueues, fetchBacklogs, formatScope } from "./scope.js";

const HISTORY_SECONDS = 600;
const RECENT_SECONDS = 20;
const MAX_SHOWN_QUEUES = 15;
const SCOPED_QUEUES_PER_ORDER = 5;
/** Fewer failures of one task are routine, and do not raise its queue in the list. */
const PERSISTENT_FAILURE_COUNT = 5;

let samples = [];
let fetchedAtMillis = 0;

export async function renderOverview({ minutes = "10" }) {
  if (!coversAllQueues()) return renderScopedOverview();
  const cluster = await fetchClusterWithHistory();
  const { counts, topQueues, partitionCount, partial } = cluster.backlog;
  const createTile = (title, value, note, sortBy, isAlarming = false) =>
    createElement(
      `${sortBy ? "a" : "div"}.card.tile${isAlarming ? ".alarm" : ""}`,
      sortBy ? { href: formatRoute("queues", { sortBy }) } : {},
      createElement("p.muted", title),
      createElement("strong", partial && "≥ ", value),
      createElement("p.muted", note),
    );
  // The leaders of every ranking are shown, so that many small incidents do not hide a large backlog.
  const leadingQueues = topQueues.toSorted((a, b) => a.rank - b.rank).slice(0, MAX_SHOWN_QUEUES);
  const brokerText = cluster.brokers.length === 1 ? "1 broker" : `${cluster.brokers.length} brokers`;
  const summary = `${formatCount(partitionCount)} queue partitions on ${brokerText}`;
  // The last sample can lack the brokers whose clocks are behind.
  const completeSamples = samples.slice(0, -1).filter(({ time }) => time >= samples.at(-1).time - minutes * 60_000);
  const periodLinks = ["1", "10"].map((count) =>
    createElement(
      "a",
      { href: formatRoute("", { minutes: count }), "aria-current": count === minutes && "page" },
      `${count} min`,
    ),
  );
  return [
    createHeading(
      summary,
      "Overview",
      createElement("nav.periods", periodLinks),
      createLink("cluster", {}, createHealthBadge(cluster)),
    ),
    createFaultList(cluster),
    partial && createPartialCountWarning(),
    createElement(
      "div.tiles",
      createTile("Blocked", formatCount(counts.blocked), "need a repair", "blockedTasks", counts.blocked > 0),
      createTile("Ready", formatCount(counts.ready), describeReadyTasks(cluster.backlog), "oldestReady"),
      createTile("Leased", formatCount(counts.leased), "running on workers"),
      createTile("Waiting", formatCount(counts.waiting), "for their ordering key", "oldestHeld"),
      createTile("Delayed", formatCount(counts.delayed), "until a delay ends"),
      createTile("Scheduled", formatCount(counts.scheduled), "not yet due"),
      createTile("Dead-lettered", formatCount(counts.deadLettered), "can be redriven", "deadLetteredTasks"),
    ),
    createElement(
      "div.columns",
      createChart(
        "Tasks per second",
        completeSamples,
        [
          { field: "enqueuedPerSecond", label: "enqueued" },
          { field: "completedPerSecond", label: "completed" },
          { field: "failedPerSecond", label: "failed" },
        ],
        createLinearScale,
        formatCount,
      ),
      createChart(
        "Latency",
        completeSamples,
        [
          { field: "enqueueP99Millis", label: "enqueue p99" },
          { field: "dispatchP50Millis", label: "dispatch p50" },
          { field: "dispatchP99Millis", label: "dispatch p99" },
        ],
        createLogarithmicScale,
        formatDuration,
      ),
    ),
    createAttentionCard(leadingQueues, partial),
  ];
}

/** The cluster's figures need a token for all queues. */
async function renderScopedOverview() {
  const orders = ["blockedTasks", "deadLetteredTasks", "unfinishedTasks", "oldestReady", "oldestHeld"];
  const pages = await Promise.all(orders.map((order) => fetchBacklogs(order, "", "", SCOPED_QUEUES_PER_ORDER)));
  const queuesByName = new Map(pages.flatMap((page) => page.queues).map((queue) => [queue.queue, queue]));
  const partial = pages.some((page) => page.partial);
  return [
    createHeading(formatScope(), "Overview"),
    partial && createPartialCountWarning(),
    createAttentionCard([...queuesByName.values()], partial),
  ];
}

function createAttentionCard(queues, isPartial) {
  const urgentQueues = queues.toSorted(
    (a, b) =>
      b.counts.blocked - a.counts.blocked ||
      (b.recentFailureCount >= PERSISTENT_FAILURE_COUNT) - (a.recentFailureCount >= PERSISTENT_FAILURE_COUNT) ||
      b.counts.deadLettered - a.counts.deadLettered ||
      countUnfinishedTasks(b.counts) - countUnfinishedTasks(a.counts),
  );
  return createElement(
    "section.card",
    createElement("div.tabs", createElement("h2", "Queues that need attention"), createSortLinks("")),
    createBacklogTable(urgentQueues, `No ${isPartial ? "counted shard" : "queue"} has an unfinished task.`),
  );
}

function describeReadyTasks({ counts, pausedReadyCount, oldestReadyMillis }) {
  if (counts.ready === 0) return "for a worker";
  if (counts.ready === pausedReadyCount) return "all in paused queues";
  const age = `oldest for ${formatDuration(oldestReadyMillis)}`;
  return pausedReadyCount > 0 ? `${age}, apart from ${formatCount(pausedReadyCount)} paused` : age;
}

export async function renderCluster() {
  const cluster = await fetchResource(["cluster"]);
  const lostBrokers = cluster.lostBrokers.map((broker) => ({
    ...broker,
    status: "lost",
    statusDetail: `${formatDuration(broker.elapsedMillis)} ago`,
  }));
  const createMeter = (value, max, text) => [createElement("progress", { value, max }), text];
  const formatGibibytes = (bytes) => formatCount(bytes / 2 ** 30);
  const renderIfReachable = (render) => (replica) => (replica.role === "unreachable" ? "" : render(replica));
  return [
    createHeading(
      `${formatCount(cluster.servingShardCount)} of ${formatCount(cluster.shardCount)} shards are serving`,
      "Cluster",
      createHealthBadge(cluster),
    ),
    createFaultList(cluster),
    createCard(
      "Brokers",
      createTable(
        [
          { title: "Name", render: (broker) => broker.name },
          {
            title: "Status",
            render: ({ status, statusDetail }) => [
              createBadge(status),
              statusDetail && createElement("span.muted", " ", statusDetail),
            ],
          },
          { title: "Address", render: (broker) => broker.address },
          {
            title: "Shards",
            render: ({ ownedShardCount = 0, assignedShardCount }) =>
              assignedShardCount !== undefined &&
              createMeter(
                ownedShardCount,
                assignedShardCount,
                `owns ${ownedShardCount} of ${assignedShardCount} assigned`,
              ),
          },
          {
            title: "Uptime",
            isNumeric: true,
            render: (broker) => (broker.uptimeMillis === undefined ? "" : formatDuration(broker.uptimeMillis)),
          },
        ],
        [...lostBrokers, ...cluster.brokers],
        "No broker is a member.",
      ),
    ),
    cluster.replicaSets.length > 1 &&
      createCard(
        "Replica sets",
        createTable(
          [
            { title: "Index", render: (set) => String(set.index) },
            { title: "Status", render: (set) => createBadge(set.leaving ? "leaving" : "active") },
            { title: "Shards", isNumeric: true, render: (set) => formatCount(set.shardCount) },
            { title: "Incoming", isNumeric: true, render: (set) => formatCount(set.incomingShardCount) },
            { title: "Outgoing", isNumeric: true, render: (set) => formatCount(set.outgoingShardCount) },
          ],
          cluster.replicaSets,
          "",
        ),
      ),
    createCard(
      "Store replicas",
      createTable(
        [
          { title: "Name", render: (replica) => replica.name },
          {
            title: "Role",
            render: ({ role, copiedBytes, checkpointBytes }) => [
              createBadge(role),
              checkpointBytes > 0 && [
                " ",
                createMeter(
                  copiedBytes,
                  checkpointBytes,
                  `${Math.floor((100 * copiedBytes) / checkpointBytes)}% copied`,
                ),
              ],
            ],
          },
          { title: "Address", render: (replica) => replica.address },
          {
            title: "Disk",
            render: renderIfReachable(({ diskFreeBytes, diskTotalBytes }) =>
              createMeter(
                diskTotalBytes - diskFreeBytes,
                diskTotalBytes,
                `${formatGibibytes(diskFreeBytes)} of ${formatGibibytes(diskTotalBytes)} GiB free`,
              ),
            ),
          },
          {
            title: "Applied index",
            isNumeric: true,
            render: renderIfReachable((replica) => formatCount(replica.appliedIndex)),
          },
          {
            title: "Lag in entries",
            isNumeric: true,
            render: renderIfReachable((replica) => formatCount(replica.lagEntries)),
          },
        ],
        cluster.replicas,
        "This store does not report its replicas.",
      ),
    ),
  ];
}

/** Fetches the whole history once, and afterwards only its end. */
async function fetchClusterWithHistory() {
  const isRecent = Date.now() - fetchedAtMillis < (RECENT_SECONDS / 2) * 1_000;
  const cluster = await fetchResource(["cluster"], { historySeconds: isRecent ? RECENT_SECONDS : HISTORY_SECONDS });
  fetchedAtMillis = Date.now();
  // The first sample can lack the brokers whose clocks are ahead.
  const newSamples = cluster.activity.slice(1);
  if (newSamples.length > 0) {
    const startTime = newSamples.at(-1).time - HISTORY_SECONDS * 1_000;
    samples = [...samples.filter(({ time }) => time > startTime && time < newSamples[0].time), ...newSamples];
  }
  return cluster;
}

function createHealthBadge({ health }) {
  return createElement("span.health", createBadge(health));
}

function createFaultList({ health, faults }) {
  return (
    faults.length > 0 &&
    createWarning(
      createElement(
        "b",
        health === "unavailable" ? "The cluster cannot serve requests." : "The cluster needs attention.",
      ),
      createElement(
        "ul",
        faults.map((fault) => createElement("li", createUserText(fault))),
      ),
    )
  );
}
