import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Worker as Thread } from "node:worker_threads";
import { FenceqClient } from "fenceq";
import { ServerFrame } from "../dist/protocol.js";

/** Runs in a thread of its own. It pushes `message` on the first stream, and sets `signal` at a second with the token. */
const BROKER_SOURCE = `
  const { parentPort, workerData: { message, signal } } = require("node:worker_threads");
  let streamCount = 0;
  const server = require("node:http2").createServer((request, response) => {
    if (++streamCount === 1) return response.writeHead(200).write(message);
    Atomics.store(signal, 0, request.headers.authorization === "Bearer TEST.example" ? 1 : 2);
    Atomics.notify(signal, 0);
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));`;

test("the lease thread uses the previous token while the token file is empty", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "fenceq-"));
  context.after(() => rmSync(directory, { recursive: true }));
  // The lease has less than a third left, so its extension is overdue at once.
  const task = { taskId: "1", receipt: "r1", leaseMillis: 3_600_000, workerDeadlineMillis: 300_000 };
  const frame = ServerFrame.encode(ServerFrame.create({ tasks: [task] })).finish();
  const signal = new Int32Array(new SharedArrayBuffer(4));
  const message = Buffer.from([0, 0, 0, 0, frame.length, ...frame]);
  const broker = new Thread(BROKER_SOURCE, { eval: true, workerData: { message, signal } });
  context.after(() => broker.terminate());
  const [port] = await once(broker, "message");

  const tokenFile = join(directory, "token");
  writeFileSync(tokenFile, "TEST.example");
  const client = FenceqClient.connect({ addresses: [`127.0.0.1:${port}`], tokenFile, onWarning() {} });
  writeFileSync(tokenFile, "");
  await new Promise((resolve) => {
    const worker = client.startWorker("payments", {}, () => resolve(Atomics.wait(signal, 0, 0, 30_000)));
    context.after(() => worker.abort());
  });
  assert.equal(signal[0], 1);
});
