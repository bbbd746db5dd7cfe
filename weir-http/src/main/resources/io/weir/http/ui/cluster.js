// The pages that list jobs and nodes.

import { fetchJson } from "./api.js";
import { createHtml } from "./dom.js";
import { formatBytes, formatCount, formatMillis, formatRate, UNKNOWN } from "./format.js";
import { createBadge, createJobBadges, createTable, createText, getJobLink } from "./widgets.js";

function renderList(title, table) {
  return [
    createHtml("div", { class: "title" }, createHtml("h1", {}, title)),
    createHtml("section", { class: "card scrolling" }, table),
  ];
}

export async function loadJobsPage() {
  const jobs = await fetchJson("/api/jobs");
  const columns = {
    Name: (job) => createHtml("a", { href: getJobLink(job.id) }, job.name),
    State: (job) => createJobBadges(job),
    Attempt: (job) => job.attempt,
    "Records/s": (job) => formatRate(job),
    "Last commit age": (job) => formatMillis(job.commit_age_millis),
    "Source lag": (job) => formatCount(job.source_lag),
    Tasks: (job) => job.task_count,
    Finding: (job) => createText(job.stall_cause ?? (job.watermark_holder ?? job.bottleneck)?.description ?? ""),
  };
  return renderList(
    "Jobs",
    createTable(columns, jobs.toReversed(), "There is no job. Start one with weir job submit."),
  );
}

export async function loadWorkersPage() {
  const [workers, coordinators] = await Promise.all([fetchJson("/api/workers"), fetchJson("/api/coordinators")]);
  const collator = new Intl.Collator("en", { numeric: true });
  workers.sort((left, right) => left.available - right.available || collator.compare(left.id, right.id));
  const columns = {
    Worker: (worker) => worker.id,
    State: (worker) => createBadge(isDown(worker) ? "unavailable" : worker.available ? "available" : worker.exclusion),
    Host: (worker) => worker.host_label,
    Tasks: (worker) => worker.task_count,
    "Busy threads": (worker) => (isDown(worker) ? UNKNOWN : worker.busy_threads.toFixed(2)),
    "Keyed state": (worker) => (isDown(worker) ? UNKNOWN : formatBytes(worker.state_bytes)),
  };
  const coordinatorColumns = {
    Coordinator: (replica) => replica.id,
    State: (replica) => createBadge(getReplicaState(replica)),
  };
  return [
    renderList("Coordinators", createTable(coordinatorColumns, coordinators, "")),
    renderList("Workers", createTable(columns, workers, "No worker has reported.")),
  ];
}

function isDown(worker) {
  return !worker.available && worker.exclusion === "NONE";
}

function getReplicaState(replica) {
  if (replica.leader) {
    return "leader";
  }
  return replica.caught_up ? "follower" : replica.responsive ? "behind" : "unavailable";
}
