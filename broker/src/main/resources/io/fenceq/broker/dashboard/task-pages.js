// The pages of an ordering key and of a task.

import { createPauseButton, createTaskButtons } from "./actions.js";
import { DATE_RESOLUTION_MILLIS, fetchResource, getBrokerTime, replaceErrors } from "./api.js";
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
  formatCount,
  formatDuration,
  formatRoute,
  formatTime,
  getEmptyPageText,
  getPageToken,
} from "./dom.js";
import { coversQueue, formatScope } from "./scope.js";
import { findLastError } from "./task-errors.js";
import { fetchTask, getTaskParameters } from "./task-lookup.js";

const PAGE_SIZE = 25;
const DAY_MILLIS = 86_400_000;
const MAX_HISTORY_EVENTS = 16;

export const QUEUE_COLUMN = {
  title: "Queue",
  render: ({ queue }) => (coversQueue(queue) ? createLink("queue", { queue }, queue) : createUserText(queue)),
};
const TASK_KEY_COLUMN = { title: "Task key", render: createTaskLink };
const STATE_COLUMN = { title: "State", render: (task) => createBadge(task.state) };
const AGE_COLUMN = {
  title: "Age",
  isNumeric: true,
  render: (task) => (task.enqueuedAt ? formatAge(getBrokerTime() - task.enqueuedAt) : ""),
};

/** See `getTaskParameters` for `foundTaskKey`. */
export function createTaskColumns(foundTaskKey) {
  return [
    { title: "Task key", render: (task) => createTaskLink(task, foundTaskKey) },
    { title: "Ordering key", isLabelled: true, render: (task) => createKeyLink(getTaskParameters(task, foundTaskKey)) },
    STATE_COLUMN,
    { title: "Last error", render: (task) => createElement("span.excerpt", createUserText(findLastError(task))) },
    { title: "Attempts", isNumeric: true, render: (task) => task.attempt },
    AGE_COLUMN,
  ];
}

export async function renderKey(parameters) {
  const { queue = "", orderingKey = "" } = parameters;
  const pageToken = getPageToken(parameters.pages);
  const segments = ["queues", queue, "keys", orderingKey];
  const [key, keyHistory] = await replaceErrors(
    Promise.all([fetchResource(segments, { pageToken, pageSize: PAGE_SIZE }), renderKeyHistory(segments, parameters)]),
    coversQueue(queue) ? ["PERMISSION_DENIED"] : [],
    [],
  );
  if (key === undefined) return renderKeyOfSharedGroup(queue, orderingKey);
  const task = key.currentTask;
  const heading = createHeading(
    "Ordering key",
    [
      createUserText(orderingKey),
      createBadge(key.status),
      key.paused && key.status !== "keyPaused" && createBadge("paused"),
    ],
    createPauseButton("key", segments, key.paused, task ? 1 + key.successorCount : 0),
  );
  if (task === undefined)
    return [
      heading,
      createElement(
        "section.card",
        createElement(
          "p.empty",
          "The key has no unfinished task. A scheduled task appears here once it is due; until then, see ",
          createLink("queue", { queue, state: "scheduled" }, `the scheduled tasks of ${queue}`),
          ".",
        ),
      ),
      keyHistory,
    ];

  const lastError = findLastError(task);
  const diagnosis = createElement(
    key.status === "blocked" ? "section.card.diagnosis.alarm" : "section.card.diagnosis",
    createElement(
      "div",
      createElement(
        "p",
        createElement("b", "Task ", createTaskLink(task), ` ${describeStatus(key)}.`),
        ` Tasks waiting behind it: ${formatCount(key.successorCount)}.`,
      ),
      lastError !== "" && createElement("pre", createUserText(lastError)),
    ),
    createElement(
      "div.actions",
      key.status === "queuePaused" && createPauseButton("queue", ["queues", task.queue], true),
      createTaskButtons(task),
    ),
  );
  const chain = createTable(
    [TASK_KEY_COLUMN, QUEUE_COLUMN, STATE_COLUMN, AGE_COLUMN],
    pageToken ? key.successors : [task, ...key.successors],
    "No further task.",
  );
  return [
    heading,
    diagnosis,
    createElement(
      "div.columns",
      createElement(
        "section.card.stacked.chain",
        createElement("h2", "Tasks in order"),
        chain,
        createPager("key", parameters, key.nextPageToken),
      ),
      createHistory(task),
    ),
    keyHistory,
  ];
}

/** The broker describes a key only to a token that covers every queue of its ordering group. */
async function renderKeyOfSharedGroup(queue, orderingKey) {
  const { orderingGroup } = await fetchResource(["queues", queue]);
  const createStateLink = (state) => createLink("queue", { queue, state }, state);
  return [
    createHeading("Ordering key", createUserText(orderingKey)),
    createElement(
      "section.card.warning",
      createElement(
        "p",
        `${formatScope()}. Ordering group ${orderingGroup} also has queues beyond that scope, `,
        "so this key's order and history need a token for all of the group's queues.",
      ),
      createElement(
        "p",
        "To find one of its tasks, search for the task key, or list the ",
        [createStateLink("blocked"), ", ", createStateLink("delayed"), " or ", createStateLink("waiting")],
        [" tasks of ", QUEUE_COLUMN.render({ queue }), "."],
      ),
    ),
  ];
}

