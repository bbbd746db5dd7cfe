// The page of one job.

import { fetchJson } from "./api.js";
import { renderCheckpoints } from "./checkpoints.js";
import { fetchOutages } from "./cluster.js";
import { createHtml } from "./dom.js";
import { formatCount, formatMillis, formatRate, formatTime } from "./format.js";
import { renderGraph } from "./graph.js";
import { renderStaleness } from "./staleness.js";
import { renderTasks } from "./tasks.js";
import {
  createBadge,
  createFinding,
  createJobBadges,
  createNote,
  createTable,
  createText,
  DELAYED_MILLIS,
  getJobLink,
} from "./widgets.js";

export async function loadJobPage(nameOrId, tab = "checkpoints", vertexText = "") {
  const job = await fetchJson(`/api/jobs/${encodeURIComponent(nameOrId)}`);
  const vertexIndex = tab === "tasks" ? selectVertex(job, vertexText) : -1;
  const path = `/api/jobs/${encodeURIComponent(job.id)}`;
  const [panel, staleness, outages] = await Promise.all([
    loadPanel(job, path, tab, vertexIndex),
    fetchJson(`${path}/staleness`),
    fetchOutages(),
  ]);
  return [
    createHtml(
      "div",
      { class: "title" },
      createHtml("h1", {}, job.name),
      createJobBadges(job),
      createNote(`attempt ${job.attempt} · checkpoint ${job.committed_checkpoint} · ${job.id}`),
    ),
    renderFigures(job),
    renderFindings(job, outages),
    renderStaleness(staleness),
    renderGraph(job, vertexIndex),
    createHtml("section", { class: "card" }, renderTabs(job, tab), createHtml("div", { id: "panel" }, panel)),
  ];
}

function findVertexIndex(job, vertexId) {
  return job.vertices.findIndex((vertex) => vertex.id === vertexId);
}

function selectVertex(job, vertexText) {
  const index = Number.parseInt(vertexText);
  return job.vertices[index] ? index : Math.max(0, findVertexIndex(job, job.bottleneck?.vertex));
}

async function loadPanel(job, path, tab, vertexIndex) {
  switch (tab) {
    case "tasks":
      return renderTasks(job.vertices[vertexIndex], await fetchJson(`${path}/tasks/${vertexIndex}`));
    case "exceptions":
      return job.errors.length === 0 ? createNote("No attempt has failed.") : job.errors.map(renderFailure);
    case "parameters":
      return createTable(
        { Name: ([name]) => createText(name), Value: ([, value]) => createText(value) },
        Object.entries(job.parameters),
        "The job has no parameters.",
      );
    default:
      return renderRegions(job.regions, await fetchJson(`${path}/checkpoints`));
  }
}

function renderRegions(regions, checkpoints) {
  return regions.map((region) => [
    regions.length > 1 && [
      createHtml("h2", {}, `Region ${region.name} `, createBadge(region.state)),
      createNote(
        `attempt ${region.attempt} · ${region.workers.length} worker${region.workers.length === 1 ? "" : "s"} · ` +
          region.vertices.join(", "),
      ),
    ],
    renderCheckpoints(checkpoints.filter((checkpoint) => checkpoint.region === region.name)),
  ]);
}

function renderFigures(job) {
  const createFigure = (label, value, kind = "") =>
    createHtml("div", { class: `card ${kind}` }, createHtml("dt", {}, label), createHtml("dd", {}, value));
  const outputKind = job.stall_cause !== null || job.output_delay_millis > DELAYED_MILLIS ? "saturated" : "";
  return createHtml(
    "dl",
    { id: "figures" },
    createFigure("Output age", formatMillis(job.output_age_millis), outputKind),
    createFigure("Output delay", formatMillis(job.output_delay_millis), outputKind),
    createFigure("Input", formatRate(job, "/s")),
    createFigure(
      "Last commit age",
      formatMillis(job.commit_age_millis),
      job.commit_age_millis > DELAYED_MILLIS ? "saturated" : "",
    ),
    createFigure("Source lag", formatCount(job.source_lag)),
    createFigure("Watermark lag", formatMillis(job.watermark_lag_millis)),
    createFigure("Tasks", job.task_count),
    createFigure("Workers", job.worker_count),
  );
}

function getTasksLink(job, vertexId) {
  return getJobLink(job.id, "tasks", findVertexIndex(job, vertexId));
}

/** Returns the page that shows the details of the job's stall. */
function getStallLink(job) {
  const holder = job.watermark_holder;
  if (job.errors.some((failure) => job.stall_cause.includes(failure.message))) {
    return getJobLink(job.id, "exceptions");
  }
  const stalled = job.vertices.find((vertex) => vertex.stalled);
  if (stalled) {
    return getTasksLink(job, stalled.id);
  }
  if (holder?.lag_millis === null) {
    return getTasksLink(job, holder.source);
  }
  if (job.vertices.some((vertex) => !vertex.reporting)) {
    return "#/workers";
  }
  const waiting = job.vertices.find((vertex) =>
    vertex.operator_names.some((name) => job.stall_cause.includes(`operator ${name} `)),
  );
  return waiting ? getTasksLink(job, waiting.id) : getJobLink(job.id, "checkpoints");
}

function renderFindings(job, outages) {
  const { bottleneck, watermark_holder: holder } = job;
  return createHtml(
    "div",
    { id: "findings" },
    job.stall_cause !== null && createFinding("stalled", "Stalled", job.stall_cause, getStallLink(job)),
    job.state === "RESTARTING" &&
      !job.stall_cause?.includes(job.errors[0].message) &&
      createFinding("saturated", "Failure", job.errors[0].message, getJobLink(job.id, "exceptions")),
    bottleneck &&
      createFinding("saturated", "Bottleneck", bottleneck.description, getTasksLink(job, bottleneck.vertex)),
    holder && createFinding("backpressured", "Event time", holder.description, getTasksLink(job, holder.source)),
    outages,
  );
}

function renderTabs(job, selectedTab) {
  const labels = {
    checkpoints: "Checkpoints",
    tasks: "Tasks",
    exceptions: `Exceptions (${job.errors.length})`,
    parameters: "Parameters",
  };
  const links = Object.entries(labels).map(([tab, label]) =>
    createHtml("a", { href: getJobLink(job.id, tab), "aria-current": tab === selectedTab }, label),
  );
  return createHtml("nav", { class: "tabs" }, links);
}

function renderFailure(failure) {
  const context = [
    `attempt ${failure.attempt}`,
    formatTime(failure.epoch_millis),
    failure.operator && `operator ${failure.operator}`,
    failure.input_position,
  ];
  return createHtml(
    "article",
    {},
    createHtml("h2", {}, failure.message),
    createNote(context.filter(Boolean).join(" · ")),
    failure.stack_trace !== "" && createHtml("pre", {}, failure.stack_trace),
  );
}
