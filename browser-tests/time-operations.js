// Times the commands, /metrics and the dashboard on a large cluster with TLS and tokens, and the dispatch latency of a
// load that runs meanwhile. Usage: node time-operations.js [QUEUE_COUNT [TASK_COUNT [LOAD_RATE]]]

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { createInterface } from "node:readline";
import { text as readText } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { FENCEQ, launchBrowser, signIn, startCluster } from "./cluster.js";

const [queueCount = 40_000, taskCount = 10_000_000, loadRate = 30_000] = process.argv.slice(2).map(Number);
const BATCH_SIZE = 1_000;
const TASKS_PER_KEY = 2;
const PHASE_MILLIS = 6_000;
const ROUND_COUNT = 3;
const WORKLOAD_FILE = fileURLToPath(new URL("../workloads/peer.json", import.meta.url));

const COMMANDS = [
  "cluster status",
  "queue list",
  "queue show queue-0",
  "task list queue-0 --state ready",
  "task list queue-0 --state waiting",
  "key show queue-0 account-0",
];
const PAGES = [
  "",
  "queues",
  "queues?prefix=queue-39",
  "queue?queue=queue-0",
  "key?queue=queue-0&orderingKey=account-0",
  "cluster",
];

const cluster = startCluster(3);
const authorityFile = `${cluster.directory}/tls/ca.crt`;
const agent = new Agent({ keepAlive: true, ca: readFileSync(authorityFile) });
const addresses = cluster.nodes.flatMap((node) => (node.role === "broker" ? node.httpAddress : []));
const samplesByName = new Map();
let requestCount = 0;

/** Repeats a request that is refused with a retryable status. */
async function callBroker(method, path, body) {
  const headers = { Authorization: `Bearer ${cluster.adminToken}` };
  const url = `https://${addresses[requestCount++ % addresses.length]}${path}`;
  const [response] = await once(request(url, { method, agent, headers }).end(JSON.stringify(body)), "response");
  const content = await readText(response);
  if (response.statusCode < 300) return content;
  if (!response.headers["retry-after"]) throw new Error(`${method} ${path}: ${content}`);
  await sleep(100);
  return callBroker(method, path, body);
}

async function runConcurrently(count, concurrency, action) {
  let nextIndex = 0;
  const runActions = async () => {
    while (nextIndex < count) await action(nextIndex++);
  };
  await Promise.all(Array.from({ length: concurrency }, runActions));
}

/** Every tenth ordering key is in queue-0, so that one queue is deep. */
function createTask(index) {
  const keyIndex = Math.floor(index / TASKS_PER_KEY);
  const queueIndex = keyIndex % 10 === 0 ? 0 : Math.floor((index * queueCount) / taskCount);
  return {
    queue: `queue-${queueIndex}`,
    taskKey: `task-${index}`,
    orderingKey: `account-${keyIndex}`,
    payload: "1 EUR",
  };
}

async function fillCluster() {
  await runConcurrently(queueCount, 256, (index) =>
    callBroker("PUT", `/v1/queues/queue-${index}`, { orderingGroup: `queue-${index}` }),
  );
  await runConcurrently(taskCount / BATCH_SIZE, 16, async (batchIndex) => {
    let tasks = Array.from({ length: BATCH_SIZE }, (_, offset) => createTask(batchIndex * BATCH_SIZE + offset));
    while (tasks.length > 0) {
      const { results } = JSON.parse(await callBroker("POST", "/v1/tasks", { tasks }));
      const failure = results.find(({ problem }) => problem && !problem.retryable);
      if (failure) throw new Error(JSON.stringify(failure));
      tasks = tasks.filter((_, index) => results[index].problem);
    }
  });
}

function addSample(name, value) {
  samplesByName.set(name, [...(samplesByName.get(name) ?? []), value]);
}

async function timeAction(name, action) {
  const startMillis = performance.now();
  await action();
  addSample(name, performance.now() - startMillis);
}

function timeCommand(command) {
  const env = {
    ...process.env,
    FENCEQ_ADDRESS: addresses.join(),
    FENCEQ_TLS_CA: authorityFile,
    FENCEQ_TOKEN: cluster.adminToken,
  };
  return timeAction(`fenceq ${command}`, () => promisify(execFile)(FENCEQ, command.split(" "), { env }));
}

/** Loads the whole page anew, with its scripts. */
async function timePage(page, route) {
  await timeAction(`page ${route.split("&")[0] || "overview"}`, async () => {
    await page.goto(`${cluster.origin}/#/${route}`);
    await page.locator('main[aria-busy="false"]').waitFor();
  });
  const error = await page.locator("#load-error").textContent();
  if (error) throw new Error(`page ${route}: ${error}`);
  await page.goto("about:blank");
}

async function measureOperations(page) {
  const actionsByPhase = {
    none: () => sleep(PHASE_MILLIS),
    commands: async () => {
      for (const command of COMMANDS) await timeCommand(command);
    },
    dashboard: async () => {
      for (const route of PAGES) await timePage(page, route);
      await timeAction("GET /metrics", () => callBroker("GET", "/metrics"));
    },
    search: async () => {
      await timeCommand("search account-7");
      await timePage(page, "search?text=account-7");
    },
  };
  const options = [`--data-dir=${cluster.directory}`, `--workload=${WORKLOAD_FILE}`, `--rate=${loadRate}`];
  const load = spawn(FENCEQ, ["bench", ...options, "--seconds=600"], { stdio: ["ignore", "pipe", "inherit"] });
  const lines = createInterface(load.stdout);
  let currentPhase;
  lines.on("line", (line) => {
    const p99Millis = line.match(/ s load .* p99 +([\d.]+)/)?.[1];
    if (p99Millis && currentPhase) addSample(`dispatch p99 per second, during ${currentPhase}`, Number(p99Millis));
  });
  try {
    while (!/ s load /.test((await once(lines, "line"))[0]));
    for (let round = 0; round < ROUND_COUNT; round++) {
      for (const [phase, action] of Object.entries(actionsByPhase)) {
        currentPhase = phase;
        for (const endMillis = Date.now() + PHASE_MILLIS - 100; Date.now() < endMillis;) await action();
      }
    }
  } finally {
    load.kill();
  }
}

let browser;
try {
  browser = await launchBrowser();
  await timeAction("filling the cluster", fillCluster);
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await signIn(page, cluster.origin, cluster.adminToken);
  await page.goto("about:blank");
  await measureOperations(page);
  console.log(JSON.stringify(JSON.parse(await callBroker("GET", "/v1/cluster")).backlog.counts));
} finally {
  await browser?.close();
  agent.destroy();
  cluster.stop();
}
console.log("median, maximum (ms), count");
for (const [name, samples] of [...samplesByName].sort()) {
  samples.sort((left, right) => left - right);
  const values = [samples[samples.length >> 1], samples.at(-1)].map((value) => value.toFixed(1).padStart(8));
  console.log(`${values.join("")} ${String(samples.length).padStart(3)} ${name}`);
}
