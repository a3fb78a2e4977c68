// Checks random histories of one ordering key against a model: a task's first call fixes its position, which stays
// until the task is committed or the key is resumed. A task is written as "group.queue/taskKey".
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { resolveClientOptions } from "../dist/options.js";
import { Producer } from "../dist/producer.js";
import { createProblem } from "../dist/protocol.js";
import { createManualClock, ScriptedBrokers } from "./scripted-brokers.js";

const QUEUES = ["pay.charges", "pay.refunds", "mail.receipts"];
const CALL_TIMEOUT_MILLIS = 500;
/** Exceeds the call timeout plus the timeout of a group lookup. */
const DRAIN_MILLIS = 6_000;

const getGroup = (taskOrQueue) => taskOrQueue.split(".")[0];
const getQueue = (task) => task.split("/")[0];
const formatTask = ({ queue, taskKey }) => `${queue}/${taskKey}`;
const listTasks = ({ enqueueTask, enqueueTasks }) =>
  (enqueueTask ? [enqueueTask] : (enqueueTasks?.tasks ?? [])).map(formatTask);

class RandomHistory {
  calls = [];
  unansweredRequests = [];
  committedTasks = new Set();
  callIdsByTask = new Map();
  pipelinedCommitCount = 0;
  /** The model: the tasks that hold a position, in its order. */
  positions = new Set();
  /** The calls of each invocation of the producer, except those that a resume has given up. */
  repeatableBatches = [];
  drawCount = 0;
  taskCount = 0;

  constructor(clock, seed) {
    this.seed = seed;
    this.brokers = new ScriptedBrokers(clock);
    this.queues = QUEUES.slice(0, 1 + this.drawInteger(QUEUES.length));
    this.hasInvalidCalls = this.drawInteger(2) === 0;
    this.maxPendingCalls = this.drawElement([2, 5, 1000]);
    const options = { addresses: ["a:1"], callTimeoutMillis: CALL_TIMEOUT_MILLIS, onWarning() {} };
    const settings = resolveClientOptions({ ...options, maxPendingCalls: this.maxPendingCalls });
    this.producer = new Producer(settings, this.brokers.openLink);
  }

  async runSteps(runFinalCheck) {
    this.enqueueTask(this.createTask(this.queues[0]));
    for (let step = 0; step < 80; step++) {
      await this.runRandomStep();
      if (this.drawInteger(3) > 0) await this.receiveRequests();
    }
    // An invalid call must be repeated even if its task is committed, which the model does not track.
    if (!this.hasInvalidCalls) {
      await this.receiveRequests(DRAIN_MILLIS);
      await this.answerAllRequests();
      await runFinalCheck(this);
    }
    let isTerminated = false;
    void this.producer.shutdown().then(() => (isTerminated = true));
    await this.receiveRequests(DRAIN_MILLIS);
    assert.ok(isTerminated, "the shutdown has not ended");
    for (const { task, outcome } of this.calls) {
      assert.ok(outcome, `${task} has no result, or an error without a code`);
      assert.ok(outcome !== "OK" || this.committedTasks.has(task));
    }
  }

  async runRandomStep() {
    const queue = this.drawElement(this.queues);
    const choice = this.drawInteger(17);
    if (choice < 3) this.enqueueTask(this.createTask(queue));
    else if (choice < 5) this.enqueueTask(this.drawElement(this.calls).task);
    else if (choice < 7) for (const task of this.listPositions(queue, 1 + this.drawInteger(5))) this.enqueueTask(task);
    else if (choice === 7) this.enqueueAtomicBatch(queue);
    else if (choice === 8) await this.receiveRequests(this.drawInteger(CALL_TIMEOUT_MILLIS));
    // Another client commits the first task.
    else if (choice === 9) this.commitTasks(this.listPositions(queue, 1));
    else if (choice === 10 && this.drawInteger(3) === 0) await this.resumeKey(queue);
    else if (choice === 11 && this.hasInvalidCalls) this.enqueueTask(this.drawElement(this.calls).task, 1250);
    else await this.answerRandomRequest();
  }

  async checkReplayEndsSuspension() {
    const tasks = [...this.positions, ...this.queues.map((queue) => this.createTask(queue))];
    for (const [index, task] of tasks.entries()) {
      this.enqueueTask(task);
      if ((index + 1) % this.maxPendingCalls === 0) await this.answerAllRequests();
    }
    await this.checkLastCallsSucceed(tasks.length);
  }

