// What an operator can do with one queue, key or task. A change reports its result, and then reloads the page's data.

import { fetchResource, getBrokerTime, getSessionSignal, sendChange } from "./api.js";
import { waitForCancellation } from "./cancellation.js";
import {
  closeDialogs,
  createReasonInput,
  formatFailure,
  showConfirmation,
  showDialog,
  showFailure,
  showNotice,
  showSuccess,
} from "./dialogs.js";
import { createButton, createElement, createUserText, formatConstant, formatEntries, formatTaskCount } from "./dom.js";
import { createPayloadInput, readPayloadFields } from "./payload-input.js";
import { coversQueue, isActionAllowed } from "./scope.js";
import { isFinished } from "./task-lookup.js";

const MAX_CANCELLED_SUCCESSORS = 1_000;
const REPAIR_LABELS = {
  retry: "Retry task",
  cancel: "Cancel task",
  redrive: "Redrive task",
  runNow: "Run now",
  reschedule: "Reschedule",
};
const REPAIRS_BY_STATE = {
  blocked: ["retry", "cancel"],
  delayed: ["cancel"],
  scheduled: ["runNow", "reschedule", "cancel"],
  ready: ["cancel"],
  leased: ["cancel"],
  waiting: ["cancel"],
  deadLettered: ["redrive", "cancel"],
};
/** A task that is retried passes through these without an operator. */
const RETRY_CYCLE_STATES = ["ready", "leased", "delayed", "waiting"];

/** The latest repair that has not succeeded, whose input the task's next dialog offers again. */
let unfinishedRepair;

/** The last of `segments` names the queue or key. */
export function createPauseButton(noun, segments, isPaused, unfinishedCount) {
  if (!isActionAllowed("administer")) return false;
  const name = segments.at(-1);
  const changePause = () =>
    runChange(async () => {
      await sendChange("PATCH", segments, { paused: !isPaused });
      return `${isPaused ? "Resumed" : "Paused"} ${noun} ${name}.`;
    });
  if (isPaused) return createButton(`Resume ${noun}`, changePause, "primary");
  return createButton(`Pause ${noun}`, () =>
    showConfirmation(
      [`Pause ${noun} `, createUserText(name), "?"],
      createElement(
        "p",
        `It has ${formatTaskCount(unfinishedCount, "unfinished")}. `,
        "Hand-outs stop until it is resumed. Enqueues and running attempts continue.",
      ),
      createElement("button.primary", "Pause"),
      changePause,
    ),
  );
}

export function createTaskButtons(task) {
  if (!coversQueue(task.queue)) return [];
  const repairs = task.awaitsRetry ? ["retry", "cancel"] : (REPAIRS_BY_STATE[task.state] ?? []);
  const canStopCancellation = isActionAllowed("administer") && task.state === "leased" && task.cancellationPending;
  const hasPayload = !isFinished(task);
  return [
    isActionAllowed("read-payload") && hasPayload && createButton("Show payload", () => confirmPayloadRead(task)),
    isActionAllowed("read-payload") &&
      task.resultSize !== undefined &&
      createButton("Show result", () => showResult(task)),
    isActionAllowed("produce") && Boolean(task.awaitedSignal) && createButton("Send signal", () => confirmSignal(task)),
    ["administer", "produce"].every(isActionAllowed) &&
      task.state === "blocked" &&
      createButton("Correct payload", () => confirmCorrection(task)),
    canStopCancellation && createButton("Stop cancellation", () => stopCancellation(task)),
    isActionAllowed("administer") &&
      repairs.map((action) =>
        createButton(REPAIR_LABELS[action], () => confirmRepair(action, task), getVariant(action)),
      ),
  ];
}

function sendRepair(task, fields) {
  return sendChange("POST", ["queues", task.queue, "tasks", task.taskKey, "repair"], {
    ...fields,
    orderingKey: task.orderingKey,
    expectedTaskId: task.taskId,
  });
}

function getUnfinishedFields(task) {
  const isSameTask = ["queue", "taskKey", "taskId"].every((field) => unfinishedRepair?.task[field] === task[field]);
  return isSameTask && unfinishedRepair.session === getSessionSignal() ? unfinishedRepair.fields : {};
}

