// Drives the dashboard in Chromium. Screenshots go to target/screenshots.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { launchBrowser, runFenceq, signIn, startCluster } from "./cluster.js";

const TIMEOUT_MILLIS = 60_000;
const MARKUP = `<img src=x onerror="document.title='injected'"></script>/?#&%\u202e`;
const SHOWN_MARKUP = MARKUP.replace("\u202e", "\\u{202e}");

let cluster;
let browser;
let api;

const getPath = (relativePath) => fileURLToPath(new URL(relativePath, import.meta.url));

before(async () => {
  cluster = startCluster(2);
  browser = await launchBrowser();
  const extraHTTPHeaders = { Authorization: `Bearer ${cluster.adminToken}` };
  api = (await browser.newContext({ baseURL: cluster.origin, ignoreHTTPSErrors: true, extraHTTPHeaders })).request;
});

after(async () => {
  await browser?.close();
  cluster?.stop();
});

async function callApi(method, path, data) {
  const response = await api.fetch(`/v1/${path}`, { method, data });
  assert.ok(response.ok(), await response.text());
  return response.json();
}

/** Creates a queue in which the first task of `orderingKey` is blocked. */
async function createBlockedKey(queue, orderingKey, taskKeys, error) {
  await callApi("PUT", `queues/${queue}`, { orderingGroup: queue, partitionCount: 2 });
  await callApi("POST", "tasks", { tasks: taskKeys.map((taskKey) => ({ queue, taskKey, orderingKey, payload: "" })) });
  for (const permanent of [false, true]) {
    const { tasks } = await callApi("POST", "leases", {
      queues: [queue],
      waitMillis: 20_000,
      workerId: `worker ${orderingKey}`,
    });
    await callApi("POST", "leases/fail", { receipt: tasks[0].receipt, error, permanent, retryDelayMillis: 0 });
  }
}

/** Signs in, runs `steps`, and fails on a script error, a violated content security policy or a foreign request. */
async function usePage(token, steps) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1360, height: 860 } });
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => message.text().startsWith("Failed to load resource") || problems.push(message.text()),
  );
  page.on("request", (request) => request.url().startsWith(`${cluster.origin}/`) || problems.push(request.url()));
  await signIn(page, cluster.origin, token);
  await steps(page);
  assert.deepEqual(problems, []);
  await page.close();
}

async function searchText(page, text) {
  await page.getByRole("searchbox", { name: "Search" }).fill(text);
  await page.keyboard.press("Enter");
}

const waitForHeading = (page, text) => page.getByRole("heading", { level: 1 }).filter({ hasText: text }).waitFor();
const saveScreenshot = (page, name) =>
  page.screenshot({ path: getPath(`target/screenshots/${name}.png`), animations: "disabled" });
const clickButton = (scope, name) => scope.getByRole("button", { name, exact: true }).click();

async function confirmAction(page, name) {
  await clickButton(page, name);
  await clickButton(page.getByRole("dialog"), name);
}

test("finds a stuck account, shows the blocking task and retries it", async () => {
  await createBlockedKey("charges", "account-7", ["charge-81", "refund-81", "charge-82"], "card issuer unavailable");
  await usePage(cluster.adminToken, async (page) => {
    await page.getByRole("row", { name: /^charges 1 / }).waitFor();
    await page.locator('path.series-0[d*="L"]').first().waitFor({ state: "attached" });
    await saveScreenshot(page, "overview");
    await searchText(page, "account-7");
    await page.getByText("Task charge-81 blocks this key").waitFor();
    assert.deepEqual(await page.locator(".chain td:first-child").allInnerTexts(), [
      "charge-81",
      "refund-81",
      "charge-82",
    ]);
    assert.deepEqual(await page.locator(".attempt h3").allInnerTexts(), ["Attempt 2", "Attempt 1"]);
    await saveScreenshot(page, "key");

    await clickButton(page, "Retry task");
    await page.getByLabel("Reason").fill("issuer is back");
    await clickButton(page.getByRole("dialog"), "Retry task");
    await waitForHeading(page, "awaiting worker");
  });
  const task = await callApi("GET", "queues/charges/tasks/charge-81?orderingKey=account-7");
  assert.deepEqual(
    [task.state, task.history.at(-1).actor, task.history.at(-1).detail],
    ["ready", "admin", "issuer is back"],
  );
});

test("cancels only after a choice for the successors, and pauses a key", async () => {
  await createBlockedKey("payouts", "merchant-1", ["payout-1", "payout-2"], "account closed");
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "payout-1");
    await confirmAction(page, "Cancel task");
    await saveScreenshot(page, "cancel");
    assert.equal((await callApi("GET", "queues/payouts")).counts.blocked, 1);
    await page.getByLabel("Run without it").check();
    await clickButton(page.getByRole("dialog"), "Cancel task");
    await waitForHeading(page, "cancelled");

    await page.getByRole("link", { name: "merchant-1" }).click();
    await page.getByText("Task payout-2 is ready").waitFor();
    await clickButton(page, "Pause key");
    await clickButton(page.getByRole("dialog"), "Pause");
    await waitForHeading(page, "key paused");
    await clickButton(page, "Resume key");
    await waitForHeading(page, "awaiting worker");
    await searchText(page, "payout-1");
    await waitForHeading(page, "cancelled");
  });
});

