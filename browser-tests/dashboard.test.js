// Drives the dashboard in Chromium. Screenshots go to target/screenshots.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { FENCEQ, launchBrowser, runFenceq, signIn, startCluster } from "./cluster.js";
import { startProxy } from "./proxy.js";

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

/** Repeats a request that has failed with a retryable problem, in whole or in part, as the API requires of a client. */
async function callApi(method, path, data) {
  const deadlineMillis = performance.now() + TIMEOUT_MILLIS;
  for (;;) {
    const response = await api.fetch(`/v1/${path}`, { method, data });
    const body = await response.json();
    const problem = response.ok() ? body.results?.find((result) => result.problem)?.problem : body;
    if (problem === undefined) return body;
    assert.ok(problem.retryable && performance.now() < deadlineMillis, JSON.stringify(problem));
    await sleep(100);
  }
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

/** Creates a queue with tasks that have no ordering key. */
async function createBacklog(queue, taskCount, partitionCount = 1) {
  await callApi("PUT", `queues/${queue}`, { orderingGroup: queue, partitionCount });
  const tasks = Array.from({ length: taskCount }, (_, index) => ({ queue, taskKey: `item-${index}`, payload: "" }));
  await callApi("POST", "tasks", { tasks });
}

async function createBlockedTasks(queue, errors, partitionCount) {
  await createBacklog(queue, errors.length, partitionCount);
  for (let index = 0; index < errors.length;) {
    const { tasks } = await callApi("POST", "leases", { queues: [queue], maxTasks: 50, waitMillis: 20_000 });
    await Promise.all(
      tasks.map(({ receipt }) => callApi("POST", "leases/fail", { receipt, error: errors[index++], permanent: true })),
    );
  }
}

async function createToken(name, actions, queues) {
  const token = runFenceq(
    "token",
    "create",
    name,
    `--actions=${actions}`,
    `--queues=${queues}`,
    cluster.tokensOption,
  ).trim();
  const headers = { Authorization: `Bearer ${token}` };
  while (!(await api.get("/v1/permissions", { headers })).ok()) await sleep(100);
  return token;
}

function readFailedStatus() {
  const result = spawnSync(FENCEQ, ["cluster", "status", `--data-dir=${cluster.directory}`, "--timeout=1m"], {
    encoding: "utf8",
  });
  assert.equal(result.status, 8, result.stderr);
  return result.stdout;
}

/** A busy machine can make a node slow. Removes such a fault only if that node has logged a value above its peers'. */
function removeMeasuredSlowFaults(status) {
  return status.replace(/; (?:broker|store replica) (\S+) is slow \((\w+)\)/g, (fault, name, reason) => {
    const log = readFileSync(cluster.nodes.find((node) => node.name === name).logFile, "utf8");
    const measurements = log.matchAll(String.raw`${name} is slow \(${reason}\): (\d+) [^,]+, against (\d+) `);
    return [...measurements].some(([, value, peerValue]) => Number(value) > Number(peerValue)) ? "" : fault;
  });
}

const killNode = (name) => process.kill(cluster.nodes.find((node) => node.name === name).pid, "SIGKILL");

/** Signs in, runs `steps`, and fails on a script error, a violated content security policy or a foreign request. */
async function usePage(token, steps, url = `${cluster.origin}/`) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1360, height: 860 } });
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => message.text().startsWith("Failed to load resource") || problems.push(message.text()),
  );
  page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
  await signIn(page, url, token);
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
const readNotice = (page, text) => page.locator("#notice").filter({ hasText: text }).textContent();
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

test("repeats a search that has timed out", async () => {
  await callApi("PUT", "queues/delayed-search", { orderingGroup: "delayed-search" });
  await usePage(cluster.adminToken, async (page) => {
    const json = { code: "UNAVAILABLE", detail: "no owner of shard 7 answered in time" };
    const response = { status: 503, contentType: "application/problem+json", json };
    await page.route("**/v1/search*", (route) => route.fulfill(response));
    await searchText(page, "delayed-search");
    await page.getByRole("alert").getByText(json.detail).waitFor();
    await page.unrouteAll({ behavior: "wait" });
    await page.getByRole("button", { name: "Pause queue" }).waitFor();
  });
});

test("cancels only after a choice for the successors, and pauses a key", async () => {
  await createBlockedKey("payouts", "merchant-1", ["payout-1", "payout-2"], "account closed");
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "payout-1");
    await confirmAction(page, "Cancel task");
    await page.getByLabel("Are all cancelled too (now 1 task)").waitFor();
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

test("refuses to cancel successors that its dialog has not counted", async () => {
  await createBlockedKey("transfers", "sender-1", ["transfer-1", "transfer-2"], "account closed");
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "transfer-1");
    await clickButton(page, "Cancel task");
    await page.getByLabel("(now 1 task)").check();
    await callApi("POST", "queues/transfers/tasks", { taskKey: "transfer-3", orderingKey: "sender-1", payload: "" });
    await clickButton(page.getByRole("dialog"), "Cancel task");
    assert.match(await readNotice(page, "transfer-1"), /has 2 successors/);
    assert.equal((await callApi("GET", "queues/transfers")).counts.cancelled, 0);

    await clickButton(page, "Cancel task");
    await page.getByLabel("(now 2 tasks)").check();
    await clickButton(page.getByRole("dialog"), "Cancel task");
    assert.match(await readNotice(page, "is cancelled"), /with 2 later tasks/);
  });
});

