// Login, routing by the URL fragment, and the refresh loop.

import {
  deleteToken,
  diagnoseSilence,
  hasToken,
  HEALTH_TIMEOUT_MILLIS,
  saveToken,
  SILENCE_MESSAGE,
  UnauthorizedError,
} from "./api.js";
import { loadJobsPage, loadWorkersPage } from "./cluster.js";
import { createHtml, patchChildren } from "./dom.js";
import { loadJobPage } from "./job.js";

const REFRESH_MILLIS = 1000;

/** A slower response marks the page as old, and is still awaited. */
const SILENCE_MILLIS = 2000;
const TOKEN_FRAGMENT = "#token=";

const [page, notice, login, token, navigation, logout] = [
  "page",
  "notice",
  "login",
  "token",
  "navigation",
  "logout",
].map((id) => document.getElementById(id));

/** Identifies the latest refresh, so that a slow response cannot replace a newer page. */
let refreshCount = 0;
let timer;
let silenceTimer;

/** The fragment whose figures the page shows. */
let shownFragment;

function loadPage() {
  const [section, ...segments] = location.hash.split("/").slice(1).map(decodeURIComponent);
  if (section === "jobs" && segments[0]) {
    return loadJobPage(...segments);
  }
  return section === "workers" ? loadWorkersPage() : loadJobsPage();
}

function showNotice(text) {
  notice.textContent = text;
  notice.hidden = text === "";
  page.classList.toggle("stale", text !== "");
}

function removePreviousPage() {
  if (shownFragment !== location.hash) {
    page.replaceChildren();
  }
}

function showFailure(cause) {
  removePreviousPage();
  showNotice(`Cannot refresh: ${cause}.`);
}

function reportSilence() {
  let cause = SILENCE_MESSAGE;
  diagnoseSilence().then((diagnosis) => (cause = diagnosis));
  silenceTimer = setTimeout(() => showFailure(cause), HEALTH_TIMEOUT_MILLIS);
}

async function refreshPage() {
  clearTimeout(timer);
  clearTimeout(silenceTimer);
  const refreshId = ++refreshCount;
  if (location.hash.startsWith(TOKEN_FRAGMENT)) {
    saveToken(location.hash.slice(TOKEN_FRAGMENT.length));
    history.replaceState(null, "", "#/");
  }
  login.hidden = hasToken();
  navigation.hidden = !hasToken();
  if (!hasToken()) {
    page.replaceChildren();
    return;
  }
  if (!notice.hidden) {
    removePreviousPage();
  }
  const requestedFragment = location.hash;
  silenceTimer = setTimeout(reportSilence, SILENCE_MILLIS - HEALTH_TIMEOUT_MILLIS);
  const [result] = await Promise.allSettled([Promise.resolve().then(loadPage)]);
  if (refreshId !== refreshCount) {
    return;
  }
  clearTimeout(silenceTimer);
  if (result.status === "fulfilled") {
    shownFragment = requestedFragment;
    patchChildren(page, createHtml("main", {}, result.value));
    showNotice("");
  } else if (result.reason instanceof UnauthorizedError) {
    logOut(result.reason.message);
    return;
  } else {
    showFailure(result.reason.message);
  }
  if (!document.hidden) {
    timer = setTimeout(refreshPage, REFRESH_MILLIS);
  }
}

function logOut(noticeText) {
  deleteToken();
  showNotice(noticeText);
  refreshPage();
}

login.addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(token.value);
  login.reset();
  refreshPage();
});
// The details of a finding or a vertex are in the panel, which is below the fold.
page.addEventListener("click", (event) => {
  if (event.target.closest("#findings a, a.vertex")) {
    document.getElementById("panel")?.parentElement.scrollIntoView();
  }
});
logout.addEventListener("click", () => logOut(""));
addEventListener("hashchange", refreshPage);
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
