// Finds a text as an ordering key, a task key or the start of a queue's name. A single match opens at once.

import { getBrokerTime } from "./api.js";
import {
  createCard,
  createElement,
  createHeading,
  createLink,
  createTable,
  createUserText,
  formatRoute,
  formatTime,
} from "./dom.js";
import { createQueueTable } from "./queue-pages.js";
import { fetchQueues, searchKey } from "./scope.js";
import { getTaskParameters } from "./task-lookup.js";
import { createTaskColumns, QUEUE_COLUMN } from "./task-pages.js";

const SURROUNDING_SPACES = /^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu;
const MAX_SHOWN_QUEUES = 50;

export async function renderSearch({ text: enteredText = "", prefix = "" }, isCurrent) {
  const { text, orderingKeys, tasks, queues, truncated } = await findMatches(enteredText, prefix);
  const routes = [
    ...orderingKeys.map(({ queue }) => formatRoute("key", { queue, orderingKey: text })),
    ...tasks.map((task) => formatRoute("task", getTaskParameters(task, text))),
    ...queues.map(({ queue }) => formatRoute("queue", { queue })),
  ];
  if (routes.length === 1 && !truncated && isCurrent()) location.replace(routes[0]);

  const prefixInput = createElement("input", {
    name: "prefix",
    "aria-label": "Queue prefix",
    placeholder: "Only in queues that start with",
  });
  prefixInput.value = prefix;
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = formatRoute("search", { text, prefix: event.target.elements.prefix.value.trim() });
  };
  const keyColumns = [
    {
      title: "Ordering key",
      render: ({ queue }) => createLink("key", { queue, orderingKey: text }, createUserText(text)),
    },
    { title: "Ordering group", isLabelled: true, render: (match) => match.orderingGroup },
  ];
  const emptyText = truncated
    ? "The search ran out of time. Enter a queue prefix."
    : "Nothing matches. A key must match exactly, and a finished task is found only within its retention.";
  return [
    createHeading(
      `${truncated ? "The first matches" : "Matches"} at ${formatTime(getBrokerTime())} of`,
      createUserText(text),
      createElement("form", { onsubmit }, prefixInput),
    ),
    routes.length === 0 && createElement("section.card", createElement("p.empty", emptyText)),
    orderingKeys.length > 0 && createStackedCard("Ordering keys", keyColumns, orderingKeys),
    tasks.length > 0 && createStackedCard("Tasks", [QUEUE_COLUMN, ...createTaskColumns(text)], tasks),
    queues.length > 0 && createCard("Queues", createQueueTable(queues)),
  ];
}

function createStackedCard(title, columns, items) {
  return createElement("section.card.stacked", createElement("h2", title), createTable(columns, items, ""));
}

/** A key may begin or end with a space, so pasted spaces are removed only if the exact text matches nothing. */
async function findMatches(text, prefix) {
  const [shorterPrefix, longerPrefix] = [text, prefix].sort((a, b) => a.length - b.length);
  const [keys, { queues, nextPageToken }] = await Promise.all([
    searchKey(text, prefix),
    longerPrefix.startsWith(shorterPrefix) ? fetchQueues(longerPrefix, "", MAX_SHOWN_QUEUES) : { queues: [] },
  ]);
  const trimmedText = text.replace(SURROUNDING_SPACES, "");
  const isEmpty = keys.orderingKeys.length + keys.tasks.length + queues.length === 0;
  if (isEmpty && trimmedText !== text && trimmedText !== "") return findMatches(trimmedText, prefix);
  return { ...keys, text, queues, truncated: keys.truncated || Boolean(nextPageToken) };
}