test("retries no task that was blocked after its dialog opened", async () => {
  await createBlockedKey("debits", "debtor-1", ["debit-1"], "bank timeout");
  const blockAgain = async () => {
    await callApi("POST", "queues/debits/tasks/debit-1/repair", { action: "retry", orderingKey: "debtor-1" });
    const { tasks } = await callApi("POST", "leases", { queues: ["debits"], waitMillis: 20_000 });
    await callApi("POST", "leases/fail", { receipt: tasks[0].receipt, error: "paid, do not retry", permanent: true });
  };
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "debit-1");
    await clickButton(page, "Retry task");
    await blockAgain();
    await clickButton(page.getByRole("dialog"), "Retry task");
    assert.match(await readNotice(page, "debit-1"), /TASK_STATE_CONFLICT/);

    await searchText(page, "debits");
    await clickButton(page, "Retry tasks…");
    await page.getByRole("button", { name: "Retry 1 task" }).waitFor();
    await blockAgain();
    await clickButton(page, "Retry 1 task");
    await page
      .locator("#notice")
      .getByText(/^Repaired \d+ tasks? of queue debits\.$/)
      .waitFor();
    assert.equal((await callApi("GET", "queues/debits")).counts.blocked, 1);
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
    await page.getByRole("link", { name: "Previous page" }).click();
    await page.getByRole("link", { name: "shop-100" }).waitFor();
    await page.getByRole("link", { name: "Next page" }).click();
    await page.getByRole("link", { name: "shop-transfers" }).click();
    await clickButton(page, "Pause queue");
    await clickButton(page.getByRole("dialog"), "Pause");
    await waitForHeading(page, "paused");
    await saveScreenshot(page, "queue");
    await clickButton(page, "Retry tasks…");
    await clickButton(page, "Retry 1 task");
    await page.getByText("Repaired 1 task of queue shop-transfers.").waitFor();
  });
  const queue = await callApi("GET", "queues/shop-transfers");
  assert.deepEqual([queue.paused, queue.counts.ready], [true, 1]);
});

test("refuses a wrong token, and shows a scoped one only its queues and no action", async () => {
  for (const queue of ["eu-charges", "uk-charges", "us-charges", "us-refunds"])
    await createBlockedKey(queue, `account-of-${queue}`, ["charge-9"], "declined");
  const token = await createToken("support", "read", "eu-*,uk-*,us-charges");
  await usePage("wrong.token", async (page) => {
    await page.getByRole("alert").getByText("UNAUTHENTICATED").waitFor();
    await page.getByLabel("Token").fill(token);
    await clickButton(page, "Sign in");
    for (const name of ["Overview", "Queues"]) {
      await page.getByRole("link", { name, exact: true }).click();
      await waitForHeading(page, name);
      assert.deepEqual(await page.locator("td:first-child").allInnerTexts(), [
        "eu-charges",
        "uk-charges",
        "us-charges",
      ]);
      await saveScreenshot(page, `scoped-${name.toLowerCase()}`);
    }
    for (const queue of ["uk-charges", "us-charges"]) {
      await searchText(page, `account-of-${queue}`);
      await waitForHeading(page, `account-of-${queue}blocked`);
      assert.equal(await page.locator("main button[type=button]").count(), 0);
    }
    await page.goto(`${cluster.origin}/#/queue?queue=us-refunds`);
    await page.getByRole("alert").getByText("PERMISSION_DENIED").waitFor();
    await clickButton(page, "Sign out");
    await waitForHeading(page, "Sign in");
  });
  const headers = { Authorization: `Bearer ${token}` };
  const path = "/v1/queues/eu-charges/tasks/charge-9";
  assert.equal((await api.post(`${path}/repair`, { headers, data: { action: "retry" } })).status(), 403);
  assert.equal((await api.get(`${path}/payload`, { headers })).status(), 403);
});

test("shows a payload as text, and audits the read without the payload", async () => {
  await callApi("PUT", "queues/audited", { orderingGroup: "audited" });
  await callApi("POST", "queues/audited/tasks", {
    taskKey: "wire-1",
    payload: `IBAN ${MARKUP}`,
    headers: { bank: "a" },
  });
  await usePage(await createToken("auditor", "read,read-payload", "*"), async (page) => {
    await searchText(page, " wire-1\u00a0\t");
    await clickButton(page, "Show payload");
    await page.getByLabel("Reason").fill("ticket-17");
    await page.keyboard.press("Enter");
    await page.getByText(`IBAN ${SHOWN_MARKUP}`).waitFor();
    await page.getByText("bank=a").waitFor();
    await saveScreenshot(page, "payload");
  });
  const log = readFileSync(cluster.nodes.find((node) => node.role === "broker").logFile, "utf8");
  assert.match(log.match(/getTaskPayload.*/g).join("\n"), /auditor.*OK.*wire-1.*ticket-17/);
  assert.doesNotMatch(log, /IBAN/);
});

test("names the target and count of a confirmation, and closes it on navigation", async () => {
  const taskKeys = Array.from({ length: 61 }, (_, index) => `installment-2027-01-08-0f8fad5b-d9cb-469f-${index}`);
  await createBlockedKey("loans", "borrower-1", taskKeys, "the bank answered: insufficient funds on the account");
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "borrower-1");
    await page.getByRole("link", { name: taskKeys[20] }).click();
    await waitForHeading(page, taskKeys[20]);
    await clickButton(page, "Cancel task");
    await page.getByLabel("(now 40 tasks)").waitFor();
    await page.goBack();
    await waitForHeading(page, "borrower-1");
    await clickButton(page, "Cancel task");
    await page.getByLabel("(now 60 tasks)").waitFor();
    await clickButton(page, "Go back");

    await page.getByRole("link", { name: "loans" }).first().click();
    await clickButton(page, "Pause queue");
    assert.match(await page.getByRole("dialog").innerText(), /Pause queue loans\?\s+It has 61 unfinished tasks/);
    await page.goBack();
    await waitForHeading(page, "borrower-1");
    assert.equal(await page.getByRole("dialog").count(), 0);

    await page.setViewportSize({ width: 360, height: 740 });
    await saveScreenshot(page, "key-on-phone");
    const getRightEdges = (elements) => elements.map((element) => element.getBoundingClientRect().right);
    assert.ok(Math.max(...(await page.locator("body *").evaluateAll(getRightEdges))) <= 360);
    assert.ok((await page.locator(".diagnosis p").boundingBox()).width > 280);
  });
});

