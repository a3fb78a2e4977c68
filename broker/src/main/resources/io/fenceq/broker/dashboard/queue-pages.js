// The list of queues, and the page of one queue.

import { createPauseButton } from "./actions.js";
import { fetchResource, replaceErrors } from "./api.js";
import { createBulkRepairButton } from "./bulk-repair.js";
import {
  createBadge,
  createCard,
  createElement,
  createDescriptionList,
  createHeading,
  createLink,
  createPager,
  createTable,
  createUserText,
  createWarning,
  formatConstant,
  formatCount,
  formatDuration,
  formatEntries,
  formatRoute,
  formatTime,
  getEmptyPageText,
  getPageToken,
} from "./dom.js";
import { countUnfinishedTasks, coversAllQueues, coversQueue, fetchBacklogs, fetchQueues, formatScope } from "./scope.js";
import { createTaskColumns } from "./task-pages.js";

const PAGE_SIZE = 50;
const MAX_SHOWN_PARTITIONS = 64;
const LISTED_STATES = ["blocked", "deadLettered", "ready", "leased", "waiting", "delayed", "scheduled"];
const ALARMING_STATES = ["blocked", "deadLettered"];
const LABELS_BY_ORDER = new Map([
  ["", "name"],
  ["unfinishedTasks", "backlog"],
  ["oldestReady", "age"],
  ["oldestHeld", "held"],
  ["blockedTasks", "blocked"],
  ["deadLetteredTasks", "dead-lettered"],
]);

function createCountColumns(states) {
  return states.map((state) => ({
    title: formatConstant(state),
    isNumeric: true,
    render: ({ queue, counts }) => {
      if (counts[state] === 0) return createElement("span.muted", "0");
      const count = createElement(ALARMING_STATES.includes(state) ? "b.alarm" : "span", formatCount(counts[state]));
      return LISTED_STATES.includes(state) ? createLink("queue", { queue, state }, count) : count;
    },
  }));
}

const SCHEDULE_COLUMN = {
  title: "Scheduled for",
  isNumeric: true,
  render: (task) => task.scheduleAt && formatTime(task.scheduleAt),
};
const PARTITION_COLUMN = { title: "Partition", isNumeric: true, render: (task) => task.partition };
const QUEUE_NAME_COLUMN = {
  title: "Queue",
  render: ({ queue, paused }) => [createLink("queue", { queue }, queue), paused && createBadge("paused")],
};

export function createQueueTable(queues, emptyText) {
  const groupColumn = { title: "Ordering group", render: (queue) => queue.orderingGroup };
  const columns = [QUEUE_NAME_COLUMN, groupColumn, ...createCountColumns([...LISTED_STATES, "completed"])];
  return createTable(columns, queues, emptyText);
}

export function createBacklogTable(queues, emptyText) {
  const columns = [
    QUEUE_NAME_COLUMN,
    ...createCountColumns(LISTED_STATES),
    {
      title: "Most failures",
      isNumeric: true,
      render: ({ queue, recentFailureCount }) =>
        recentFailureCount > 0 && createLink("queue", { queue, state: "delayed" }, formatCount(recentFailureCount)),
    },
    {
      title: "Oldest ready",
      isNumeric: true,
      render: ({ oldestReadyMillis }) => oldestReadyMillis > 0 && formatDuration(oldestReadyMillis),
    },
    {
      title: "Oldest held",
      isNumeric: true,
      render: ({ oldestHeldMillis }) => oldestHeldMillis > 0 && formatDuration(oldestHeldMillis),
    },
  ];
  return createTable(columns, queues, emptyText);
}

export function createPartialCountWarning() {
  return createWarning("The counts on this page are incomplete, because some shards were not counted.");
}

export function createSortLinks(prefix, shownOrder) {
  const links = [...LABELS_BY_ORDER].map(([sortBy, label]) =>
    createElement(
      "a",
      { href: formatRoute("queues", { prefix, sortBy }), "aria-current": sortBy === shownOrder && "page" },
      label,
    ),
  );
  return createElement("nav", { "aria-label": "Sort by" }, createElement("span.muted", "All queues by"), links);
}

export async function renderQueues(parameters) {
  const { prefix = "", pages } = parameters;
  const sortBy = LABELS_BY_ORDER.has(parameters.sortBy) ? parameters.sortBy : "";
  const page = await (sortBy
    ? fetchBacklogs(sortBy, prefix, getPageToken(pages), PAGE_SIZE)
    : fetchQueues(prefix, getPageToken(pages), PAGE_SIZE));
  const filter = createElement("input", {
    type: "search",
    "aria-label": "Name prefix",
    placeholder: "Filter by name prefix",
    oninput: (event) => location.replace(formatRoute("queues", { prefix: event.target.value.trim(), sortBy })),
  });
  filter.value = prefix;
  return [
    createHeading(coversAllQueues() ? "Task counts" : formatScope(), "Queues", filter),
    createElement(
      "section.card",
      createElement("div.tabs", createSortLinks(prefix, sortBy)),
      sortBy
        ? createBacklogTable(
            page.queues,
            getEmptyPageText(pages, `No ${page.partial ? "counted shard" : "queue"} has such a task.`),
          )
        : createQueueTable(page.queues, getEmptyPageText(pages, "No queue matches.")),
      page.truncated && createElement("p.empty", "The ranking ends here. Filter by a prefix to see other queues."),
      createPager("queues", parameters, page.nextPageToken),
    ),
    page.partial && createPartialCountWarning(),
  ];
}