/** The repair is refused if the task has changed since it was shown. A cancellation tolerates further attempts. */
function confirmRepair(action, task) {
  const shownSuccessors = {};
  const mayBeRunning = action === "cancel" && task.attempt > 0 && RETRY_CYCLE_STATES.includes(task.state);
  const repairTask = async (fields) => {
    unfinishedRepair = { session: getSessionSignal(), task, fields };
    const allowLeased = fields.allowLeased !== undefined;
    const cancelsSuccessors = fields.successors === "cancelSuccessors";
    const scheduleAt = fields.scheduleAt && Date.parse(`${fields.scheduleAt}Z`);
    let result = await sendRepair(task, {
      ...fields,
      ...(cancelsSuccessors && shownSuccessors),
      ...(!mayBeRunning && { expectedState: task.state, expectedAttempt: task.attempt }),
      action,
      allowLeased,
      afterAttempt: mayBeRunning && !allowLeased,
      scheduleAt,
      expectedScheduleAt: task.scheduleAt,
    });
    if (result.cancellationPending) result = await waitForCancellation(result);
    unfinishedRepair = undefined;
    if (action === "reschedule" && scheduleAt <= getBrokerTime())
      return `Task ${task.taskKey} is due now, because its new time is in the past.`;
    const successorText = cancelsSuccessors
      ? `, with ${formatTaskCount(shownSuccessors.expectedSuccessorCount, "later")}`
      : "";
    return `Task ${task.taskKey} is ${formatConstant(result.state)}${successorText}.`;
  };
  showConfirmation(
    `${REPAIR_LABELS[action]}?`,
    [
      describeTask(task),
      action === "cancel" && createSuccessorChoice(task, shownSuccessors),
      action === "reschedule" && createTimeInput(task.scheduleAt),
      mayBeRunning && createRunningAttemptChoice(task),
      createReasonInput("the task's history", getUnfinishedFields(task).reason),
    ],
    createElement(`button.${getVariant(action)}`, REPAIR_LABELS[action]),
    (fields) => runChange(() => repairTask(fields)),
  );
}

function stopCancellation(task) {
  runChange(async () => {
    await sendRepair(task, { action: "retry", expectedState: task.state, expectedAttempt: task.attempt });
    return `Task ${task.taskKey} was not cancelled.`;
  });
}

function confirmCorrection(task) {
  const previousFields = getUnfinishedFields(task);
  const sendCorrection = async (fields) => {
    unfinishedRepair = { session: getSessionSignal(), task, fields };
    const result = await sendRepair(task, {
      ...readPayloadFields(fields),
      action: "retry",
      reason: fields.reason,
      expectedAttempt: task.attempt,
    });
    unfinishedRepair = undefined;
    const payloadText =
      result.correctionCount === task.correctionCount
        ? "with the same payload and idempotency key"
        : "with the new payload";
    return `Task ${task.taskKey} is ${formatConstant(result.state)}, ${payloadText}.`;
  };
  showConfirmation(
    "Retry with another payload?",
    [
      describeTask(task),
      createPayloadInput("New payload", previousFields, { isRequired: true }),
      createElement(
        "p.muted",
        "Another payload gets a new idempotency key, so the provider treats it as a new request.",
      ),
      createElement(
        "label.choice",
        createElement("input", { type: "checkbox", required: "" }),
        "I have confirmed that no earlier attempt took effect",
      ),
      createReasonInput("the task's history", previousFields.reason),
    ],
    createElement("button.danger", "Correct and retry"),
    (fields) => runChange(() => sendCorrection(fields)),
  );
}

function confirmSignal(task) {
  const { queue, taskKey, orderingKey, awaitedSignal } = task;
  const sendSignal = async (fields) => {
    const segments = ["queues", queue, "tasks", taskKey, "signals", awaitedSignal];
    const { late } = await sendChange("POST", segments, { orderingKey, ...readPayloadFields(fields) });
    return `Sent signal ${awaitedSignal} to task ${taskKey}${late ? ", after its step had timed out" : ""}.`;
  };
  showConfirmation(
    `Send signal ${awaitedSignal}?`,
    [describeTask(task), createPayloadInput("Payload", { encoding: "text" }, { isRequired: false })],
    createElement("button.primary", "Send signal"),
    (fields) => runChange(() => sendSignal(fields)),
  );
}

function createRunningAttemptChoice({ orderingKey }) {
  const input = createElement("input", { type: orderingKey ? "checkbox" : "hidden", name: "allowLeased" });
  if (!orderingKey) return createElement("p.muted", "An attempt that is running may still take effect.", input);
  return [
    createElement("p.muted", "If an attempt is running, the task is cancelled when that ends, unless it succeeds."),
    createElement("label.choice", input, "Do not wait: the attempt may take effect, and overlap the key's next task"),
  ];
}

function createTimeInput(millis) {
  const value = new Date(millis).toISOString().slice(0, "YYYY-MM-DDThh:mm".length);
  return createElement(
    "label",
    "New time in UTC (a past time makes the task due at once)",
    createElement("input", { type: "datetime-local", name: "scheduleAt", value, required: "" }),
  );
}