test("finds a drained account, and pages through its history by day", async () => {
  await callApi("PUT", "queues/ledger", { orderingGroup: "ledger", partitionCount: 4 });
  const orderingKey = "drained-1";
  const tasks = Array.from({ length: 30 }, (_, index) => ({
    queue: "ledger",
    taskKey: `entry-${index}`,
    orderingKey,
    payload: "",
  }));
  await callApi("POST", "tasks", { tasks });
  for (const { queue } of tasks) {
    const leased = await callApi("POST", "leases", { queues: [queue], waitMillis: 20_000 });
    await callApi("POST", "leases/complete", { receipt: leased.tasks[0].receipt });
  }
  await usePage(cluster.adminToken, async (page) => {
    const showDay = async (day) => {
      await page.getByLabel("Day in UTC").fill(day);
      await clickButton(page, "Show day");
    };
    await searchText(page, orderingKey);
    const newestRow = await page.getByRole("row", { name: /^entry-29 ledger completed/ }).innerText();
    await page.getByRole("link", { name: "Next page" }).click();
    await page.getByRole("link", { name: "entry-0" }).waitFor();
    await saveScreenshot(page, "key-history");
    await showDay("2020-02-04");
    await page.getByText("No retained task has finished on 2020-02-04").waitFor();
    await showDay(newestRow.match(/\d{4}-\d\d-\d\d/)[0]);
    await page.getByRole("link", { name: "entry-29" }).click();
    await waitForHeading(page, "entry-29completed");
  });
});

test("reschedules a task, runs it now, and cancels its next step", async () => {
  await callApi("PUT", "queues/plans", { orderingGroup: "plans" });
  await callApi("POST", "queues/plans/tasks", { taskKey: "rent-1", payload: "", scheduleAt: Date.now() + 86_400_000 });
  const day = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 10);
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "plans");
    await page.getByRole("link", { name: "rent-1" }).click();
    await clickButton(page, "Reschedule");
    await page.getByLabel("New time in UTC").fill(`${day}T09:30`);
    await saveScreenshot(page, "reschedule");
    await clickButton(page.getByRole("dialog"), "Reschedule");
    await page.getByText(`${day} 09:30:00.000 UTC`).waitFor();
    await confirmAction(page, "Run now");
    const { tasks } = await callApi("POST", "leases", { queues: ["plans"], waitMillis: 20_000 });
    const nextStep = { queue: "plans", payload: "", delayMillis: 3_600_000 };
    await callApi("POST", "leases/complete", { receipt: tasks[0].receipt, nextStep });
    await waitForHeading(page, "step-2");
    assert.equal(await page.getByRole("button", { name: "Retry task" }).count(), 0);
    await confirmAction(page, "Cancel task");
    await waitForHeading(page, "cancelled");
  });
});

test("shows a replica's copy progress, and marks incomplete counts", async () => {
  await usePage(cluster.adminToken, async (page) => {
    const json = await callApi("GET", "cluster");
    json.backlog.partial = true;
    Object.assign(json.replicas[0], { role: "recovering", copiedBytes: 3e9, checkpointBytes: 8e9 });
    await page.route("**/v1/cluster*", (route) => route.fulfill({ json }));
    await page.getByText("The counts on this page are incomplete").waitFor();
    assert.match(await page.locator(".tile strong").first().innerText(), /^≥ \d/);
    await page.getByRole("link", { name: "Cluster", exact: true }).click();
    await page.getByText("37% copied").waitFor();
    await saveScreenshot(page, "replica-copy");
  });
});

test("ranks the queues with exact counts", async () => {
  await createBlockedTasks("rank-wide", Array(24).fill("declined"), 12);
  await Promise.all(Array.from({ length: 45 }, (_, index) => createBlockedTasks(`rank-${index}`, ["a", "b"])));
  await createBacklog("rank-deep", 1_000);
  await usePage(cluster.adminToken, async (page) => {
    await page.getByRole("row", { name: /^rank-wide 24 / }).waitFor();
    await page.getByRole("row", { name: /^rank-deep 0 0 1,000 / }).waitFor();
    await page.getByRole("link", { name: "backlog", exact: true }).click();
    await page.getByLabel("Name prefix").fill("rank- ");
    await page.getByRole("row", { name: /^loans/ }).waitFor({ state: "detached" });
    for (const [name, queue] of [
      ["blocked", "rank-wide"],
      ["age", "rank-deep"],
      ["backlog", "rank-deep"],
    ]) {
      await page.getByRole("link", { name, exact: true }).click();
      await page.locator("main [aria-current]").getByText(name).waitFor();
      assert.equal(await page.locator("td").first().innerText(), queue);
    }
    await saveScreenshot(page, "ranking");
    await page.getByRole("link", { name: "Overview", exact: true }).click();
    await page.getByRole("link", { name: /need a repair/ }).click();
    await page.locator("main [aria-current]").getByText("blocked").waitFor();
  });
});

test("behind a proxy, previews a filtered retry and reports how far an interrupted one got", async (context) => {
  const errors = [...Array(520).fill("issuer timeout"), ...Array(5).fill("account closed")];
  await createBlockedTasks("bulk", errors);
  const faults = ["fail", "stall"];
  let repairCount = 0;
  const proxy = await startProxy(
    cluster.origin,
    ({ url }, body) => url.endsWith("/repair") && !JSON.parse(body).dryRun && ++repairCount > 1 && faults.shift(),
  );
  context.after(proxy.stop);
  const steps = async (page) => {
    const retryTimeouts = async (count) => {
      await clickButton(page, "Retry tasks…");
      await page.getByRole("button", { name: `Retry ${count + 5} tasks` }).waitFor();
      await saveScreenshot(page, "bulk-retry");
      await page.getByLabel("last error contains").fill("timeout");
      await clickButton(page, `Retry ${count} tasks`);
    };
    await searchText(page, "bulk");
    await retryTimeouts(520);
    await page.getByText(/interrupted. Repaired 500 tasks of queue bulk.*HTTP status 502/).waitFor();
    await retryTimeouts(20);
    while (faults.length > 0) await sleep(10);
    await page.reload();
    await page.getByText("A reload interrupted the repair. Repaired 0 tasks of queue bulk.").waitFor();
    await retryTimeouts(20);
    await page.getByText("Repaired 20 tasks of queue bulk.").waitFor();
  };
  await usePage(cluster.adminToken, steps, proxy.url);
  const { tasks } = await callApi("GET", "queues/bulk/tasks?state=blocked");
  assert.deepEqual(
    tasks.map((task) => task.history.find(({ type }) => type === "failed").detail),
    errors.slice(-5),
  );
});

