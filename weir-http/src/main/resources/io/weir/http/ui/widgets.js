// Elements that several pages use.

import { createHtml } from "./dom.js";
import { formatRatio } from "./format.js";

/** A longer wait for a commit, or output delay, is marked. */
export const DELAYED_MILLIS = 5000;

export function getJobLink(jobId, ...segments) {
  return `#/jobs/${[jobId, ...segments].map(encodeURIComponent).join("/")}`;
}

/** Returns the CSS class that colors a task or a vertex. */
export function classifyLoad({ busy_ratio, backpressured_ratio }) {
  if (backpressured_ratio >= 0.2) {
    return "backpressured";
  }
  return busy_ratio >= 0.8 ? "saturated" : "normal";
}

/** `columns` maps each heading to a function from a row to its cell. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const headings = Object.keys(columns).map((heading) => createHtml("th", {}, heading));
  const createRow = (row) =>
    createHtml(
      "tr",
      {},
      Object.values(columns).map((getCell) => createHtml("td", {}, getCell(row))),
    );
  return createHtml(
    "table",
    {},
    createHtml("thead", {}, createHtml("tr", {}, headings)),
    createHtml("tbody", {}, rows.map(createRow)),
  );
}

export function createNote(text) {
  return createHtml("p", { class: "note" }, text);
}

/** Returns a cell's content that may wrap. */
export function createText(text) {
  return createHtml("span", { class: "text" }, text);
}

export function createBadge(state) {
  return createHtml("span", { class: `badge ${state.toLowerCase()}` }, state.toLowerCase());
}

export function createJobBadges(job) {
  if (job.stall_cause === null) {
    return createBadge(job.state === "RUNNING" && job.output_delay_millis > DELAYED_MILLIS ? "behind" : job.state);
  }
  return [job.state !== "RUNNING" && [createBadge(job.state), " "], createBadge("stalled")];
}

export function createRatioBar(ratio, kind) {
  return [createHtml("progress", { class: kind, max: 1, value: ratio }), formatRatio(ratio)];
}

/** `labels` maps CSS classes to their meaning. */
export function createLegend(labels) {
  const entries = Object.entries(labels).map(([kind, label]) => createHtml("span", { class: kind }, label));
  return createHtml("p", { class: "legend" }, entries);
}

/** Returns a banner that links to the details of `text`. */
export function createFinding(kind, label, text, href) {
  return createHtml("a", { class: kind, href }, createHtml("b", {}, label), text);
}
