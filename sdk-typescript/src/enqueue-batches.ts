// Selects the calls of one ordering key that may be sent next.
import type { OrderingGroups } from "./ordering-groups.js";
import type { PendingEnqueue, TaskPosition } from "./task-position.js";

const MAX_BATCH_TASKS = 1_000;
const MAX_BATCH_BYTES = 2 << 20;

/** Returns, for each ordering group, the leading `positions` that no sent or failed task can precede. */
export function findUnblockedPositions(positions: TaskPosition[], groups: OrderingGroups): TaskPosition[][] {
  const unblockedByGroup = new Map<string, TaskPosition[]>();
  const blockedGroups = new Set<string>();
  let hasUnknownGroup = false;
  for (const position of positions) {
    const knownGroup = groups.findGroup(position.queue);
    // No group name contains a space.
    const group = knownGroup ?? ` ${position.queue}`;
    const unblocked = unblockedByGroup.get(group) ?? [];
    unblockedByGroup.set(group, unblocked);
    hasUnknownGroup ||= knownGroup === undefined;
    if (hasUnknownGroup && unblockedByGroup.size > 1) break;
    if (position.isSent || position.isFailed() || position.pendingResumes) blockedGroups.add(group);
    if (!blockedGroups.has(group)) unblocked.push(position);
  }
  return [...unblockedByGroup.values()].filter((unblocked) => unblocked.length > 0);
}

/** Returns the calls of one request for the first of `positions`, which are unblocked and of one group. */
export function selectCalls(positions: TaskPosition[]): PendingEnqueue[] {
  const batch: PendingEnqueue[] = [];
  let batchBytes = 0;
  for (const { calls, mustBeSentAlone } of positions) {
    const [call] = calls;
    if (call.atomicBatch) return batch.length === 0 ? [...call.atomicBatch] : batch;
    batchBytes += call.byteCount;
    if (mustBeSentAlone || batch.length === MAX_BATCH_TASKS || batchBytes > MAX_BATCH_BYTES) {
      return batch.length === 0 ? [call] : batch;
    }
    batch.push(call);
  }
  return batch;
}

/** Returns false for an atomic `batch` of which a part has failed, or whose tasks are not the first of `positions`. */
export function isSendable(batch: PendingEnqueue[], positions: TaskPosition[]): boolean {
  if (!batch[0].atomicBatch) return true;
  if (batch.some((call) => call.state !== "WAITING")) return false;
  return [...new Set(batch.map((call) => call.position))].every((position, index) => position === positions.at(index));
}
