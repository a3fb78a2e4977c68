// Cancels a task that keeps running. Its ordering key is paused until the current attempt has ended.

import { ApiError, fetchResource, getSessionSignal, replaceErrors, sendChange, STORAGE_PREFIX } from "./api.js";
import { formatFailure, showFailure, showNotice } from "./dialogs.js";
import { createButton } from "./dom.js";
import { fetchTask, getTaskParameters } from "./task-lookup.js";

const POLL_MILLIS = 250;
/** Exists while a cancellation may have paused a key, so that a reload or a sign-out can report that. */
const PAUSE_ITEM = `${STORAGE_PREFIX}cancellation-pause`;

export function reportInterruptedCancellation() {
  if (sessionStorage.getItem(PAUSE_ITEM) !== null)
    showFailure("An interrupted cancellation may have left its ordering key paused. Open the key, and resume it.");
  sessionStorage.removeItem(PAUSE_ITEM);
}

/** Calls `sendCancellation` between two attempts of `task`, which has an ordering key, and returns its result. */
export async function cancelBetweenAttempts(task, sendCancellation) {
  const session = getSessionSignal();
  const keySegments = ["queues", task.queue, "keys", task.orderingKey];
  const fetchCurrentTask = () => fetchTask(getTaskParameters(task));
  const isSameStep = ({ taskKey, taskId }) => taskKey === task.taskKey && taskId === task.taskId;
  let isStopped = false;
  let isWaiting = false;
  let hasPausedKey = false;

  const startWaiting = async () => {
    isWaiting = true;
    // A token that lacks a queue of the ordering group cannot pause the key, and waits for a backoff.
    const key = await replaceErrors(fetchResource(keySegments, { pageSize: 1 }), ["PERMISSION_DENIED"]);
    hasPausedKey = key?.paused === false;
    if (hasPausedKey) {
      sessionStorage.setItem(PAUSE_ITEM, "");
      await sendChange("PATCH", keySegments, { paused: true, temporary: true });
    }
    showNotice(
      `Task ${task.taskKey} will be cancelled when its attempt ends.${key ? " Its key is paused until then." : ""}`,
      createButton("Stop", () => (isStopped = true)),
    );
  };
  const resumeKey = async () => {
    try {
      await sendChange("PATCH", keySegments, { paused: false, temporary: true });
    } catch (failure) {
      throw new Error(`ordering key ${task.orderingKey} may still be paused; resume it. ${formatFailure(failure)}`);
    } finally {
      sessionStorage.removeItem(PAUSE_ITEM);
    }
  };

  try {
    while (!isStopped && !session.aborted) {
      const before = await fetchCurrentTask();
      if (before.state !== "leased" || !isSameStep(before)) {
        try {
          return await sendCancellation();
        } catch (failure) {
          if (failure.code !== "TASK_STATE_CONFLICT" || !isSameStep(before)) throw failure;
          // Only an attempt that has begun meanwhile is a reason to repeat it.
          if ((await fetchCurrentTask()).attempt === before.attempt) throw failure;
        }
      }
      if (!isWaiting) await startWaiting();
      await new Promise((resolve) => setTimeout(resolve, POLL_MILLIS));
    }
    throw new ApiError("STOPPED", `task ${task.taskKey} was not cancelled`);
  } finally {
    if (hasPausedKey && !session.aborted) await resumeKey();
  }
}
