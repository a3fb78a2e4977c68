// What the token allows, and the listings and searches over exactly the queues that it covers.

import { fetchResource, replaceErrors } from "./api.js";

const QUEUE_NAME_PREFIX = /^[A-Za-z0-9._:-]{0,255}$/;
const MAX_RANK = 1_000;
const SCORES_BY_ORDER = {
  unfinishedTasks: ({ counts }) => countUnfinishedTasks(counts),
  oldestReady: (queue) => queue.oldestReadyMillis ?? 0,
  oldestHeld: (queue) => queue.oldestHeldMillis ?? 0,
  blockedTasks: ({ counts }) => counts.blocked,
  deadLetteredTasks: ({ counts }) => counts.deadLettered,
};

let permissions = { actions: [], queues: [] };

export async function loadPermissions() {
  permissions = await fetchResource(["permissions"]);
}

export function isActionAllowed(action) {
  return permissions.actions.includes(action);
}

export function coversAllQueues() {
  return permissions.queues.includes("*");
}

export function coversQueue(queue) {
  return permissions.queues.some((selector) =>
    selector.endsWith("*") ? queue.startsWith(selector.slice(0, -1)) : queue === selector,
  );
}

export function formatScope() {
  return `Token ${permissions.name} covers ${permissions.queues.join(", ")}`;
}

export function countUnfinishedTasks({ waiting, ready, leased, delayed, blocked }) {
  return waiting + ready + leased + delayed + blocked;
}

/** Returns one page in name order. Its token is the previous page's last name. */
export async function fetchQueues(prefix, pageToken, pageSize) {
  const scope = narrowScope(prefix);
  const fetchPage = (stem) =>
    fetchResource(["queues"], { prefix: stem, pageToken: pageToken.startsWith(stem) ? pageToken : "", pageSize });
  const [namedQueues, ...pages] = await Promise.all([
    fetchNamedQueues(scope.names.filter((name) => name > pageToken)),
    ...scope.prefixes.filter((stem) => stem > pageToken || pageToken.startsWith(stem)).map(fetchPage),
  ]);
  const lastListedName = pages.find((page) => page.nextPageToken)?.nextPageToken ?? "";
  const queues = [...namedQueues, ...pages.flatMap((page) => page.queues)]
    .filter(({ queue }) => lastListedName === "" || queue <= lastListedName)
    .sort(compareNames);
  const nextPageToken = queues.length > pageSize ? queues[pageSize - 1].queue : lastListedName;
  return { queues: queues.slice(0, pageSize), nextPageToken };
}

/** Returns one page by a figure, highest first. Its token is the number of queues before it. */
export async function fetchBacklogs(sortBy, prefix, pageToken, pageSize) {
  const endRank = Math.min(MAX_RANK, Number(pageToken) + pageSize);
  const pages = await fetchInScope("backlogs", prefix, { sortBy, pageSize: endRank });
  const getScore = SCORES_BY_ORDER[sortBy];
  const queues = pages.flatMap((page) => page.queues).sort((a, b) => getScore(b) - getScore(a) || compareNames(a, b));
  const hasMore = queues.length > endRank || pages.some((page) => page.nextPageToken || page.truncated);
  return {
    queues: queues.slice(Number(pageToken), endRank),
    nextPageToken: hasMore && endRank < MAX_RANK ? String(endRank) : "",
    truncated: hasMore && endRank === MAX_RANK,
    partial: pages.some((page) => page.partial),
  };
}

export async function searchKey(text, prefix) {
  const results = await fetchInScope("search", prefix, { text });
  const keysByGroup = new Map(results.flatMap((result) => result.orderingKeys).map((key) => [key.orderingGroup, key]));
  return {
    orderingKeys: [...keysByGroup.values()],
    tasks: results.flatMap((result) => result.tasks),
    truncated: results.some((result) => result.truncated),
  };
}

/** Fetches `resource` once for each prefix and each name that the token covers within `prefix`. */
function fetchInScope(resource, prefix, parameters) {
  const { prefixes, names } = narrowScope(prefix);
  const filters = [...prefixes.map((stem) => ({ prefix: stem })), ...names.map((queue) => ({ queue }))];
  return Promise.all(filters.map((filter) => fetchResource([resource], { ...parameters, ...filter })));
}

async function fetchNamedQueues(names) {
  const fetchQueue = (name) => replaceErrors(fetchResource(["queues", name]), ["QUEUE_NOT_FOUND"], []);
  return (await Promise.all(names.map(fetchQueue))).flat();
}

/** Returns the covered queues that start with `prefix`, as sorted and disjoint prefixes and names. */
function narrowScope(prefix) {
  if (!QUEUE_NAME_PREFIX.test(prefix)) return { prefixes: [], names: [] };
  const stems = permissions.queues
    .filter((selector) => selector.endsWith("*"))
    .map((selector) => selector.slice(0, -1))
    .map((stem) => (prefix.startsWith(stem) ? prefix : stem))
    .filter((stem) => stem.startsWith(prefix))
    .sort();
  const findFirstStem = (name) => stems.findIndex((stem) => name.startsWith(stem));
  return {
    prefixes: stems.filter((stem, index) => findFirstStem(stem) === index),
    names: permissions.queues.filter(
      (name) => !name.endsWith("*") && name.startsWith(prefix) && findFirstStem(name) < 0,
    ),
  };
}

function compareNames(a, b) {
  return a.queue < b.queue ? -1 : 1;
}
