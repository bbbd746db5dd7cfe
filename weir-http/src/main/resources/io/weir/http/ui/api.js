// Calls the HTTP API. The token is a header and not a cookie, so other sites cannot use it.

const TOKEN_KEY = "weir-token";
const TIMEOUT_MILLIS = 10_000;
export const HEALTH_TIMEOUT_MILLIS = 1000;

export const SILENCE_MESSAGE =
  "this coordinator does not answer, so the figures are old. " +
  "Open another coordinator, or start those that weir cluster status --directory D lists as stopped";

export const NO_LEADER_MESSAGE =
  "no coordinator leads, or the leader does not answer. " +
  "A majority of the coordinators must be running, and reach each other and the store";

export class UnauthorizedError extends Error {}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Explains a missing response. A coordinator that waits for a leader still answers by itself. */
export function diagnoseSilence() {
  return fetch("/health", { signal: AbortSignal.timeout(HEALTH_TIMEOUT_MILLIS) }).then(
    (response) => (response.ok ? NO_LEADER_MESSAGE : SILENCE_MESSAGE),
    () => SILENCE_MESSAGE,
  );
}

export async function fetchJson(path) {
  const response = await fetch(path, {
    // A header cannot hold arbitrary characters, and a valid token has none that need encoding.
    headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY))}` },
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  }).catch(async (cause) => {
    throw new Error(await diagnoseSilence(), { cause });
  });
  if (response.status === 401) {
    throw new UnauthorizedError("This is not the cluster's token.");
  }
  if (response.status === 503) {
    throw new Error(NO_LEADER_MESSAGE);
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}