test("opens each account's own task when several accounts use one task key", async () => {
  const queue = "fees";
  await callApi("PUT", `queues/${queue}`, { orderingGroup: queue, partitionCount: 16 });
  // The first ordering key has the partition in which a lookup without an ordering key ends.
  const orderingKeys = ["monthly-fee", "holder-1", "holder-2"];
  for (const orderingKey of orderingKeys) {
    await callApi("POST", `queues/${queue}/tasks`, { taskKey: "monthly-fee", orderingKey, payload: "" });
    const [{ receipt }] = (await callApi("POST", "leases", { queues: [queue], waitMillis: 20_000 })).tasks;
    if (orderingKey === orderingKeys[0]) await callApi("POST", "leases/fail", { receipt, permanent: true });
    else await callApi("POST", "leases/complete", { receipt });
  }
  const { tasks } = await callApi("GET", "search?text=monthly-fee");
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "monthly-fee");
    await waitForHeading(page, "monthly-fee");
    const urls = await page.locator('a[href^="#/task"]').evaluateAll((links) => links.map((link) => link.href));
    const shownPartitions = [];
    for (const url of urls) {
      await page.goto(url);
      await page.reload();
      shownPartitions.push(Number(await page.locator('dt:text("Partition") + dd').innerText()));
    }
    assert.deepEqual(shownPartitions.sort(), tasks.map((task) => task.partition).sort());
    const route = `${cluster.origin}/#/task?queue=fees&taskKey=monthly-fee`;
    await page.goto(route);
    await page.getByRole("alert").getByText("several tasks").waitFor();
    await page.goto(`${route}&orderingKey=holder-1&taskId=1`);
    await page.getByRole("alert").getByText("another task has taskKey").waitFor();
  });
});

test("ends a repair at sign-out, and shows the next operator nothing of the previous one", async () => {
  await createBlockedTasks("handover", Array(510).fill("declined"));
  const nextToken = await createToken("next-operator", "read,administer", "*");
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "handover");
    await clickButton(page, "Retry tasks…");
    await page.getByRole("button", { name: "Retry 510 tasks" }).waitFor();
    const heldRepairs = [];
    await page.route("**/repair", async (route) => heldRepairs.push({ route, response: await route.fetch() }));
    await clickButton(page, "Retry 510 tasks");
    while (heldRepairs.length === 0) await sleep(10);
    await clickButton(page, "Sign out");
    await waitForHeading(page, "Sign in");
    assert.doesNotMatch(page.url() + (await page.locator("body").textContent()), /handover/);
    assert.equal(await page.getByRole("searchbox", { name: "Search" }).inputValue(), "");

    await page.getByLabel("Token").fill(nextToken);
    await clickButton(page, "Sign in");
    await heldRepairs[0].route.fulfill({ response: heldRepairs[0].response });
    await searchText(page, "handover");
    await page.getByRole("button", { name: "Retry tasks…" }).waitFor();
    assert.equal(await page.locator("#notice").textContent(), "");
    assert.equal(heldRepairs.length, 1);
  });
  assert.equal((await callApi("GET", "queues/handover")).counts.blocked, 10);
});

test("does not call a state empty when a second operator and a worker drain the shown page", async () => {
  const queue = "paged";
  await createBlockedTasks(queue, Array(55).fill("declined"));
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, queue);
    await page.getByRole("link", { name: "Next page" }).click();
    await page.getByText("Page 2").waitFor();
    for (const taskKey of await page.locator('td a[href^="#/task"]').allInnerTexts()) {
      await callApi("POST", `queues/${queue}/tasks/${taskKey}/repair`, { action: "retry" });
      const { tasks } = await callApi("POST", "leases", { queues: [queue], waitMillis: 20_000 });
      await callApi("POST", "leases/complete", { receipt: tasks[0].receipt });
    }
    assert.match(await page.locator("p.empty").innerText(), /^The list now ends before this page/);
  });
});

test("ranks and searches for a token of exact queue names", async () => {
  for (const queue of ["exact-old", "exact-new", "exact-old-secret"]) {
    await callApi("PUT", `queues/${queue}`, { orderingGroup: queue, partitionCount: 16 });
    await callApi("POST", `queues/${queue}/tasks`, { taskKey: "exact-task", orderingKey: "holder-1", payload: "" });
    await sleep(2_500); // Each age can be a second old.
  }
  await callApi("PUT", "queues/exact-empty", { orderingGroup: "exact-empty" });
  await usePage(await createToken("exact", "read", "exact-old,exact-new,exact-empty"), async (page) => {
    await waitForHeading(page, "Overview");
    assert.deepEqual(await page.locator("td:first-child").allInnerTexts(), ["exact-new", "exact-old"]);
    await page.getByRole("link", { name: "age", exact: true }).click();
    await waitForHeading(page, "Queues");
    await page.locator("tbody tr:first-child", { hasText: /^exact-old.*\d (s|min)$/ }).waitFor();
    await searchText(page, "exact-task");
    await waitForHeading(page, "exact-task");
    assert.deepEqual((await page.locator("td:first-child").allInnerTexts()).sort(), ["exact-new", "exact-old"]);
  });
});

test("shows whole errors, and says that tasks are listed by partition", async () => {
  const errors = ["paid", "not paid"].map((suffix) => `${"com.example.BankException: ".repeat(8)}${suffix}`);
  await createBlockedTasks("verbose", errors, 4);
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "verbose");
    await clickButton(page, "Retry tasks…");
    await page.getByRole("button", { name: "Retry 2 tasks" }).waitFor();
    await saveScreenshot(page, "long-errors");
    const getClippedWidths = (elements) => elements.map((element) => element.scrollWidth - element.clientWidth);
    assert.deepEqual(await page.locator(".excerpt").evaluateAll(getClippedWidths), [0, 0, 0, 0]);
    assert.equal(await page.getByText("Tasks are listed by partition").count(), 1);
  });
});

