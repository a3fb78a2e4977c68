// Calls the HTTP API. The token lasts as long as the browser tab.

const TOKEN_ITEM = "fenceq-token";
const TIMEOUT_MILLIS = 15_000;

export class ApiError extends Error {
  constructor(code, detail) {
    super(detail);
    this.code = code;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_ITEM);
}

export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_ITEM);
  else sessionStorage.setItem(TOKEN_ITEM, token);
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

async function sendRequest(method, segments, query, body) {
  // A browser resolves these segments even if they are percent-encoded, and would address another resource.
  if (segments.some((segment) => segment === "." || segment === "..")) {
    throw new ApiError("INVALID_ARGUMENT", 'a browser cannot address the names "." and ".."; use the fenceq command');
  }
  const token = getToken();
  let response;
  let result;
  try {
    response = await fetch(`/v1/${segments.map(encodeURIComponent).join("/")}${query}`, {
      method,
      body,
      headers: token === null ? {} : { Authorization: `Bearer ${token}` },
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    });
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