test("renders users' markup as text", async () => {
  await createBlockedKey("markup", MARKUP, [MARKUP], MARKUP);
  await usePage(cluster.adminToken, async (page) => {
    const assertOnlyText = async () => {
      assert.ok((await page.locator("main").innerText()).includes(SHOWN_MARKUP));
      assert.equal(await page.locator("main img, main script").count(), 0);
    };
    await searchText(page, MARKUP);
    await page.getByRole("heading", { name: "Ordering keys" }).waitFor();
    await assertOnlyText();
    await page.getByRole("link", { name: SHOWN_MARKUP }).first().click();
    await page.getByText("blocks this key").waitFor();
    await assertOnlyText();
    await confirmAction(page, "Retry task");
    await waitForHeading(page, "awaiting worker");
    assert.equal(await page.title(), "fenceq");
  });
  const policy = (await api.get("/")).headers()["content-security-policy"];
  assert.match(policy, /^default-src 'none'; script-src 'self';.*trusted-types 'none'$/);
});

test("pages and filters the queues, pauses one and retries all its tasks", async () => {
  await Promise.all(
    Array.from({ length: 60 }, (_, index) => callApi("PUT", `queues/shop-${100 + index}`, { orderingGroup: "shops" })),
  );
  await createBlockedKey("shop-transfers", "shop-1", ["transfer-1"], "timeout");
  await usePage(cluster.adminToken, async (page) => {
    await page.getByRole("link", { name: "Queues", exact: true }).click();
    await page.getByLabel("Name prefix").pressSequentially("shop-");
    await page.getByRole("link", { name: "shop-149" }).waitFor();
    assert.equal(await page.locator("tbody tr").count(), 50);
    await page.getByRole("link", { name: "Next page" }).click();
    await page.getByRole("link", { name: "shop-transfers" }).waitFor();
    await saveScreenshot(page, "queues");
    await page.getByRole("link", { name: "shop-transfers" }).click();
    await clickButton(page, "Pause queue");
    await clickButton(page.getByRole("dialog"), "Pause");
    await waitForHeading(page, "paused");
    await saveScreenshot(page, "queue");
    await confirmAction(page, "Retry all");
    await page.getByText("Repaired 1 of 1 tasks.").waitFor();
  });
  const queue = await callApi("GET", "queues/shop-transfers");
  assert.deepEqual([queue.paused, queue.counts.ready], [true, 1]);
});

test("refuses a wrong token, and limits a scoped one", async () => {
  await createBlockedKey("eu-charges", "account-9", ["charge-9"], "declined");
  // The broker cannot narrow a search to one of two prefixes, so the page must ask for it.
  const token = runFenceq(
    "token",
    "create",
    "support",
    "--actions=read",
    "--queues=eu-*,uk-*",
    cluster.tokensOption,
  ).trim();
  const headers = { Authorization: `Bearer ${token}` };
  while (!(await api.get("/v1/queues/eu-charges", { headers })).ok()) await sleep(100);
  await usePage("wrong.token", async (page) => {
    await page.getByRole("alert").getByText("UNAUTHENTICATED").waitFor();
    await page.getByLabel("Token").fill(token);
    await clickButton(page, "Sign in");
    await page.getByRole("alert").getByText("PERMISSION_DENIED").waitFor();
    await searchText(page, "account-9");
    await page.getByLabel("Queue prefix").fill("eu-");
    await page.keyboard.press("Enter");
    await confirmAction(page, "Retry task");
    await page.getByRole("status").getByText("PERMISSION_DENIED").waitFor();
    await clickButton(page, "Sign out");
    await waitForHeading(page, "Sign in");
  });
});

test("exports every metric that the alert rules and the Grafana dashboard use", async (context) => {
  await createBlockedKey("metrics", "account-1", ["blocked"], "declined");
  await callApi("POST", "queues/metrics/tasks", { taskKey: "ready", payload: "" });
  await sleep(1_100); // A broker reuses its last count of the backlog for a second.
  const brokers = cluster.nodes.filter((node) => node.role === "broker");
  const pages = await Promise.all(
    brokers.map(async (node) => (await api.get(`https://${node.httpAddress}/metrics`)).text()),
  );
  const rules = readFileSync(getPath("../monitoring/alerts.yml"), "utf8");
  const panels = readFileSync(getPath("../monitoring/grafana-dashboard.json"), "utf8");
  for (const name of new Set((rules + panels).match(/fenceq_\w+/g)))
    assert.match(pages.join(""), new RegExp(`^${name}[ {]`, "m"));
  const runbook = readFileSync(getPath("../docs/runbook.md"), "utf8");
  for (const [, alert] of rules.matchAll(/alert: (\w+)/g)) assert.ok(runbook.includes(`\n## ${alert}\n`), alert);

  if (spawnSync("promtool", ["--version"]).error)
    return context.diagnostic("promtool is not installed: the metrics' format was not checked");
  for (const input of pages) execFileSync("promtool", ["check", "metrics"], { input });
  const queries = JSON.parse(panels).panels.flatMap((panel) => panel.targets);
  const recordingRules = queries.map(({ expr }, index) => ({
    record: `panel:${index}`,
    expr: expr.replaceAll("$__rate_interval", "1m"),
  }));
  const rulesFile = `${cluster.directory}/panels.yml`;
  writeFileSync(rulesFile, JSON.stringify({ groups: [{ name: "panels", rules: recordingRules }] }));
  execFileSync("promtool", ["check", "rules", rulesFile]);
});

test("shows a failed replica", async () => {
  await usePage(cluster.adminToken, async (page) => {
    await page.getByRole("link", { name: "Cluster", exact: true }).click();
    await page.getByText("1,024 of 1,024 shards").waitFor();
    await page.getByText("healthy").waitFor();
    process.kill(cluster.nodes.find((node) => node.name === "store-2").pid, "SIGKILL");
    await page.getByRole("row", { name: /store-2 unreachable/ }).waitFor();
    await page.getByText("degraded").waitFor();
    await saveScreenshot(page, "cluster");
  });
  assert.throws(() => runFenceq("cluster", "status", `--data-dir=${cluster.directory}`), { status: 8 });
});