test("finds an account by its scheduled task, and judges times by the broker's clock", async () => {
  await callApi("PUT", "queues/leases", { orderingGroup: "leases", partitionCount: 4 });
  const task = { taskKey: "rent-2", orderingKey: "tenant-2", payload: "", scheduleAt: Date.now() + 86_400_000 };
  await callApi("POST", "queues/leases/tasks", task);
  await usePage(cluster.adminToken, async (page) => {
    await page.clock.setSystemTime(Date.now() - 86_400_000);
    await searchText(page, "tenant-2");
    await page.getByRole("link", { name: "the scheduled tasks of leases" }).click();
    await page.getByRole("cell", { name: /^[\d.]+ (s|min)$/ }).waitFor();
    await page.getByRole("link", { name: "rent-2" }).click();
    await clickButton(page, "Reschedule");
    await page.getByLabel("New time in UTC").fill(new Date(Date.now() - 3_600_000).toISOString().slice(0, 16));
    await clickButton(page.getByRole("dialog"), "Reschedule");
    await page.getByText("Task rent-2 is due now").waitFor();
    await waitForHeading(page, "ready");
  });
});

test("applies the queue prefix that its filter shows", async () => {
  for (const queue of ["filter-a", "filter-b1", "filter-b2"])
    await callApi("PUT", `queues/${queue}`, { orderingGroup: queue });
  await usePage(cluster.adminToken, async (page) => {
    await page.goto(`${cluster.origin}/#/search?text=filter-&prefix=filter-b`);
    await waitForHeading(page, "filter-");
    assert.deepEqual(await page.locator("td:first-child").allInnerTexts(), ["filter-b1", "filter-b2"]);
    const queuesLink = page.getByRole("link", { name: "Queues", exact: true });
    await queuesLink.click();
    await page.getByLabel("Name prefix").fill("absent");
    await page.getByText("No queue matches.").waitFor();
    await queuesLink.click();
    await page.getByRole("table").waitFor();
    assert.equal(await page.getByLabel("Name prefix").inputValue(), "");
  });
});

