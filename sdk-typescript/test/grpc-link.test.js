import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http2";
import { test } from "node:test";
import { MessageReader } from "../dist/grpc-framing.js";
import { createLinkOpener } from "../dist/grpc-link.js";
import * as protocol from "../dist/protocol.js";

const { ServerFrame } = protocol;

function encodeMessage(frame) {
  const bytes = ServerFrame.encode(ServerFrame.create(frame)).finish();
  return Buffer.from([0, 0, 0, 0, bytes.length, ...bytes]);
}

test("messages are reassembled from chunks of any size", () => {
  const input = Buffer.concat([300, 0, 7].map((returnedCredits) => encodeMessage({ returnedCredits })));
  for (let chunkBytes = 1; chunkBytes <= input.length; chunkBytes++) {
    const reader = new MessageReader();
    const frames = [];
    for (let start = 0; start < input.length; start += chunkBytes)
      frames.push(...reader.readFrames(input.subarray(start, start + chunkBytes)));
    assert.deepEqual(
      frames.map((frame) => frame.returnedCredits),
      [300, 0, 7],
    );
  }
});

test("every ID of the protocol keeps its value above 2^53", () => {
  // These count up from 1, also across a restore.
  const counterPattern = /^id$|queueId$/i;
  const schema = readFileSync("../protocol/src/main/proto/fenceq/v1/fenceq.proto", "utf8");
  const checkedFields = [];
  for (const definition of schema.split(/^message /m).slice(1)) {
    const [type] = definition.split(" ");
    for (const [, label, name] of definition.matchAll(/^ +(\w+ )?(?:uint64|fixed64) (\w+) =/gm)) {
      const field = name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
      if (counterPattern.test(field)) continue;
      const expected = label === "repeated " ? ["232399926671179777"] : "232399926671179777";
      const bytes = protocol[type].encode(protocol[type].create({ [field]: expected })).finish();
      assert.doesNotThrow(() => assert.deepEqual(protocol[type].decode(bytes)[field], expected), `${type}.${field}`);
      checkedFields.push(`${type}.${field}`);
    }
  }
  assert.ok(checkedFields.includes("TaskPayload.taskId"));
});

const INVALID_RESPONSES = [
  { status: 200, body: [0, 255, 0, 0, 0], expectedReason: /length=4278190080/ },
  { status: 200, body: [0, 0, 0, 0, 1, 10], expectedReason: /EOF|index out of range/ },
  { status: 503, body: [], expectedReason: /HTTP status 503/ },
];
for (const { status, body, expectedReason } of INVALID_RESPONSES) {
  test(`an invalid response closes the link: ${expectedReason}`, async (context) => {
    const server = createServer((_, response) => response.writeHead(status).write(Buffer.from(body)));
    context.after(() => server.close());
    await once(server.listen(0, "127.0.0.1"), "listening");
    const reason = await new Promise((onClosed) =>
      createLinkOpener({})(`127.0.0.1:${server.address().port}`, {
        onBytesReceived() {},
        onFrame: assert.fail,
        onClosed,
      }),
    );
    assert.match(reason, expectedReason);
  });
}

test("a link reports a part of a frame, and the end of its backpressure", async (context) => {
  const server = createServer((request, response) => {
    request.resume();
    response.writeHead(200).write(Buffer.from([0, 0]));
  });
  context.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const listener = { onFrame: assert.fail, onClosed: assert.fail };
  const link = createLinkOpener({})(`127.0.0.1:${server.address().port}`, listener);
  context.after(() => link.close());
  link.send(protocol.ClientFrame.create({ requests: [{ enqueueTask: { payload: Buffer.alloc(2 << 20) } }] }));
  assert.equal(link.needsDrain, true);
  await Promise.all(
    ["onBytesReceived", "onWritable"].map((name) => new Promise((resolve) => (listener[name] = resolve))),
  );
  assert.equal(link.needsDrain, false);
});
