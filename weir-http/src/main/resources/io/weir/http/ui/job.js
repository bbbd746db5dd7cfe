// The page of one job.

import { fetchJson } from "./api.js";
import { renderCheckpoints } from "./checkpoints.js";
import { createHtml } from "./dom.js";
import { formatCount, formatMillis, formatRate, formatTime } from "./format.js";
import { renderGraph } from "./graph.js";
import { renderTasks } from "./tasks.js";
import { createBadge, createJobBadges, createNote, createTable, createText, getJobLink } from "./widgets.js";

const STALE_COMMIT_MILLIS = 5000;

export async function loadJobPage(nameOrId, tab = "checkpoints", vertexText = "") {
  const job = await fetchJson(`/api/jobs/${encodeURIComponent(nameOrId)}`);
  const vertexIndex = tab === "tasks" ? selectVertex(job, vertexText) : -1;
  const panel = await loadPanel(job, tab, vertexIndex);
  return [
    createHtml(
      "div",
      { class: "title" },
      createHtml("h1", {}, job.name),
      createJobBadges(job),
      createNote(`attempt ${job.attempt} · checkpoint ${job.committed_checkpoint} · ${job.id}`),
    ),
    renderFigures(job),
    renderFindings(job),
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

async function loadPanel(job, tab, vertexIndex) {
  const path = `/api/jobs/${encodeURIComponent(job.id)}`;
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
      createNote(`attempt ${region.attempt} · ${region.workers.length} workers · ${region.vertices.join(", ")}`),
    ],
    renderCheckpoints(checkpoints.filter((checkpoint) => checkpoint.region === region.name)),
  ]);
}

function renderFigures(job) {
  const createFigure = (label, value, kind = "") =>
    createHtml("div", { class: `card ${kind}` }, createHtml("dt", {}, label), createHtml("dd", {}, value));
  return createHtml(
    "dl",
    { id: "figures" },
    createFigure("Input", formatRate(job, "/s")),
    createFigure(
      "Last commit age",
      formatMillis(job.commit_age_millis),
      job.commit_age_millis > STALE_COMMIT_MILLIS ? "saturated" : "",
    ),
    createFigure("Source lag", formatCount(job.source_lag)),
    createFigure("Watermark lag", formatMillis(job.watermark_lag_millis)),
    createFigure("Tasks", job.task_count),
    createFigure("Workers", job.worker_count),
  );
}

function renderFindings(job) {
  const createFinding = (kind, label, text, ...segments) =>
    createHtml("a", { class: kind, href: getJobLink(job.id, ...segments) }, createHtml("b", {}, label), text);
  const { bottleneck, watermark_holder: holder } = job;
  return createHtml(
    "div",
    { id: "findings" },
    job.stall_cause !== null && createFinding("stalled", "Stalled", job.stall_cause, "exceptions"),
    job.state === "RESTARTING" &&
      !job.stall_cause?.includes(job.errors[0].message) &&
      createFinding("saturated", "Failure", job.errors[0].message, "exceptions"),
    bottleneck &&
      createFinding(
        "saturated",
        "Bottleneck",
        bottleneck.description,
        "tasks",
        findVertexIndex(job, bottleneck.vertex),
      ),
    holder &&
      createFinding("backpressured", "Event time", holder.description, "tasks", findVertexIndex(job, holder.source)),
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