/** Lists the key's finished and dead-lettered tasks, newest first; all of them, or those of one day in UTC. */
async function renderKeyHistory(segments, parameters) {
  const { orderingKey, day = "", historyPages } = parameters;
  const period = day && { fromTime: Date.parse(day), toTime: Date.parse(day) + DAY_MILLIS };
  const query = { ...period, pageToken: getPageToken(historyPages), pageSize: PAGE_SIZE };
  const page = await fetchResource([...segments, "history"], query);
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = formatRoute("key", { ...parameters, day: event.target.elements.day.value, historyPages: "" });
  };
  const dayInput = createElement("input", {
    type: "date",
    name: "day",
    value: day,
    min: "1970-01-01",
    "aria-label": "Day in UTC",
  });
  const columns = [
    { title: "Task key", render: (entry) => createTaskLink({ ...entry, orderingKey }) },
    QUEUE_COLUMN,
    STATE_COLUMN,
    { title: "Time", isNumeric: true, render: (entry) => formatTime(entry.time) },
  ];
  return createElement(
    "section.card.stacked.finished",
    createElement(
      "div.tabs",
      createElement("h2", "Finished tasks"),
      createElement("form.actions", { onsubmit }, dayInput, createElement("button", "Show day")),
    ),
    createTable(
      columns,
      page.entries,
      getEmptyPageText(historyPages, `No retained task has finished${day && ` on ${day} (UTC)`}.`),
    ),
    createPager("key", parameters, page.nextPageToken, "historyPages"),
  );
}

export async function renderTask(parameters) {
  const { queue, orderingKey } = parameters;
  const task = await fetchTask(parameters);
  const details = createDescriptionList({
    Queue: QUEUE_COLUMN.render(task),
    "Ordering key": createKeyLink({ queue, orderingKey: task.orderingKey ?? orderingKey }),
    "Task ID": task.taskId !== "0" && task.taskId,
    Step: task.step,
    Partition: String(task.partition),
    "Fairness key": task.fairnessKey && createUserText(task.fairnessKey),
    "Inherited priority": task.inheritedPriority && String(task.inheritedPriority),
    Attempts: String(task.attempt),
    Failures: String(task.failureCount),
    Corrections: task.correctionCount,
    "Awaited signal": task.awaitedSignal,
    "Received signals": task.signals.join(", "),
    Result: task.resultSize !== undefined && `${formatCount(task.resultSize)} bytes`,
    Enqueued: task.enqueuedAt && formatTime(task.enqueuedAt),
    "Scheduled for": task.scheduleAt && formatTime(task.scheduleAt),
    [task.state === "leased" ? "Lease ends in" : "Due in"]:
      task.remainingMillis && formatDuration(task.remainingMillis),
  });
  return [
    createHeading("Task", [createUserText(task.taskKey), createBadge(task.state)], createTaskButtons(task)),
    !coversQueue(task.queue) &&
      createElement(
        "section.card.warning",
        `This task continues in queue ${task.queue}, beyond the token's scope. `,
        "Repairs, the payload, and that step's workers and errors need a token for that queue.",
      ),
    createElement("div.columns", createCard("Details", details), createHistory(task)),
  ];
}

function formatAge(millis) {
  return millis < DATE_RESOLUTION_MILLIS ? `< ${formatDuration(DATE_RESOLUTION_MILLIS)}` : formatDuration(millis);
}

function createTaskLink(task, foundTaskKey) {
  // The broker omits the names of a task in a queue that the token does not cover.
  if (!task.taskKey) return "(hidden)";
  return createLink("task", getTaskParameters(task, foundTaskKey), createUserText(task.taskKey));
}

function createKeyLink({ queue, orderingKey }) {
  return orderingKey ? createLink("key", { queue, orderingKey }, createUserText(orderingKey)) : "";
}

function describeStatus({ status, currentTask }) {
  return {
    awaitingWorker: `is ready, and waits for a worker of queue ${currentTask.queue}`,
    running: "is running",
    delayed: `${
      currentTask.awaitedSignal ? `awaits the signal ${currentTask.awaitedSignal}, for at most` : "becomes ready in"
    } ${formatDuration(currentTask.remainingMillis ?? 0)}`,
    blocked: "blocks this key until it is retried or cancelled",
    keyPaused: "waits until the key is resumed",
    queuePaused: `waits until queue ${currentTask.queue} is resumed`,
  }[status];
}

/** Groups the events by attempt, the latest first. */
function createHistory(task) {
  const createEvent = (event) =>
    createElement(
      "li",
      createElement(
        "p",
        createBadge(event.type),
        event.actor !== "" && ["by ", createUserText(event.actor)],
        createElement("time.muted", formatTime(event.time)),
      ),
      event.detail !== "" && createElement("pre", createUserText(event.detail)),
    );
  const attempts = [...Map.groupBy(task.history.toReversed(), (event) => event.attempt)];
  return createCard(
    "Attempt history",
    attempts.length === 0 && createElement("p.empty", "The task has not been handed out."),
    attempts.map(([attempt, events]) =>
      createElement(
        "div.attempt",
        createElement("h3", attempt > 0 ? `Attempt ${attempt}` : "No attempt"),
        createElement("ol", events.map(createEvent)),
      ),
    ),
    task.history.length >= MAX_HISTORY_EVENTS &&
      createElement("p.muted.caption", `Only the latest ${MAX_HISTORY_EVENTS} events are kept; earlier ones are dropped.`),
  );
}
