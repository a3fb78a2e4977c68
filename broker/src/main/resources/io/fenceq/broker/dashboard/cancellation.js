// Reports the end of a cancellation that waits for a running attempt. The broker applies it, also if this tab is closed.

import { ApiError, getSessionSignal, replaceErrors } from "./api.js";
import { showNotice } from "./dialogs.js";
import { fetchTask, getTaskParameters } from "./task-lookup.js";

const POLL_MILLIS = 500;
const TRANSIENT_CODES = ["UNAVAILABLE", "OVERLOADED", "NOT_OWNER"];

/** Resolves to the status of `task` once it is cancelled, or rejects with the reason why it was not. */
export async function waitForCancellation(task) {
  const session = getSessionSignal();
  showNotice(`Task ${task.taskKey} will be cancelled when its attempt ends. You can close this tab.`);
  dispatchEvent(new Event("datachange"));
  let current = task;
  while (current.cancellationPending) {
    await new Promise((resolve) => setTimeout(resolve, POLL_MILLIS));
    session.throwIfAborted();
    current = await replaceErrors(fetchTask(getTaskParameters(task)), TRANSIENT_CODES, current);
  }
  if (current.state === "cancelled" && current.step === task.step) return current;
  const hasSucceeded = current.state === "completed" || current.step !== task.step;
  const reason = hasSucceeded ? "its attempt has succeeded" : "an operator has stopped the cancellation";
  throw new ApiError("TASK_STATE_CONFLICT", `task ${task.taskKey} was not cancelled, because ${reason}`);
}
