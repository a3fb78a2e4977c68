// The list of queues, and the page of one queue.

import { createBulkRepairButton, createPauseButton } from "./actions.js";
import { fetchResource } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createFacts,
  createHeading,
  createLink,
  createPager,
  createTable,
  createUserText,
  formatConstant,
  formatCount,
  formatDuration,
  formatRoute,
} from "./dom.js";
import { TASK_COLUMNS } from "./task-pages.js";

const PAGE_SIZE = 50;
const MAX_SHOWN_PARTITIONS = 64;
const LISTED_STATES = ["blocked", "deadLettered", "ready", "leased", "waiting", "delayed"];
const ALARMING_STATES = ["blocked", "deadLettered"];
const QUEUE_NAME_PREFIX = /^[A-Za-z0-9._:-]{0,255}$/;

export function createCountColumns(states) {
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

/** Returns one page of queues. A text that no name can start with matches none. */
export async function fetchQueues(prefix = "", pageToken = "") {
  if (!QUEUE_NAME_PREFIX.test(prefix)) return { queues: [], nextPageToken: "" };
  return fetchResource(["queues"], { prefix, pageToken, pageSize: PAGE_SIZE });
}

export function createQueueTable(queues) {
  const columns = [
    {
      title: "Queue",
      render: ({ queue, paused }) => [createLink("queue", { queue }, queue), paused && createBadge("paused")],
    },
    { title: "Ordering group", render: (queue) => queue.orderingGroup },
    ...createCountColumns([...LISTED_STATES, "completed"]),
  ];
  return createTable(columns, queues, "No queue matches.");
}

export async function renderQueues(parameters) {
  const page = await fetchQueues(parameters.prefix, parameters.pageToken);
  const filter = createElement("input", {
    type: "search",
    "aria-label": "Name prefix",
    placeholder: "Filter by name prefix",
    oninput: (event) => location.replace(formatRoute("queues", { prefix: event.target.value })),
  });
  filter.value = parameters.prefix ?? "";
  return [
    createHeading("In name order", "Queues", filter),
    createElement("section.card", createQueueTable(page.queues), createPager("queues", parameters, page.nextPageToken)),
  ];
}

export async function renderQueue(parameters) {
  const name = parameters.queue ?? "";
  const queue = await fetchResource(["queues", name]);
  const state = parameters.state ?? LISTED_STATES.find((candidate) => queue.counts[candidate] > 0) ?? "ready";
  // Keeps the tab from changing under the operator when the counts do.
  if (parameters.state === undefined && parameters.isCurrent())
    history.replaceState(null, "", formatRoute("queue", { queue: name, state }));
  const page = await fetchResource(["queues", name, "tasks"], {
    state,
    pageToken: parameters.pageToken,
    pageSize: PAGE_SIZE,
  });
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
      "Queue",
      [name, queue.paused && createBadge("paused")],
      createPauseButton("queue", ["queues", name], queue.paused),
    ),
    createElement(
      "section.card",
      createElement("div.tabs", createElement("nav", tabs), createBulkRepairButton(name, state, queue.counts[state])),
      createTable(
        TASK_COLUMNS,
        page.tasks,
        page.nextPageToken ? "No task in these partitions." : `No task is ${formatConstant(state)}.`,
      ),
      createPager("queue", { queue: name, state, pageToken: parameters.pageToken }, page.nextPageToken),
    ),
    createElement(
      "div.columns",
      createCard("Settings", createSettings(queue)),
      createCard("Partitions", createPartitionTable(queue)),
    ),
  ];
}

function createSettings(queue) {
  return createFacts({
    "Ordering group": queue.orderingGroup,
    Lease: formatDuration(queue.leaseMillis),
    "Max attempts": queue.maxAttempts || "no limit",
    "Retry backoff": `${formatDuration(queue.retryInitialMillis)} to ${formatDuration(queue.retryMaxMillis)}`,
    "Final failure": queue.deadLetter ? "dead-letters the task" : "blocks the key",
    "Task key retention": queue.taskKeyRetentionMillis < 0 ? "forever" : formatDuration(queue.taskKeyRetentionMillis),
    "Rate limit": queue.maxDispatchPerSecond ? `${queue.maxDispatchPerSecond} per second` : "no limit",
    Completed: formatCount(queue.counts.completed),
    Cancelled: formatCount(queue.counts.cancelled),
    Labels:
      Object.keys(queue.labels).length > 0 &&
      createUserText(
        Object.entries(queue.labels)
          .map((label) => label.join("="))
          .join("\n"),
      ),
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