  /** Some of those calls are of committed tasks, and a repeated batch includes its confirmed tasks. */
  async checkRepeatOfFailedCalls() {
    for (const batch of [...this.repeatableBatches]) {
      const failedCalls = batch.filter((call) => call.outcome !== "OK");
      if (failedCalls.length > 0 && batch.length > 1 && batch.length <= this.maxPendingCalls) {
        this.enqueueTasks(batch.map((call) => call.task));
        await this.checkLastCallsSucceed(batch.length);
        continue;
      }
      for (const { task } of failedCalls) {
        this.enqueueTask(task);
        await this.checkLastCallsSucceed(1);
      }
    }
  }

  /** The other group stays suspended meanwhile. */
  async checkCommitsOfAnotherClient() {
    const queue = this.drawElement(this.queues);
    this.commitTasks(this.listPositions(queue, Infinity));
    this.enqueueTask(this.createTask(queue));
    await this.checkLastCallsSucceed(1);
  }

  async checkLastCallsSucceed(callCount) {
    await this.answerAllRequests();
    for (const call of this.calls.slice(-callCount)) assert.equal(call.outcome, "OK");
  }

  createTask(queue) {
    return `${queue}/task-${this.taskCount++}`;
  }

  enqueueTask(task, payload = "") {
    const request = { taskKey: task.split("/")[1], orderingKey: "k", payload };
    this.repeatableBatches.push([this.recordCall(task, this.producer.enqueueTask(getQueue(task), request))]);
  }

  enqueueAtomicBatch(queue) {
    const tasks = Array.from({ length: 1 + this.drawInteger(3) }, () => {
      const { task } = this.drawElement(this.calls);
      return getQueue(task) === queue && this.drawInteger(2) === 0 ? task : this.createTask(queue);
    });
    this.enqueueTasks(tasks);
  }

  enqueueTasks(tasks) {
    const requests = tasks.map((task) => ({ taskKey: task.split("/")[1], orderingKey: "k", payload: "" }));
    const results = this.producer.enqueueTasks(getQueue(tasks[0]), requests);
    this.repeatableBatches.push(results.map((result, index) => this.recordCall(tasks[index], result)));
  }

  recordCall(task, result) {
    if (!this.committedTasks.has(task)) this.positions.add(task);
    const call = { task };
    this.calls.push(call);
    result.then(
      () => (call.outcome = "OK"),
      (error) => (call.outcome = error.code),
    );
    return call;
  }

  async resumeKey(queue) {
    const resumesAll = this.drawInteger(2) === 0;
    const resumedQueues = this.queues.filter((other) => resumesAll || getGroup(other) === getGroup(queue));
    if (resumesAll) this.producer.sequencer.suspensions.resumeAllKeys();
    else for (const resumedQueue of resumedQueues) this.producer.sequencer.suspensions.resumeKey(resumedQueue, "k");
    await Promise.resolve();
    const isGivenUp = (task) =>
      resumedQueues.includes(getQueue(task)) && !this.calls.some((call) => call.task === task && !call.outcome);
    for (const task of [...this.positions].filter(isGivenUp)) this.positions.delete(task);
    this.repeatableBatches = this.repeatableBatches.map((batch) => batch.filter((call) => !isGivenUp(call.task)));
  }

  /** Any request without a predecessor may commit, so its uncommitted tasks must be the first of their group. */
  async receiveRequests(durationMillis = 0) {
    await this.brokers.advanceTime(durationMillis);
    for (const stream of this.brokers.streams) {
      for (const request of stream.requests.splice(0)) {
        const tasks = [...new Set(listTasks(request))].filter((task) => !this.committedTasks.has(task));
        const positions = tasks.length > 0 ? this.listPositions(tasks[0], Infinity) : [];
        const taskIndex = positions.indexOf(tasks[0]);
        this.unansweredRequests.push({
          stream,
          request,
          earlierTasks: taskIndex < 0 ? positions : positions.slice(0, taskIndex),
        });
        if (!request.enqueueTask?.after) assert.deepEqual(tasks, positions.slice(0, tasks.length));
      }
    }
  }

