// The page of an ordering group, with its change feed.

import { fetchResource, getSessionSignal } from "./api.js";
import {
  createBadge,
  createCard,
  createDescriptionList,
  createElement,
  createHeading,
  createLink,
  createTable,
  createUserText,
  formatCount,
  formatDuration,
  formatTime,
} from "./dom.js";
import { QUEUE_COLUMN } from "./task-pages.js";

const PAGE_SIZE = 50;
const EVENT_COLUMNS = [
  { title: "Event", render: (event) => createBadge(event.type) },
  QUEUE_COLUMN,
  { title: "Task key", render: createTaskLink },
  { title: "Ordering key", isLabelled: true, render: (event) => createUserText(event.orderingKey ?? "") },
  { title: "By", isLabelled: true, render: (event) => createUserText(event.actor) },
  { title: "Detail", render: (event) => createElement("span.excerpt", createUserText(event.detail)) },
  { title: "Time", isNumeric: true, render: (event) => formatTime(event.time) },
];

/** The page that is shown. Reading a cursor again can yield other events, so a refresh keeps a full page. */
let shownPage;

export async function renderGroup({ group: name = "", cursor = "" }) {
  const group = await fetchResource(["groups", name]);
  const details = createDescriptionList({
    Queues: formatCount(group.queueCount),
    Partitions: formatCount(group.partitionCount),
    "Event retention": group.eventRetentionMillis > 0 ? formatDuration(group.eventRetentionMillis) : "no change feed",
  });
  return [
    createHeading("Ordering group", name),
    createCard("Settings", details),
    group.eventRetentionMillis > 0 && (await renderEvents(name, cursor)),
  ];
}

async function renderEvents(group, cursor) {
  const route = location.hash;
  const session = getSessionSignal();
  if (shownPage?.route !== route || shownPage.session !== session || !shownPage.hasMore) {
    const page = await fetchResource(["groups", group, "events"], { cursor, pageSize: PAGE_SIZE });
    shownPage = { ...page, route, session };
  }
  return createElement(
    "section.card.stacked",
    createElement("h2", "Change feed, from the oldest event"),
    createTable(EVENT_COLUMNS, shownPage.events, "No further event."),
    createElement(
      "div.pager",
      cursor !== "" && createLink("group", { group }, "First page"),
      shownPage.hasMore && createLink("group", { group, cursor: shownPage.cursor }, "Next page"),
    ),
  );
}

function createTaskLink({ queue, taskKey, orderingKey, partition }) {
  return taskKey && createLink("task", { queue, taskKey, orderingKey, partition }, createUserText(taskKey));
}
