// Calls the HTTP API, by relative URLs so that a proxy can add a path prefix. The token lasts as long as the browser tab.

// Clusters under different path prefixes of one proxy share the origin, and so the storage.
export const STORAGE_PREFIX = `fenceq:${new URL(".", import.meta.url).pathname}:`;
const TOKEN_ITEM = `${STORAGE_PREFIX}token`;
const TIMEOUT_MILLIS = 15_000;
export const DATE_RESOLUTION_MILLIS = 1_000;

let sessionController = new AbortController();
let clockOffsetMillis = performance.timeOrigin;

export class ApiError extends Error {
  constructor(code, detail) {
    super(detail);
    this.code = code;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_ITEM);
}

/** Aborts the requests of the previous token, so that no sequence of requests continues with this one. */
export function setToken(token) {
  sessionController.abort();
  sessionController = new AbortController();
  if (token === null) sessionStorage.removeItem(TOKEN_ITEM);
  else sessionStorage.setItem(TOKEN_ITEM, token);
}

/** Returns a signal that aborts at the next sign-in or sign-out. */
export function getSessionSignal() {
  return sessionController.signal;
}

/** Returns the time by the latest response's Date header, within about a second. The browser's clock may be wrong. */
export function getBrokerTime() {
  return performance.now() + clockOffsetMillis;
}

/** Encodes the parameters that are neither null, undefined nor empty. */
export function formatQuery(parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => (value ?? "") !== "")).toString();
  return query && `?${query}`;
}

export function fetchResource(segments, parameters = {}) {
  return sendRequest("GET", segments, formatQuery(parameters), undefined);
}

export function sendChange(method, segments, body) {
  return sendRequest(method, segments, "", JSON.stringify(body));
}

/** Resolves to `fallback` if `promise` rejects with one of the error `codes`. */
export async function replaceErrors(promise, codes, fallback) {
  try {
    return await promise;
  } catch (failure) {
    if (!codes.includes(failure.code)) throw failure;
    return fallback;
  }
}

async function sendRequest(method, segments, query, body) {
  // A browser resolves these segments even if they are percent-encoded, and would address another resource.
  if (segments.some((segment) => segment === "." || segment === "..")) {
    throw new ApiError("INVALID_ARGUMENT", 'a browser cannot address the names "." and ".."; use the fenceq command');
  }
  const token = getToken();
  let response;
  let result;
  try {
    response = await fetch(`v1/${segments.map(encodeURIComponent).join("/")}${query}`, {
      method,
      body,
      headers: token === null ? {} : { Authorization: `Bearer ${token}` },
      cache: "no-store",
      signal: AbortSignal.any([getSessionSignal(), AbortSignal.timeout(TIMEOUT_MILLIS)]),
    });
    const date = response.headers.get("Date");
    if (date !== null) clockOffsetMillis = Date.parse(date) + DATE_RESOLUTION_MILLIS / 2 - performance.now();
    const isFromBroker = response.ok || response.headers.get("Content-Type")?.startsWith("application/problem+json");
    if (!isFromBroker) throw new Error(`a proxy returned HTTP status ${response.status}`);
    result = await response.json();
  } catch (failure) {
    throw new ApiError(
      method === "GET" ? "UNAVAILABLE" : "OUTCOME_UNKNOWN",
      `the broker did not answer: ${failure.message}`,
    );
  }
  if (!response.ok) throw new ApiError(result.code, result.detail);
  return result;
}
