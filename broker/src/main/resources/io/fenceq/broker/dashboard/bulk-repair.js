// Retries or redrives the tasks of a queue that match an error filter, page by page.

import { getSessionSignal, sendChange, STORAGE_PREFIX } from "./api.js";
import { createReasonInput, formatFailure, showConfirmation, showFailure, showNotice, showSuccess } from "./dialogs.js";
import { createButton, createElement, createUserText, formatConstant, formatCount, formatTaskCount } from "./dom.js";
import { isActionAllowed } from "./scope.js";
import { findLastError } from "./task-errors.js";

const PAGE_SIZE = 500;
const MAX_PREVIEWED_TASKS = 20_000;
const MAX_SHOWN_ERRORS = 5;
const TYPING_PAUSE_MILLIS = 300;
/** Holds the progress while a repair runs, so that a reload can report it. */
const PROGRESS_ITEM = `${STORAGE_PREFIX}repair-progress`;
/** Only the repairs that lose no task. */
const VERBS_BY_STATE = { blocked: "Retry", deadLettered: "Redrive" };

export function createBulkRepairButton(queue, state, taskCount) {
  const verb = VERBS_BY_STATE[state];
  if (verb === undefined || taskCount === 0 || !isActionAllowed("administer") || isRepairRunning()) return false;
  return createButton(`${verb} tasks…`, () => confirmRepair(queue, state, verb), "primary");
}

export function reportInterruptedRepair() {
  if (isRepairRunning()) showFailure(`A reload interrupted the repair. ${sessionStorage.getItem(PROGRESS_ITEM)}`);
  sessionStorage.removeItem(PROGRESS_ITEM);
}

export function isRepairRunning() {
  return sessionStorage.getItem(PROGRESS_ITEM) !== null;
}

/**
 * The repair can be confirmed only when the preview is that of the current filter. All requests of the dialog have one
 * request ID, so the repair changes no task that the preview has not counted.
 */
function confirmRepair(queue, state, verb) {
  const requestId = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  const selection = { action: verb.toLowerCase(), state, requestId };
  const submitButton = createElement("button.primary", verb);
  const preview = createElement("div.preview", { "aria-live": "polite" });
  const oninput = () => schedulePreview(TYPING_PAUSE_MILLIS);
  const filterInput = createElement("input", { name: "errorContains", autocomplete: "off", oninput });
  let previewCount = 0;

  const schedulePreview = (delayMillis) => {
    const previewNumber = ++previewCount;
    submitButton.disabled = true;
    submitButton.textContent = verb;
    preview.replaceChildren("Counting…");
    setTimeout(() => showPreview(() => previewNumber === previewCount && preview.isConnected), delayMillis);
  };
  const showPreview = async (isCurrent) => {
    try {
      const matches = await countMatches(queue, { ...selection, errorContains: filterInput.value }, isCurrent);
      if (!isCurrent()) return;
      submitButton.textContent = `${verb} ${matches.isComplete ? "" : "at least "}${formatTaskCount(matches.count)}`;
      submitButton.disabled = matches.count === 0;
      preview.replaceChildren(...describeErrors(matches.countsByError));
    } catch (failure) {
      if (isCurrent()) preview.replaceChildren(createUserText(formatFailure(failure)));
    }
  };
  showConfirmation(
    `${verb} the ${formatConstant(state)} tasks of queue ${queue}?`,
    [
      createElement("label", "Only if the last error contains", filterInput),
      preview,
      createReasonInput("each task's history"),
    ],
    submitButton,
    (fields) => runRepair(queue, { ...selection, ...fields }),
  );
  schedulePreview(0);
}

async function countMatches(queue, fields, isCurrent) {
  const matches = { count: 0, countsByError: new Map(), isComplete: false };
  let pageToken = "";
  while (!matches.isComplete && matches.count < MAX_PREVIEWED_TASKS && isCurrent()) {
    const page = await repairPage(queue, { ...fields, dryRun: true }, pageToken);
    for (const { task } of page.results) {
      const error = findLastError(task) || "(no error)";
      matches.countsByError.set(error, (matches.countsByError.get(error) ?? 0) + 1);
    }
    matches.count += page.results.length;
    pageToken = page.nextPageToken;
    matches.isComplete = pageToken === "";
  }
  return matches;
}

function describeErrors(countsByError) {
  if (countsByError.size === 0) return ["No task matches."];
  const entries = [...countsByError].sort((a, b) => b[1] - a[1]);
  const otherCount = entries.splice(MAX_SHOWN_ERRORS).reduce((sum, [, count]) => sum + count, 0);
  if (otherCount > 0) entries.push(["(other errors)", otherCount]);
  return entries.map(([error, count]) =>
    createElement(
      "p",
      createElement("b.number", formatCount(count)),
      createElement("span.excerpt", createUserText(error)),
    ),
  );
}

async function runRepair(queue, fields) {
  const counts = { repaired: 0, refused: 0, unknown: 0 };
  const formatProgress = () =>
    `Repaired ${formatTaskCount(counts.repaired)} of queue ${queue}.` +
    (counts.refused > 0 ? ` Refused: ${formatCount(counts.refused)}.` : "") +
    (counts.unknown > 0 ? ` Outcome unknown: ${formatCount(counts.unknown)}.` : "");
  const formatInterruption = () =>
    `${formatProgress()} Up to ${PAGE_SIZE} more may have been repaired. Repeat the repair for the rest.`;
  const session = getSessionSignal();
  let isStopped = false;
  const stopButton = createButton("Stop", () => (isStopped = true));
  try {
    let pageToken = "";
    do {
      showNotice(`${formatProgress()} Working…`, stopButton);
      sessionStorage.setItem(PROGRESS_ITEM, formatInterruption());
      const page = await repairPage(queue, fields, pageToken);
      for (const { problem } of page.results) {
        if (problem === undefined) counts.repaired++;
        else counts[problem.code === "OUTCOME_UNKNOWN" ? "unknown" : "refused"]++;
      }
      pageToken = page.nextPageToken;
    } while (pageToken && !isStopped);
    if (pageToken) showFailure(`Stopped before the end. ${formatProgress()}`);
    else if (counts.refused + counts.unknown > 0) showFailure(formatProgress());
    else showSuccess(formatProgress());
  } catch (failure) {
    if (!session.aborted) showFailure(`The repair was interrupted. ${formatInterruption()} ${formatFailure(failure)}`);
  }
  sessionStorage.removeItem(PROGRESS_ITEM);
  if (!session.aborted) dispatchEvent(new Event("datachange"));
}

function repairPage(queue, fields, pageToken) {
  return sendChange("POST", ["queues", queue, "repair"], { ...fields, pageToken, pageSize: PAGE_SIZE });
}
