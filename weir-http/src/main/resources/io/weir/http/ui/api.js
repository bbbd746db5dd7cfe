// Calls the HTTP API. The token is a header and not a cookie, so other sites cannot use it.

const TOKEN_KEY = "weir-token";
const TIMEOUT_MILLIS = 10_000;

export const SILENCE_MESSAGE =
  "this coordinator does not answer, so the figures are old. " +
  "Open another coordinator, whose URL weir ui --directory D prints, or start the coordinators that are down";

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

export async function fetchJson(path) {
  const response = await fetch(path, {
    // A header cannot hold arbitrary characters, and a valid token has none that need encoding.
    headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY))}` },
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  }).catch((cause) => {
    throw new Error(SILENCE_MESSAGE, { cause });
  });
  if (response.status === 401) {
    throw new UnauthorizedError("This is not the cluster's token.");
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}
