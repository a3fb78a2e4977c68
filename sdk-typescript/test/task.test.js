import assert from "node:assert/strict";
import { test } from "node:test";
import { LeasedTask } from "../dist/protocol.js";
import { Task } from "../dist/task.js";

function createTask(fields) {
  return new Task(LeasedTask.fromPartial({ queue: "payouts", orderingKey: "account", taskKey: "a", ...fields }));
}

test("a correction changes the idempotency key as it does at the broker", () => {
  assert.equal(createTask({}).idempotencyKey, "b9b0c880c35b4cad40a8bade3e9dd9aebbfc8d9a1faa6fd8daa92e80f48c9313");
  assert.equal(
    createTask({ correctionCount: 1, correctionId: 671074043 }).idempotencyKey,
    "afb40453564cc47b110c1f6d8e3adfba3103349ab700d98415bcff661ed63218",
  );
});

test("a step has its signal or its timeout", () => {
  const payload = Buffer.from("paid");
  assert.equal(createTask({}).receivedSignal, undefined);
  assert.deepEqual(createTask({ signal: { name: "settled", payload } }).receivedSignal, {
    name: "settled",
    payload,
    timedOut: false,
  });
  assert.equal(createTask({ signal: { name: "settled", timedOut: true } }).receivedSignal.timedOut, true);
});