test("keeps a token from a dashboard under another path prefix", async (context) => {
  const authorizations = [];
  const proxy = await startProxy(cluster.origin, (request) => {
    if (request.url.includes("/other-cluster/v1/")) authorizations.push(request.headers.authorization);
  });
  context.after(proxy.stop);
  const steps = async (page) => {
    await page.getByText("healthy").waitFor();
    await Promise.all([page.waitForResponse(/other-cluster\/v1\//), page.goto(`${proxy.url}other-cluster/`)]);
    assert.deepEqual([...new Set(authorizations)], [undefined]);
  };
  await usePage(cluster.adminToken, steps, proxy.url);
});

test("shows a task that continues beyond the token's scope, without actions", async () => {
  for (const queue of ["cards.auth", "books.post", "mail.send"])
    await callApi("PUT", `queues/${queue}`, { orderingGroup: "cards.accounts", partitionCount: 2 });
  const continueTask = async (queue, nextQueue) => {
    const [{ receipt }] = (await callApi("POST", "leases", { queues: [queue], waitMillis: 20_000 })).tasks;
    await callApi("POST", "leases/complete", { receipt, nextStep: { queue: nextQueue, payload: "" } });
  };
  await callApi("POST", "queues/cards.auth/tasks", { taskKey: "auth-1", orderingKey: "cardholder-1", payload: "" });
  await continueTask("cards.auth", "books.post");
  await usePage(await createToken("cards", "read,read-payload,administer", "cards.*"), async (page) => {
    await searchText(page, "auth-1");
    await page.getByText("continues in queue books.post, beyond the token's scope").waitFor();
    assert.equal(await page.locator("main button").count(), 0);
    assert.deepEqual(await page.locator("main a").allInnerTexts(), ["cardholder-1"]);
    await saveScreenshot(page, "step-beyond-scope");
    await page.getByRole("link", { name: "cardholder-1" }).click();
    await page.getByText("Ordering group cards.accounts also has queues beyond that scope").waitFor();
    await saveScreenshot(page, "key-beyond-scope");
    await page.getByRole("link", { name: "waiting" }).click();
    await waitForHeading(page, "cards.auth");
  });
  await continueTask("books.post", "mail.send");
  await usePage(await createToken("books", "read", "books.*"), async (page) => {
    await searchText(page, "fenceq:books.post/step-2/cards.auth/auth-1");
    await page.getByText("continues in queue mail.send, beyond the token's scope").waitFor();
  });
});

/** Creates a queue whose task `${queue}-1` is leased, and returns the receipt. */
async function createLeasedTask(queue, orderingKey) {
  await callApi("PUT", `queues/${queue}`, { orderingGroup: queue, leaseMillis: 600_000 });
  await callApi("POST", `queues/${queue}/tasks`, { taskKey: `${queue}-1`, orderingKey, payload: "" });
  return leaseTask(queue);
}

const leaseTask = async (queue) =>
  (await callApi("POST", "leases", { queues: [queue], waitMillis: 20_000 })).tasks[0].receipt;
const failTask = (receipt) => callApi("POST", "leases/fail", { receipt, error: "timeout", retryDelayMillis: 0 });

async function openCancellation(page, taskKey, reason) {
  await searchText(page, taskKey);
  await waitForHeading(page, taskKey);
  await clickButton(page, "Cancel task");
  await page.getByLabel("Reason").fill(reason);
}

async function submitCancellation(page) {
  await page.getByLabel("Run without it").check();
  await clickButton(page.getByRole("dialog"), "Cancel task");
}

test("cancels a task that has failed again since its dialog opened", async () => {
  await failTask(await createLeasedTask("failing", "debtor-1"));
  await usePage(cluster.adminToken, async (page) => {
    await openCancellation(page, "failing-1", "paid by hand");
    await failTask(await leaseTask("failing"));
    await submitCancellation(page);
    assert.match(await readNotice(page, "failing-1"), /is cancelled/);
  });
  assert.equal((await callApi("GET", "queues/failing/tasks/failing-1")).history.at(-1).detail, "paid by hand");
});

test("cancels a leased task after its attempt, also after a reload, unless an operator stops that", async () => {
  const receipt = await createLeasedTask("crashing", "debtor-2");
  await callApi("POST", "queues/crashing/tasks", { taskKey: "crashing-2", orderingKey: "debtor-2", payload: "" });
  const getTask = (taskKey) => callApi("GET", `queues/crashing/tasks/${taskKey}`);
  let nextReceipt;
  await usePage(cluster.adminToken, async (page) => {
    await openCancellation(page, "crashing-1", "poison message");
    await saveScreenshot(page, "cancel-leased");
    await submitCancellation(page);
    await clickButton(page, "Stop cancellation");
    await readNotice(page, "an operator has stopped the cancellation");
    assert.equal((await getTask("crashing-1")).cancellationPending, false);

    await clickButton(page, "Cancel task");
    assert.equal(await page.getByLabel("Reason").inputValue(), "poison message");
    await submitCancellation(page);
    await readNotice(page, "will be cancelled");
    await saveScreenshot(page, "cancel-waiting");
    const nextLease = callApi("POST", "leases", { queues: ["crashing"], waitMillis: 20_000 });
    await failTask(receipt);
    await readNotice(page, "crashing-1 is cancelled");
    const [nextTask] = (await nextLease).tasks;
    assert.equal(nextTask.taskKey, "crashing-2");
    nextReceipt = nextTask.receipt;

    await openCancellation(page, "crashing-2", "");
    await submitCancellation(page);
    await readNotice(page, "will be cancelled");
    await page.reload();
    await page.getByRole("button", { name: "Stop cancellation" }).waitFor();
  });
  await callApi("POST", "queues/crashing/tasks", { taskKey: "crashing-3", orderingKey: "debtor-2", payload: "" });
  await failTask(nextReceipt);
  const { tasks } = await callApi("POST", "leases", { queues: ["crashing"], waitMillis: 20_000 });
  assert.equal(tasks[0].taskKey, "crashing-3");
  assert.equal((await getTask("crashing-2")).state, "cancelled");
});

test("keeps an operator's pause, and cancels no task whose attempt completes", async () => {
  const receipt = await createLeasedTask("finishing", "debtor-3");
  await callApi("PATCH", "queues/finishing/keys/debtor-3", { paused: true });
  await usePage(cluster.adminToken, async (page) => {
    await openCancellation(page, "finishing-1", "");
    await submitCancellation(page);
    await readNotice(page, "will be cancelled");
    await callApi("POST", "leases/complete", { receipt });
    assert.match(await readNotice(page, "TASK_STATE_CONFLICT"), /not cancelled, because its attempt has succeeded/);
  });
  assert.equal((await callApi("GET", "queues/finishing/tasks/finishing-1")).state, "completed");
  assert.equal((await callApi("GET", "queues/finishing/keys/debtor-3")).paused, true);
});

test("keeps a pause that another operator sets during a cancellation", async () => {
  const receipt = await createLeasedTask("frozen", "debtor-5");
  await usePage(cluster.adminToken, async (page) => {
    await openCancellation(page, "frozen-1", "");
    await submitCancellation(page);
    await readNotice(page, "will be cancelled");
    await callApi("PATCH", "queues/frozen/keys/debtor-5", { paused: true });
    await failTask(receipt);
    await readNotice(page, "frozen-1 is cancelled");
  });
  assert.equal((await callApi("GET", "queues/frozen/keys/debtor-5")).paused, true);
});

test("corrects a payload to exactly the entered lines or bytes, and keeps refused input", async () => {
  await createBlockedKey("exact", "sender-2", ["exact-1"], "unknown IBAN");
  const lines = '{\n  "iban": "DE02/1203",\n\t"amount": 9\n}\n';
  await usePage(cluster.adminToken, async (page) => {
    const submitCorrection = async () => {
      await page.getByLabel("no earlier attempt took effect").check();
      await clickButton(page, "Correct and retry");
    };
    const blockAgain = async () => {
      const [task] = (await callApi("POST", "leases", { queues: ["exact"], waitMillis: 30_000 })).tasks;
      await callApi("POST", "leases/fail", {
        receipt: task.receipt,
        error: `attempt ${task.attempt}`,
        permanent: true,
      });
      await page.getByText(`attempt ${task.attempt}`, { exact: true }).first().waitFor();
      await clickButton(page, "Correct payload");
      return task;
    };
    await searchText(page, "exact-1");
    await clickButton(page, "Correct payload");
    await page.getByLabel("New payload").pressSequentially("/");
    assert.equal(await page.getByLabel("New payload").inputValue(), "/");
    await page.getByLabel("New payload").fill(lines);
    await page.getByLabel("Reason").fill("x".repeat(5_000));
    await submitCorrection();
    await readNotice(page, "INVALID_ARGUMENT");
    await clickButton(page, "Correct payload");
    assert.equal(await page.getByLabel("New payload").inputValue(), lines);
    await page.getByLabel("Reason").fill("");
    await submitCorrection();
    assert.equal((await blockAgain()).payload, lines);

    await page.getByLabel("New payload").fill("/wAN\nCg==");
    await submitCorrection();
    assert.equal(await page.locator("dialog[open] input[name=encoding]:invalid").count(), 2);
    await page.getByLabel("Base64").check();
    await saveScreenshot(page, "correct-payload");
    await submitCorrection();
    assert.equal((await blockAgain()).payloadBase64, "/wANCg==");

    await page.getByLabel("New payload").fill("/wANCg==");
    await page.getByLabel("Base64").check();
    await submitCorrection();
    await readNotice(page, "with the same payload and idempotency key");
  });
});

test("cancels a leased task at once on request, or if it has no ordering key", async () => {
  await createLeasedTask("hanging", "debtor-4");
  await createLeasedTask("keyless");
  await usePage(cluster.adminToken, async (page) => {
    await openCancellation(page, "hanging-1", "");
    await page.getByLabel("Do not wait").check();
    await submitCancellation(page);
    await waitForHeading(page, "hanging-1cancelled");
    await openCancellation(page, "keyless-1", "");
    await page.keyboard.press("Enter");
    await waitForHeading(page, "keyless-1cancelled");
  });
});

test("opens each page at its top", async () => {
  await createBacklog("scrolled", 120);
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "scrolled");
    await page.getByRole("link", { name: "Next page" }).click();
    await page.getByText("Page 2").waitFor();
    assert.equal(await page.evaluate(() => scrollY), 0);
  });
});

