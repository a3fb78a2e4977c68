// Names one task in a route, and fetches that task. A task key is unique only within a partition and its retention.

import { ApiError, fetchResource } from "./api.js";
import { coversQueue } from "./scope.js";

const STEP_KEY = /^fenceq:(?<stepQueue>[^/]+)\/step-\d+\/(?<originQueue>[^/]+)\/(?<originTaskKey>.+)$/s;

/** The ID of a task can change until it has finished. `foundTaskKey` is the text by which a search has found it. */
export function getTaskParameters(task, foundTaskKey) {
  const { orderingKey, partition } = task;
  const taskId = isFinished(task) ? task.taskId : undefined;
  return { ...getReadableName(task, foundTaskKey), orderingKey, partition, taskId };
}

/** A task whose current step is beyond the token's scope can be read only under the name of an earlier step. */
function getReadableName({ queue, taskKey }, foundTaskKey) {
  const step = !coversQueue(queue) && STEP_KEY.exec(taskKey)?.groups;
  if (!step) return { queue, taskKey };
  if (foundTaskKey === undefined || foundTaskKey === step.originTaskKey)
    return { queue: step.originQueue, taskKey: step.originTaskKey };
  return { queue: STEP_KEY.exec(foundTaskKey).groups.stepQueue, taskKey: foundTaskKey };
}

export async function fetchTask({ queue = "", taskKey = "", orderingKey, partition, taskId }) {
  const task = await (orderingKey === undefined && partition === undefined
    ? findOnlyTask(queue, taskKey)
    : fetchResource(["queues", queue, "tasks", taskKey], { orderingKey, partition, omitResult: true }));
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

export function isFinished({ state }) {
  return state === "completed" || state === "cancelled";
}
