// The job graph. It draws vertices and not tasks, so its size does not depend on the parallelism.

import { createHtml, createSvg } from "./dom.js";
import { formatBytes, formatCount, formatRate, formatRatio, UNKNOWN } from "./format.js";
import { computeLayout, LABEL_WIDTH, VERTEX_WIDTH } from "./layout.js";
import { classifyLoad, createLegend, getJobLink } from "./widgets.js";

const PADDING = 12;

/** A wider graph scrolls, since scaling would make its text unreadable. */
const MAX_SCALED_WIDTH = 1800;

export function renderGraph(job, selectedIndex) {
  const { width, height, boxes, paths } = computeLayout(job.vertices, job.edges);
  const drawing = createSvg(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, width, class: width <= MAX_SCALED_WIDTH ? "scaled" : "" },
    job.edges.map((edge, index) => renderEdge(edge, job.vertices[edge.source_vertex].reporting, paths[index])),
    job.vertices.map((_, index) => renderVertex(job, index, boxes[index], index === selectedIndex)),
  );
  return createHtml(
    "section",
    { id: "graph", class: "card" },
    createHtml("div", { class: "scrolling" }, drawing),
    createLegend({ normal: "busy", backpressured: "backpressured", saturated: "bottleneck or saturated" }),
  );
}

function truncateText(text, maxLength) {
  return text.length > maxLength ? `${text.slice(0, maxLength - 1)}…` : text;
}

function renderVertex(job, index, box, selected) {
  const vertex = job.vertices[index];
  const load = job.bottleneck?.vertex === vertex.id ? "saturated" : classifyLoad(vertex);
  const top = box.height / 2 - 46;
  const barWidth = VERTEX_WIDTH - 2 * PADDING;
  const busyWidth = barWidth * vertex.busy_ratio;
  const blockedWidth = Math.min(barWidth - busyWidth, barWidth * vertex.backpressured_ratio);
  const createBar = (kind, x, width) => createSvg("rect", { class: kind, x, y: top + 73, width, height: 6, rx: 2 });
  const createText = (kind, x, y, text) => createSvg("text", { class: kind, x, y: top + y }, text);
  const right = VERTEX_WIDTH - PADDING;
  return createSvg(
    "a",
    { href: getJobLink(job.id, "tasks", index), class: `vertex ${load}${selected ? " selected" : ""}` },
    createSvg("title", {}, vertex.operator_names.join(" > ")),
    createSvg(
      "g",
      { transform: `translate(${box.x} ${box.y})` },
      createSvg("rect", { class: "box", width: VERTEX_WIDTH, height: box.height, rx: 8 }),
      createText("name", PADDING, 24, truncateText(vertex.id, 18)),
      createText("detail", PADDING, 41, `${vertex.kind.toLowerCase()} × ${vertex.parallelism}`),
      createText("rate", PADDING, 64, formatRate(vertex, "/s")),
      createText("detail right", right, 64, vertex.reporting ? `busy ${formatRatio(vertex.busy_ratio)}` : "no report"),
      createBar("track", PADDING, barWidth),
      createBar("busy-bar", PADDING, busyWidth),
      createBar("blocked-bar", PADDING + busyWidth, blockedWidth),
    ),
  );
}

function renderEdge(edge, reporting, { data, end }) {
  const channel = edge.fullest_channel;
  const labelX = end.x - LABEL_WIDTH / 2 - 4;
  const current = reporting && channel !== null;
  const traffic =
    current &&
    `${formatBytes(edge.bytes_per_second)}/s. The fullest channel, from task ${channel.source_task} ` +
      `to task ${channel.target_task}, uses ${formatRatio(channel.credit_ratio)} of its credit`;
  return createSvg(
    "g",
    { class: `edge ${edge.blocked ? "backpressured" : ""}` },
    createSvg(
      "title",
      {},
      `${edge.name}: ${edge.routing.toLowerCase()}, ${traffic || "no report"}`,
    ),
    createSvg("path", { class: "line", d: data, "stroke-width": 1 + Math.log10(1 + edge.records_per_second) / 3 }),
    createSvg("path", { class: "arrow", d: `M${end.x} ${end.y}l-9 -5v10z` }),
    createSvg(
      "text",
      { class: "rate", x: labelX, y: end.y - 6 },
      current ? `${formatCount(edge.records_per_second)}/s · fullest ${formatRatio(channel.credit_ratio)}` : UNKNOWN,
    ),
    createSvg("text", { class: "detail", x: labelX, y: end.y + 14 }, truncateText(edge.transports.join(" + "), 22)),
  );
}