/** Asserts the correct behavior for an entry of docs/known-issues.md, and passes only while that assertion fails. */
function expectFailure(assertCorrectBehavior) {
  assert.throws(assertCorrectBehavior, assert.AssertionError, "remove expectFailure and its entry in the manual");
}

test("shows that a waiting task's key is paused (known issue)", async () => {
  await callApi("PUT", "queues/held", { orderingGroup: "held" });
  const tasks = ["held-1", "held-2"].map((taskKey) => ({ queue: "held", taskKey, orderingKey: "holder", payload: "" }));
  await callApi("POST", "tasks", { tasks });
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "held-2");
    await page.getByRole("link", { name: "holder" }).click();
    await clickButton(page, "Pause key");
    await clickButton(page.getByRole("dialog"), "Pause");
    await waitForHeading(page, "key paused");
    await searchText(page, "held-2");
    await waitForHeading(page, "held-2");
    const text = await page.getByRole("main").innerText();
    expectFailure(() => assert.match(text, /paused/i));
  });
});

test("shows joined emoji as a search finds them (known issue)", async () => {
  const taskKey = "coder-\u{1f469}\u200d\u{1f4bb}";
  await callApi("PUT", "queues/emoji", { orderingGroup: "emoji" });
  await callApi("POST", "queues/emoji/tasks", { taskKey, payload: "" });
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, taskKey);
    await waitForHeading(page, "ready");
    const heading = await page.getByRole("heading", { level: 1 }).textContent();
    expectFailure(() => assert.ok(heading.includes(taskKey)));
  });
});

test("restores the scroll position after Back (known issue)", async () => {
  await createBacklog("revisited", 120);
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "revisited");
    await page.getByRole("link", { name: "Next page" }).waitFor();
    await page.getByRole("link", { name: /^item-/ }).last().click();
    await waitForHeading(page, "item-");
    await page.goBack();
    await page.getByRole("link", { name: "Next page" }).waitFor();
    const offset = await page.evaluate(() => scrollY);
    expectFailure(() => assert.ok(offset > 0));
  });
});

test("fits the cluster's tables into a phone (known issue)", async () => {
  await usePage(cluster.adminToken, async (page) => {
    await page.getByRole("link", { name: "Cluster", exact: true }).click();
    await page.getByRole("row", { name: /broker-1/ }).waitFor();
    await page.setViewportSize({ width: 360, height: 740 });
    const overflow = await page.evaluate(() =>
      Math.max(...[...document.querySelectorAll(".scroll")].map((table) => table.scrollWidth - table.clientWidth)),
    );
    expectFailure(() => assert.equal(overflow, 0));
  });
});

test("fits a key of 200 characters into a phone's tables", async () => {
  const longKey = "0123456789".repeat(20);
  const queue = `long-${"q".repeat(100)}`;
  await createBlockedKey(queue, `account${longKey}`, [longKey], "the bank answered: insufficient funds on the account");
  await callApi("POST", `queues/${queue}/tasks`, { taskKey: "short", orderingKey: longKey, payload: "" });
  await usePage(cluster.adminToken, async (page) => {
    for (const [name, route] of Object.entries({ queue: `queue?queue=${queue}`, search: `search?text=${longKey}` })) {
      await page.setViewportSize({ width: 1360, height: 860 });
      await page.goto(`${cluster.origin}/#/${route}`);
      await waitForHeading(page, name === "queue" ? queue : longKey);
      await saveScreenshot(page, `long-key-${name}`);
      await page.setViewportSize({ width: 360, height: 1200 });
      await saveScreenshot(page, `long-key-${name}-on-phone`);
      const getRightEdges = (elements) => elements.map((element) => element.getBoundingClientRect().right);
      const elements = page.locator("td:has(bdi), td:has(.badge), td > a");
      assert.ok(Math.max(...(await elements.evaluateAll(getRightEdges))) <= 360, name);
    }
  });
});

test("fits a long queue name into a phone's dialog", async () => {
  await createLeasedTask("w".repeat(250), "debtor-6");
  await usePage(cluster.adminToken, async (page) => {
    await openCancellation(page, `${"w".repeat(250)}-1`, "");
    await page.setViewportSize({ width: 360, height: 740 });
    assert.equal(await page.getByRole("dialog").evaluate((dialog) => dialog.scrollWidth - dialog.clientWidth), 0);
  });
});

test("keeps the keyboard's focus among the actions after a repair", async () => {
  await createBlockedKey("typed", "typist-1", ["typed-1"], "declined");
  await usePage(cluster.adminToken, async (page) => {
    const readFocus = () => page.evaluate(() => document.activeElement.textContent);
    const confirmByKeyboard = async (name, confirmationName) => {
      await page.getByRole("button", { name }).press("Enter");
      await page.getByRole("dialog").getByRole("button", { name: confirmationName }).press("Enter");
    };
    await searchText(page, "typist-1");
    await confirmByKeyboard("Retry task", "Retry task");
    await waitForHeading(page, "awaiting worker");
    assert.equal(await readFocus(), "Show payload");
    await confirmByKeyboard("Pause key", "Pause");
    await waitForHeading(page, "key paused");
    assert.equal(await readFocus(), "Resume key");
  });
});