/** Skips the pages that cover only empty partitions. */
async function fetchTasks(queue, state, pageToken) {
  const page = await fetchResource(["queues", queue, "tasks"], { state, pageToken, pageSize: PAGE_SIZE });
  return page.tasks.length === 0 && page.nextPageToken ? fetchTasks(queue, state, page.nextPageToken) : page;
}

export async function renderQueue(parameters, isCurrent) {
  const name = parameters.queue ?? "";
  const queue = await fetchResource(["queues", name]);
  const state = parameters.state ?? LISTED_STATES.find((candidate) => queue.counts[candidate] > 0) ?? "ready";
  // Keeps the tab from changing under the operator when the counts do.
  if (parameters.state === undefined && isCurrent())
    history.replaceState(null, "", formatRoute("queue", { queue: name, state }));
  const [page, sharedLimit] = await Promise.all([
    queue.counts[state] === 0 ? { tasks: [] } : fetchTasks(name, state, getPageToken(parameters.pages)),
    queue.rateLimit && replaceErrors(fetchResource(["rate-limits", queue.rateLimit]), ["PERMISSION_DENIED"]),
  ]);
  // A complete listing is newer than the count, which workers may have changed since.
  if (!parameters.pages && !page.nextPageToken) queue.counts[state] = page.tasks.length;
  const isPartitioned = queue.partitionCount > 1;
  const tabs = LISTED_STATES.map((tabState) =>
    createElement(
      "a",
      { href: formatRoute("queue", { queue: name, state: tabState }), "aria-current": tabState === state && "page" },
      formatConstant(tabState),
      createElement(
        queue.counts[tabState] > 0 && ALARMING_STATES.includes(tabState) ? "b.alarm" : "b",
        formatCount(queue.counts[tabState]),
      ),
    ),
  );
  return [
    createHeading(
      describeQueue(queue.counts),
      [name, queue.paused && createBadge("paused")],
      createPauseButton("queue", ["queues", name], queue.paused, countUnfinishedTasks(queue.counts)),
    ),
    createElement(
      "section.card.stacked",
      createElement("div.tabs", createElement("nav", tabs), createBulkRepairButton(name, state, queue.counts[state])),
      isPartitioned &&
        page.tasks.length > 0 &&
        createElement("p.muted.caption", "Tasks are listed by partition, so the oldest need not be the first."),
      createTable(
        createTaskColumns().concat(state === "scheduled" ? SCHEDULE_COLUMN : [], isPartitioned ? PARTITION_COLUMN : []),
        page.tasks,
        getEmptyPageText(parameters.pages, `No task is ${formatConstant(state)}.`),
      ),
      createPager("queue", { ...parameters, state }, page.nextPageToken),
    ),
    createElement(
      "div.columns",
      createCard("Settings", createSettings(queue, sharedLimit)),
      createCard("Partitions", createPartitionTable(queue)),
    ),
  ];
}

function describeQueue({ completed, cancelled, continued }) {
  const summary = `Queue · ${formatCount(completed)} completed · ${formatCount(cancelled)} cancelled`;
  return continued > 0 ? `${summary} · ${formatCount(continued)} continuing in other queues` : summary;
}

function createSettings(queue, sharedLimit) {
  return createDescriptionList({
    "Ordering group": coversQueue(queue.orderingGroup)
      ? createLink("group", { group: queue.orderingGroup }, queue.orderingGroup)
      : queue.orderingGroup,
    Lease: formatDuration(queue.leaseMillis),
    "Max attempts": queue.maxAttempts || "no limit",
    "Retry backoff": `${formatDuration(queue.retryInitialMillis)} to ${formatDuration(queue.retryMaxMillis)}`,
    "Final failure": queue.deadLetter ? "dead-letters the task" : "blocks the key",
    "Task key retention": queue.taskKeyRetentionMillis < 0 ? "forever" : formatDuration(queue.taskKeyRetentionMillis),
    Priority: String(queue.priority),
    "Rate limit": queue.maxDispatchPerSecond ? `${queue.maxDispatchPerSecond} per second` : "no limit",
    "Max leased": queue.maxLeased ? String(queue.maxLeased) : "no limit",
    "Shared rate limit":
      queue.rateLimit +
      (sharedLimit?.maxDispatchPerSecond ? `, ${sharedLimit.maxDispatchPerSecond} per second` : "") +
      (sharedLimit?.maxLeased ? `, ${sharedLimit.maxLeased} leased` : ""),
    Labels: Object.keys(queue.labels).length > 0 && createUserText(formatEntries(queue.labels)),
  });
}

function createPartitionTable({ partitions }) {
  const columns = [
    { title: "Partition", render: ([index]) => index },
    { title: "Owner", render: ([, partition]) => partition.owner },
    { title: "Shard", isNumeric: true, render: ([, partition]) => partition.shard },
    { title: "Epoch", isNumeric: true, render: ([, partition]) => partition.epoch },
    { title: "Ack watermark", isNumeric: true, render: ([, partition]) => partition.ackWatermark },
    { title: "Read watermark", isNumeric: true, render: ([, partition]) => partition.readWatermark },
  ];
  return [
    createTable(columns, [...partitions.slice(0, MAX_SHOWN_PARTITIONS).entries()], ""),
    partitions.length > MAX_SHOWN_PARTITIONS &&
      createElement("p.empty", `"fenceq queue show" lists all ${partitions.length}.`),
  ];
}