/** Cancelling the successors is offered only once they are counted. `shownSuccessors` gets the request's conditions. */
function createSuccessorChoice(task, shownSuccessors) {
  if (!task.orderingKey || task.state === "scheduled") {
    const input = createElement("input", { type: "hidden", name: "successors", value: "releaseSuccessors" });
    return createElement("p.muted", "A cancelled task never runs. No other task waits for this one.", input);
  }
  const [releaseInput, cancelInput] = ["releaseSuccessors", "cancelSuccessors"].map((value) =>
    createElement("input", { type: "radio", name: "successors", value, required: "" }),
  );
  const cancelText = createElement("span", "Counting…");
  cancelInput.disabled = true;
  countSuccessors(task).then(
    ({ count, maxSuccessorId }) => {
      Object.assign(shownSuccessors, { expectedSuccessorCount: count, maxSuccessorId });
      cancelInput.disabled = count > MAX_CANCELLED_SUCCESSORS;
      cancelText.textContent = cancelInput.disabled
        ? `Cannot be cancelled with it (more than ${formatTaskCount(MAX_CANCELLED_SUCCESSORS)})`
        : `Are all cancelled too (now ${formatTaskCount(count)})`;
    },
    (failure) =>
      failure.code === "PERMISSION_DENIED"
        ? cancelText.replaceChildren("Cannot be cancelled with it (the token lacks a queue of the ordering group)")
        : cancelText.replaceChildren("Cannot be counted. ", createUserText(formatFailure(failure))),
  );
  return [
    createElement("p.muted", "A cancelled task never runs. The later tasks of its ordering key:"),
    createElement("label.choice", releaseInput, "Run without it"),
    createElement("label.choice", cancelInput, cancelText),
  ];
}

async function countSuccessors({ queue, orderingKey, taskId }) {
  const successorIds = new Set();
  let pageToken = taskId;
  while (pageToken && successorIds.size <= MAX_CANCELLED_SUCCESSORS) {
    const parameters = { pageToken, pageSize: MAX_CANCELLED_SUCCESSORS };
    const key = await fetchResource(["queues", queue, "keys", orderingKey], parameters);
    // A dead-lettered task precedes the key's current task.
    if (BigInt(key.currentTask?.taskId ?? 0) > BigInt(pageToken)) successorIds.add(key.currentTask.taskId);
    for (const successor of key.successors) successorIds.add(successor.taskId);
    pageToken = key.nextPageToken;
  }
  return { count: successorIds.size, maxSuccessorId: [taskId, ...successorIds].at(-1) };
}

/** Each read is audited, so the content is fetched once, into a dialog that no refresh touches. */
async function showAuditedContent(title, task, fetchContent) {
  const output = createElement("div.payload", "Loading…");
  const actions = createElement("div.actions", createButton("Close", closeDialogs));
  showDialog(createElement("section", createElement("h2", title), describeTask(task), output, actions));
  try {
    output.replaceChildren(...(await fetchContent(["queues", task.queue, "tasks", task.taskKey])));
  } catch (failure) {
    output.replaceChildren(createUserText(formatFailure(failure)));
  }
}

function describeBytes(text, base64Text) {
  return [
    createElement("h3", base64Text === undefined ? "Text" : "Binary, in Base64"),
    createElement("pre", createUserText(base64Text ?? text)),
  ];
}

function showResult(task) {
  showAuditedContent("Result", task, async (segments) => {
    const { result, resultBase64 } = await fetchResource(segments, { partition: task.partition });
    return describeBytes(result ?? "The token does not cover the queue of the last step.", resultBase64);
  });
}

function confirmPayloadRead(task) {
  const showPayload = ({ reason }) =>
    showAuditedContent("Payload", task, async (segments) => {
      const query = { orderingKey: task.orderingKey, reason };
      const { payload, payloadBase64, headers } = await fetchResource([...segments, "payload"], query);
      return [
        ...describeBytes(payload, payloadBase64),
        createElement("h3", "Headers"),
        createElement("pre", createUserText(formatEntries(headers) || "none")),
      ];
    });
  showConfirmation(
    "Show the payload?",
    [describeTask(task), createReasonInput("the audit record")],
    createElement("button.primary", "Show payload"),
    showPayload,
  );
}

function describeTask({ taskKey, queue, orderingKey }) {
  return createElement(
    "p",
    ["Task ", createUserText(taskKey), ` of queue ${queue}`],
    Boolean(orderingKey) && [", with ordering key ", createUserText(orderingKey)],
  );
}

function getVariant(action) {
  return action === "cancel" ? "danger" : "primary";
}

async function runChange(sendRequest) {
  const session = getSessionSignal();
  showNotice("Sending…");
  try {
    showSuccess(await sendRequest());
  } catch (failure) {
    if (session.aborted) return;
    showFailure(formatFailure(failure));
  }
  dispatchEvent(new Event("datachange"));
}