test("says that a long history has lost its first events", async () => {
  await failTask(await createLeasedTask("retried", "debtor-5"));
  await usePage(cluster.adminToken, async (page) => {
    const note = page.getByText("Only the latest 16 events are kept");
    await searchText(page, "retried-1");
    await waitForHeading(page, "retried-1");
    assert.equal(await note.count(), 0);
    for (let index = 0; index < 8; index++) await failTask(await leaseTask("retried"));
    await page.getByRole("heading", { name: "Attempt 9" }).waitFor();
    assert.equal(await note.count(), 1);
    await note.scrollIntoViewIfNeeded();
    await saveScreenshot(page, "long-history");
  });
});

test("marks all data as stale while its broker is dead or frozen", async (context) => {
  let fault;
  const proxy = await startProxy(cluster.origin, () => fault);
  context.after(proxy.stop);
  const steps = async (page) => {
    await page.setViewportSize({ width: 1360, height: 500 });
    for (const nextFault of ["fail", "stall"]) {
      fault = undefined;
      await page.getByText("healthy").waitFor();
      assert.equal(await page.locator("main.stale, #load-error:visible").count(), 0);
      fault = nextFault;
      await page.getByRole("alert").getByText("Stale: all data on this page is from").waitFor();
      assert.equal(await page.getByText("healthy").count(), 0);
    }
    await saveScreenshot(page, "stale");
    await page.evaluate(() => scrollTo(0, 10_000));
    assert.ok((await page.getByRole("alert").boundingBox()).y >= 0);
  };
  await usePage(cluster.adminToken, steps, proxy.url);
});

test("exports every metric that the alert rules and the Grafana dashboard use", async (context) => {
  await createBlockedKey("metrics", "account-1", ["blocked", "held"], "declined");
  await callApi("POST", "queues/metrics/tasks", { taskKey: "ready", payload: "" });
  await sleep(1_100); // A broker reuses its last count of the backlog for a second.
  const brokers = cluster.nodes.filter((node) => node.role === "broker");
  const pages = await Promise.all(
    brokers.map(async (node) => (await api.get(`https://${node.httpAddress}/metrics`)).text()),
  );
  const rules = readFileSync(getPath("../monitoring/alerts.yml"), "utf8");
  const panels = readFileSync(getPath("../monitoring/grafana-dashboard.json"), "utf8");
  // DataLossHistoryTest reads the metrics of `backup follow`, which no broker has.
  for (const name of new Set((rules + panels).match(/fenceq_(?!backup_)\w+/g)))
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

test("corrects a blocked task, signals its next step, and shows its result and its events", async () => {
  await createBlockedKey("wires", "sender-1", ["wire-81"], "unknown IBAN");
  const { orderingGroup } = await callApi("GET", "queues/wires");
  await callApi("PATCH", `groups/${orderingGroup}`, { eventRetentionMillis: 600_000 });
  const completeTask = async (fields) => {
    const [task] = (await callApi("POST", "leases", { queues: ["wires"], waitMillis: 30_000 })).tasks;
    await callApi("POST", "leases/complete", { receipt: task.receipt, ...fields });
    return task;
  };
  await usePage(cluster.adminToken, async (page) => {
    await searchText(page, "wire-81");
    await clickButton(page, "Correct payload");
    await page.getByLabel("New payload").fill("corrected IBAN");
    await page.getByLabel("no earlier attempt took effect").check();
    await page.getByRole("button", { name: "Correct and retry" }).click();
    const nextStep = { queue: "wires", payload: "", awaitSignal: { name: "settled", timeoutMillis: 600_000 } };
    assert.equal((await completeTask({ nextStep })).payload, "corrected IBAN");

    await clickButton(page, "Send signal");
    await page.getByLabel("Payload", { exact: true }).fill("paid\nin full");
    await clickButton(page.getByRole("dialog"), "Send signal");
    assert.deepEqual((await completeTask({ result: `approved ${MARKUP}` })).signal, {
      name: "settled",
      payload: "paid\nin full",
    });

    await clickButton(page, "Show result");
    await page.getByText(`approved ${SHOWN_MARKUP}`).waitFor();
    await page.evaluate((group) => (location.hash = `#/group?group=${group}`), orderingGroup);
    await page.getByText("signaled").waitFor();
    await saveScreenshot(page, "change-feed");
  });
  const logs = cluster.nodes.filter((node) => node.role === "broker").map((node) => readFileSync(node.logFile, "utf8"));
  assert.match(logs.join(""), /repairTask.*wire-81.*payloadSize/);
  assert.match(logs.join(""), /getTask\b.*wire-81/);
  assert.doesNotMatch(logs.join(""), /corrected IBAN|approved/);
});

// It stops most of the store, so it is the last test.
test("shows a lost broker, a failed replica and the loss of the store's majority", async () => {
  await usePage(cluster.adminToken, async (page) => {
    await page.getByRole("link", { name: "Cluster", exact: true }).click();
    await page.getByText("1,024 of 1,024 shards").waitFor();
    await page.getByText("healthy").waitFor();
    killNode("broker-1");
    await page.getByRole("row", { name: /broker-1 lost/ }).waitFor();
    await page.getByText("degraded").waitFor();
    killNode("store-2");
    await page.getByRole("row", { name: /store-2 unreachable/ }).waitFor();
    await page.getByText("1,024 of 1,024 shards").waitFor();
    await saveScreenshot(page, "cluster");
    assert.match(
      removeMeasuredSlowFaults(readFailedStatus()),
      /DEGRADED: (\d+ of 1024 shards are not serving; )?broker broker-1 is lost; store replica store-2 is unreachable$/m,
    );

    killNode("store-1");
    await page.getByText("The cluster cannot serve requests.").waitFor();
    await page.getByText(/^0 of 1,024 shards/).waitFor();
    await saveScreenshot(page, "cluster-unavailable");
    assert.match(readFailedStatus(), /UNAVAILABLE: the store confirmed no commit/);
  });
});
