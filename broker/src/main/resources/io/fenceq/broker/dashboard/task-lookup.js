// Names one task in a route, and fetches that task. A task key is unique only within a partition and its retention.

import { ApiError, fetchResource } from "./api.js";

/** The ID of a task can change until it has finished. */
export function getTaskParameters(task) {
  const { queue, taskKey, orderingKey, partition } = task;
  return { queue, taskKey, orderingKey, partition, taskId: isFinished(task) ? task.taskId : undefined };
}

export async function fetchTask({ queue = "", taskKey = "", orderingKey, partition, taskId }) {
  const task = await (orderingKey === undefined && partition === undefined
    ? findOnlyTask(queue, taskKey)
    : fetchResource(["queues", queue, "tasks", taskKey], { orderingKey, partition }));
  // A finished task does not retain its ordering key, and each later step has another ID.
  const hasOtherKey = orderingKey !== undefined && !isFinished(task) && task.orderingKey !== orderingKey;
  const hasOtherId = taskId !== undefined && task.step === undefined && task.taskId !== taskId;
  if (hasOtherKey || hasOtherId)
    throw new ApiError("TASK_NOT_FOUND", `the linked task is not retained; another task has taskKey=${taskKey}`);
  return task;
}

async function findOnlyTask(queue, taskKey) {
  const { tasks } = await fetchResource(["search"], { text: taskKey, queue });
  if (tasks.length === 0) throw new ApiError("TASK_NOT_FOUND", `taskKey=${taskKey} is not in queue=${queue}`);
  if (tasks.length > 1)
    throw new ApiError("INVALID_ARGUMENT", `several tasks of queue=${queue} have taskKey=${taskKey}; search for it`);
  return tasks[0];
}

function isFinished({ state }) {
  return state === "completed" || state === "cancelled";
}