  /** The request may have timed out, or its stream may be lost: its commit is then a late success. */
  async answerRandomRequest() {
    await this.receiveRequests();
    if (this.unansweredRequests.length === 0) return;
    const index = this.drawInteger(this.unansweredRequests.length);
    const { stream, request } = this.unansweredRequests[index];
    if (stream.isClosed || this.drawInteger(3) > 0) {
      this.executeRequest(index);
    } else if (this.drawInteger(4) === 0) {
      stream.disconnect();
    } else {
      // A final refusal of a group lookup would merge the groups.
      const code = this.drawElement([
        "UNAVAILABLE",
        "OUTCOME_UNKNOWN",
        ...(request.getQueue ? [] : ["PERMISSION_DENIED"]),
      ]);
      if (code !== "OUTCOME_UNKNOWN") this.unansweredRequests.splice(index, 1);
      stream.respond(request, { problem: createProblem(code, "scripted") });
    }
    await this.receiveRequests();
  }

  async answerAllRequests() {
    for (await this.receiveRequests(); this.unansweredRequests.length > 0; await this.receiveRequests()) {
      this.executeRequest(0);
    }
  }

  executeRequest(index) {
    const [{ stream, request, earlierTasks }] = this.unansweredRequests.splice(index, 1);
    if (request.enqueueTask?.after && !this.checkPredecessor(request.enqueueTask, earlierTasks)) {
      const problem = { code: "PREDECESSOR_MISSING", retryable: true, detail: "scripted" };
      if (!stream.isClosed) stream.respond(request, { problem });
      return;
    }
    for (const task of request.enqueueTasks?.tasks ?? (request.enqueueTask ? [request.enqueueTask] : [])) {
      if (!this.committedTasks.has(formatTask(task))) this.callIdsByTask.set(formatTask(task), task.callId);
      this.commitTasks([formatTask(task)]);
    }
    if (!stream.isClosed) stream.respond(request, this.createResult(request));
  }

  /** Returns the owner's decision. If it lets a request pass, all tasks before it must be committed. */
  checkPredecessor({ queue, after }, earlierTasks) {
    const predecessor = formatTask({ queue: after.queue || queue, taskKey: after.taskKey });
    if (!this.committedTasks.has(predecessor)) return false;
    if (after.callId !== "0" && after.callId !== this.callIdsByTask.get(predecessor)) return false;
    assert.deepEqual(
      earlierTasks.filter((task) => !this.committedTasks.has(task)),
      [],
    );
    this.pipelinedCommitCount++;
    return true;
  }

  createResult({ getQueue, getTask, enqueueTasks }) {
    if (getQueue) return { getQueue: { queue: getQueue.queue, orderingGroup: getGroup(getQueue.queue) } };
    if (enqueueTasks) return { enqueueTasks: { results: enqueueTasks.tasks.map(() => ({ task: {} })) } };
    if (!getTask) return { enqueueTask: {} };
    const isCommitted = this.committedTasks.has(formatTask(getTask));
    return isCommitted ? { getTask: {} } : { problem: createProblem("TASK_NOT_FOUND", "scripted") };
  }

  commitTasks(tasks) {
    for (const task of tasks) {
      this.committedTasks.add(task);
      this.positions.delete(task);
    }
  }

  listPositions(taskOrQueue, maxCount) {
    return [...this.positions].filter((task) => getGroup(task) === getGroup(taskOrQueue)).slice(0, maxCount);
  }

  drawInteger(limit) {
    return createHash("sha256").update(`${this.seed}/${this.drawCount++}`).digest().readUInt32BE() % limit;
  }

  drawElement(elements) {
    return elements[this.drawInteger(elements.length)];
  }
}

/** Returns the number of pipelined commits. */
async function runHistories(context, seedCount, runFinalCheck) {
  const clock = createManualClock(context);
  context.mock.method(Math, "random", () => 0.5);
  let pipelinedCommitCount = 0;
  for (let seed = 0; seed < seedCount; seed++) {
    const history = new RandomHistory(clock, seed);
    await history.runSteps(runFinalCheck).catch((cause) => {
      throw new Error(`seed=${seed}: ${cause.message}`, { cause });
    });
    pipelinedCommitCount += history.pipelinedCommitCount;
  }
  return pipelinedCommitCount;
}

test("tasks are sent in the order of their first calls", async (context) => {
  const pipelinedCommitCount = await runHistories(context, 500, (history) => history.checkReplayEndsSuspension());
  assert.ok(pipelinedCommitCount > 50, `pipelinedCommitCount=${pipelinedCommitCount}`);
});

test("all failed calls succeed when they are repeated in their original order", async (context) => {
  await runHistories(context, 500, (history) => history.checkRepeatOfFailedCalls());
});

test("a group resumes once another client has committed its failed tasks", async (context) => {
  await runHistories(context, 100, (history) => history.checkCommitsOfAnotherClient());
});
