// The pages that list jobs and nodes.

import { fetchJson } from "./api.js";
import { createHtml } from "./dom.js";
import { formatBytes, formatCount, formatMillis, formatRate, UNKNOWN } from "./format.js";
import { createBadge, createFinding, createJobBadges, createTable, createText, getJobLink } from "./widgets.js";

const MAX_NAME_COUNT = 8;
const COLLATOR = new Intl.Collator("en", { numeric: true });

function renderList(title, table) {
  return [
    createHtml("div", { class: "title" }, createHtml("h1", {}, title)),
    createHtml("section", { class: "card scrolling" }, table),
  ];
}

export async function loadJobsPage() {
  const [jobs, outages] = await Promise.all([fetchJson("/api/jobs"), fetchOutages()]);
  const columns = {
    Name: (job) => createHtml("a", { href: getJobLink(job.id) }, job.name),
    State: (job) => createJobBadges(job),
    Attempt: (job) => job.attempt,
    "Records/s": (job) => formatRate(job),
    "Output age": (job) => formatMillis(job.output_age_millis),
    "Last commit age": (job) => formatMillis(job.commit_age_millis),
    "Source lag": (job) => formatCount(job.source_lag),
    Tasks: (job) => job.task_count,
    Finding: (job) => createText(job.stall_cause ?? describeFindings(job)),
  };
  return [
    createHtml("div", { id: "findings" }, outages),
    renderList("Jobs", createTable(columns, jobs.toReversed(), "There is no job. Start one with weir job submit.")),
  ];
}

function describeFindings(job) {
  return [job.bottleneck, job.watermark_holder].flatMap((finding) => finding?.description ?? []).join("; ");
}

/** Returns a finding for each kind of node that is down. */
export async function fetchOutages() {
  const [workers, coordinators] = await Promise.all(["/api/workers", "/api/coordinators"].map(fetchJson));
  const describeWorker = (worker) => ({ ...worker, down: isDown(worker) });
  const describeReplica = (replica) => ({ ...replica, down: getReplicaState(replica) === "unavailable" });
  const nodes = [...coordinators.map(describeReplica), ...workers.map(describeWorker)];
  const zones = [...Map.groupBy(nodes, (node) => node.zone)]
    .filter(([zone]) => zone !== "")
    .map(([zone, members]) => ({ id: zone, down: members.every((node) => node.down) }));
  return [
    renderOutage("Zones", zones),
    renderOutage("Coordinators", coordinators.map(describeReplica)),
    renderOutage("Workers", workers.map(describeWorker)),
  ];
}

function renderOutage(label, members) {
  const ids = members.filter((member) => member.down).map((member) => member.id);
  const names = ids.toSorted(COLLATOR.compare).slice(0, MAX_NAME_COUNT).join(", ");
  const remainder = ids.length > MAX_NAME_COUNT ? ` and ${ids.length - MAX_NAME_COUNT} more` : "";
  return (
    ids.length > 0 &&
    createFinding("unavailable", label, `${ids.length} of ${members.length} down: ${names}${remainder}`, "#/workers")
  );
}

export async function loadWorkersPage() {
  const [workers, coordinators] = await Promise.all([fetchJson("/api/workers"), fetchJson("/api/coordinators")]);
  workers.sort((left, right) => left.available - right.available || COLLATOR.compare(left.id, right.id));
  const columns = {
    Worker: (worker) => worker.id,
    State: (worker) => createBadge(isDown(worker) ? "unavailable" : worker.available ? "available" : worker.exclusion),
    Zone: (worker) => worker.zone || UNKNOWN,
    Host: (worker) => worker.host_label,
    Tasks: (worker) => worker.task_count,
    "Busy threads": (worker) => (isDown(worker) ? UNKNOWN : worker.busy_threads.toFixed(2)),
    "Keyed state": (worker) => (isDown(worker) ? UNKNOWN : formatBytes(worker.state_bytes)),
  };
  const coordinatorColumns = {
    Coordinator: (replica) => replica.id,
    State: (replica) => createBadge(getReplicaState(replica)),
    Zone: (replica) => replica.zone || UNKNOWN,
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
