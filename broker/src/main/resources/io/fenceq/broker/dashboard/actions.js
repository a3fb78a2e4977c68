// The changes that an operator can make. Each reports its result, and then reloads the page's data.

import { sendChange } from "./api.js";
import { createButton, createElement, createUserText, formatConstant, formatCount } from "./dom.js";

const NOTICE_MILLIS = 5_000;
const REPAIR_PAGE_SIZE = 1_000;
const REPAIR_LABELS = { retry: "Retry", cancel: "Cancel", redrive: "Redrive" };

let noticeTimer;

export function createPauseButton(noun, segments, isPaused) {
  const sendPause = async () => {
    await sendChange("PATCH", segments, { paused: !isPaused });
    return `The ${noun} is ${isPaused ? "resumed" : "paused"}.`;
  };
  if (isPaused) return createButton(`Resume ${noun}`, () => runChange(sendPause), "primary");
  return createButton(`Pause ${noun}`, () =>
    showDialog(
      `Pause the ${noun}?`,
      ["Hand-outs stop until it is resumed. Enqueues and running attempts continue."],
      "Pause",
      sendPause,
    ),
  );
}

/** The repair is refused if the task has changed since it was shown. */
export function createRepairButtons(task) {
  const actions = listRepairs(task.state).filter((action) => action !== "retry" || task.attempt > 0);
  return actions.map((action) =>
    createRepairButton(
      action,
      "task",
      ["Task ", createUserText(task.taskKey), ` of queue ${task.queue}`],
      async (fields) => {
        const result = await sendChange("POST", ["queues", task.queue, "tasks", task.taskKey, "repair"], {
          ...fields,
          orderingKey: task.orderingKey,
          expectedTaskId: task.taskId,
          expectedState: task.state,
        });
        return `The task is ${formatConstant(result.state)}.`;
      },
    ),
  );
}

/** Offers only the repairs that lose no task. */
export function createBulkRepairButton(queue, state, taskCount) {
  const action = { blocked: "retry", deadLettered: "redrive" }[state];
  if (action === undefined || taskCount === 0) return false;
  const subject = `Every ${formatConstant(state)} task of queue ${queue} (now ${formatCount(taskCount)})`;
  return createRepairButton(action, "all", subject, async (fields) => {
    let repairedCount = 0;
    let matchCount = 0;
    let pageToken = "";
    do {
      const page = await sendChange("POST", ["queues", queue, "repair"], {
        ...fields,
        state,
        pageToken,
        pageSize: REPAIR_PAGE_SIZE,
      });
      matchCount += page.results.length;
      repairedCount += page.results.filter((result) => !result.problem).length;
      pageToken = page.nextPageToken;
    } while (pageToken);
    return `Repaired ${formatCount(repairedCount)} of ${formatCount(matchCount)} tasks.`;
  });
}

function listRepairs(state) {
  const repairsByState = {
    blocked: ["retry", "cancel"],
    delayed: ["retry", "cancel"],
    ready: ["cancel"],
    waiting: ["cancel"],
    deadLettered: ["redrive", "cancel"],
  };
  return repairsByState[state] ?? [];
}

function createRepairButton(action, noun, subject, sendRepair) {
  const label = `${REPAIR_LABELS[action]} ${noun}`;
  const createChoice = (value, text) =>
    createElement(
      "label.choice",
      createElement("input", { type: "radio", name: "successors", value, required: "" }),
      text,
    );
  const openDialog = () => {
    const content = [
      createElement("p", subject),
      action === "cancel" && [
        createElement("p.muted", "A cancelled task never runs. The later tasks of its ordering key:"),
        createChoice("releaseSuccessors", "Run without it"),
        createChoice("cancelSuccessors", "Are all cancelled too"),
      ],
      createElement(
        "label",
        "Reason, for the task's history",
        createElement("input", { name: "reason", autocomplete: "off" }),
      ),
    ];
    showDialog(`${label}?`, content, label, (fields) => sendRepair({ action, ...fields }), action === "cancel");
  };
  return createButton(label, openDialog, action === "cancel" ? "danger" : "primary");
}

function showDialog(title, content, submitLabel, sendFields, isDestructive = false) {
  const onsubmit = (event) => {
    const fields = Object.fromEntries(new FormData(event.target));
    runChange(() => sendFields(fields));
  };
  const dialog = createElement(
    "dialog",
    { onclose: () => dialog.remove() },
    createElement(
      "form",
      { method: "dialog", onsubmit },
      createElement("h2", title),
      content,
      createElement(
        "div.actions",
        createButton("Go back", () => dialog.close()),
        createElement(isDestructive ? "button.danger" : "button.primary", submitLabel),
      ),
    ),
  );
  document.body.append(dialog);
  dialog.showModal();
}

async function runChange(sendChanges) {
  const notice = document.getElementById("notice");
  const showNotice = (text, isFailure) => {
    clearTimeout(noticeTimer);
    notice.replaceChildren(
      createUserText(text),
      isFailure ? createButton("Dismiss", () => (notice.hidden = true)) : "",
    );
    notice.classList.toggle("failure", isFailure);
    notice.hidden = false;
  };
  showNotice("Sending…", false);
  try {
    showNotice(await sendChanges(), false);
    noticeTimer = setTimeout(() => (notice.hidden = true), NOTICE_MILLIS);
  } catch (failure) {
    showNotice(`${failure.code}: ${failure.message}`, true);
  }
  dispatchEvent(new Event("datachange"));
}
