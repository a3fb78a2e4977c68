// Finds a text as an ordering key, a task key or the start of a queue's name. A single match opens at once.

import { fetchResource } from "./api.js";
import {
  createCard,
  createElement,
  createHeading,
  createLink,
  createTable,
  createUserText,
  formatRoute,
} from "./dom.js";
import { createQueueTable, fetchQueues } from "./queue-pages.js";
import { QUEUE_COLUMN, TASK_COLUMNS, getTaskParameters } from "./task-pages.js";

export async function renderSearch({ text = "", prefix, isCurrent }) {
  const [{ orderingKeys, tasks, truncated, denial }, { queues }] = await Promise.all([
    fetchResource(["search"], { text, prefix }).catch((failure) =>
      tolerateDenial(failure, { orderingKeys: [], tasks: [], denial: failure.message }),
    ),
    fetchQueues(text).catch((failure) => tolerateDenial(failure, { queues: [] })),
  ]);
  const routes = [
    ...orderingKeys.map(({ queue }) => formatRoute("key", { queue, orderingKey: text })),
    ...tasks.map((task) => formatRoute("task", getTaskParameters(task))),
    ...queues.map(({ queue }) => formatRoute("queue", { queue })),
  ];
  if (routes.length === 1 && isCurrent()) location.replace(routes[0]);

  const prefixInput = createElement("input", {
    name: "prefix",
    "aria-label": "Queue prefix",
    placeholder: "Only in queues that start with",
  });
  prefixInput.value = prefix ?? "";
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = formatRoute("search", { text, prefix: event.target.elements.prefix.value });
  };
  const keyColumns = [
    {
      title: "Ordering key",
      render: ({ queue }) => createLink("key", { queue, orderingKey: text }, createUserText(text)),
    },
    { title: "Ordering group", render: (match) => match.orderingGroup },
  ];
  const emptyText = denial
    ? `${denial}. Enter a queue prefix that the token covers.`
    : "Nothing matches. A key must match exactly, and an ordering key is found only while it is paused or has an unfinished task.";
  return [
    createHeading(
      truncated ? "The first matches of" : "Matches of",
      createUserText(text),
      createElement("form", { onsubmit }, prefixInput),
    ),
    routes.length === 0 && createElement("section.card", createElement("p.empty", emptyText)),
    orderingKeys.length > 0 && createCard("Ordering keys", createTable(keyColumns, orderingKeys, "")),
    tasks.length > 0 && createCard("Tasks", createTable([QUEUE_COLUMN, ...TASK_COLUMNS], tasks, "")),
    queues.length > 0 && createCard("Queues", createQueueTable(queues)),
  ];
}

/** A token may cover only some queues. */
function tolerateDenial(failure, fallback) {
  if (failure.code !== "PERMISSION_DENIED") throw failure;
  return fallback;
}
