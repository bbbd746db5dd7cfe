// The checkpoint history: a stacked bar per checkpoint, and percentiles per phase.

import { AXIS_WIDTH, createChart, createScale, measureChartWidth } from "./chart.js";
import { createSvg } from "./dom.js";
import { formatBytes, formatMillis, formatTime } from "./format.js";
import { createLegend, createNote, createTable } from "./widgets.js";

const HEIGHT = 150;
const MIN_BAR_WIDTH = 3;
const MIN_LABEL_WIDTH = 80;
const MIN_BAR_COUNT = 100;
const PHASES = ["snapshot", "write", "commit"];

function getMillis(checkpoint, phase) {
  return (checkpoint[`${phase}_micros`] ?? 0) / 1000;
}

function getTotalMillis(checkpoint) {
  return PHASES.reduce((sum, phase) => sum + getMillis(checkpoint, phase), 0);
}

export function renderCheckpoints(checkpoints) {
  if (checkpoints.length === 0) {
    return createNote("No checkpoint has been reported.");
  }
  return [
    renderChart(checkpoints),
    createLegend({ snapshot: "snapshot", write: "write to the store", commit: "commit" }),
    renderPercentiles(checkpoints),
  ];
}

/** Returns the slowest of each group of successive checkpoints, so that at most `maxCount` remain. */
function selectSlowest(checkpoints, maxCount) {
  const groupSize = Math.ceil(checkpoints.length / maxCount);
  return [...Map.groupBy(checkpoints, (_, index) => Math.floor(index / groupSize)).values()].map((group) =>
    group.reduce((slowest, next) => (getTotalMillis(next) > getTotalMillis(slowest) ? next : slowest)),
  );
}

function renderChart(allCheckpoints) {
  const width = measureChartWidth();
  const maxBarCount = Math.floor((width - AXIS_WIDTH) / MIN_BAR_WIDTH);
  const checkpoints = selectSlowest(allCheckpoints, maxBarCount);
  const step = (width - AXIS_WIDTH) / Math.max(Math.min(MIN_BAR_COUNT, maxBarCount), checkpoints.length);
  const scale = createScale(HEIGHT, Math.max(1, ...checkpoints.map(getTotalMillis)));
  let nextLabelX = 0;
  const bars = checkpoints.map((checkpoint, index) => {
    const x = AXIS_WIDTH + index * step;
    let sumMillis = 0;
    const segments = PHASES.map((phase) => {
      const bottom = scale.getY(sumMillis);
      sumMillis += getMillis(checkpoint, phase);
      const y = scale.getY(sumMillis);
      return createSvg("rect", { class: phase, x, y, width: step * 0.8, height: bottom - y });
    });
    const startsAttempt = checkpoints[index - 1]?.attempt !== checkpoint.attempt;
    const hasLabel = startsAttempt && x >= nextLabelX && x + MIN_LABEL_WIDTH <= width;
    nextLabelX = hasLabel ? x + MIN_LABEL_WIDTH : nextLabelX;
    return createSvg(
      "g",
      {},
      createSvg("title", {}, describeCheckpoint(checkpoint)),
      segments,
      startsAttempt && createSvg("path", { class: "attempt", d: `M${x} 0V${scale.getY(0)}` }),
      hasLabel && createSvg("text", { class: "detail", x: x + 5, y: 12 }, `attempt ${checkpoint.attempt}`),
    );
  });
  return createChart(width, scale, 8, bars);
}

function describeCheckpoint(checkpoint) {
  const duration = checkpoint.commit_micros === null ? "no commit reported" : formatMillis(getTotalMillis(checkpoint));
  return `checkpoint ${checkpoint.id} at ${formatTime(checkpoint.start_epoch_millis)}: ${duration}, ${formatBytes(checkpoint.size_bytes)}`;
}

function renderPercentiles(checkpoints) {
  const committed = checkpoints.filter((checkpoint) => checkpoint.commit_micros !== null);
  const measures = {
    ...Object.fromEntries(PHASES.map((phase) => [phase, [(checkpoint) => getMillis(checkpoint, phase), formatMillis]])),
    total: [getTotalMillis, formatMillis],
    size: [(checkpoint) => checkpoint.size_bytes, formatBytes],
    "channel state": [(checkpoint) => checkpoint.channel_state_bytes, formatBytes],
  };
  const columns = { [`${committed.length} checkpoints`]: ([label]) => label };
  for (const [heading, [getValue, formatValue]] of Object.entries(measures)) {
    const values = committed.map(getValue).sort((left, right) => left - right);
    columns[heading] = ([, quantile]) => formatValue(values[Math.ceil(quantile * values.length) - 1]);
  }
  const quantiles = Object.entries({ median: 0.5, p99: 0.99, maximum: 1 });
  return createTable(columns, committed.length === 0 ? [] : quantiles, "No checkpoint has committed.");
}
