// The tasks of one vertex: a cell for each, and rows for the busiest.

import { createHtml } from "./dom.js";
import { formatBytes, formatCount, formatMillis, formatRate, formatRatio, formatTime, UNKNOWN } from "./format.js";
import { classifyLoad, createNote, createRatioBar, createTable, createText } from "./widgets.js";

const MAX_ROW_COUNT = 16;

export function renderTasks(vertex, tasks) {
  const busiest = tasks.toSorted(
    (left, right) => left.reporting - right.reporting || right.busy_ratio - left.busy_ratio,
  );
  // Rows that all fit stay in index order, so that they do not move at each refresh.
  const rows = tasks.length > MAX_ROW_COUNT ? busiest.slice(0, MAX_ROW_COUNT) : tasks;
  const columns = {
    Task: (task) => task.task_index,
    Worker: (task) => task.worker + (task.reporting ? "" : " (no report)"),
    "Records/s": (task) => formatRate(task),
    Busy: hideIfOld((task) => createRatioBar(task.busy_ratio, "normal")),
    Backpressured: hideIfOld((task) => createRatioBar(task.backpressured_ratio, "backpressured")),
    Watermark: hideIfOld((task) => formatTime(task.watermark)),
    State: hideIfOld((task) => formatBytes(task.state_bytes)),
    Buffered: hideIfOld((task) => formatBytes(task.buffered_bytes)),
  };
  return [
    createHtml("h2", {}, vertex.operator_names.join(" › ")),
    renderStalls(tasks.filter((task) => task.reporting && task.stall_cause !== null)),
    rows.length < tasks.length && [
      createHtml("div", { class: "cells" }, tasks.map(renderCell)),
      createNote(`The ${rows.length} busiest of ${tasks.length} tasks:`),
    ],
    createTable(columns, rows, "The job has no running tasks."),
    renderPartitions(
      tasks.flatMap((task) => task.partitions.map((partition) => ({ ...partition, reporting: task.reporting }))),
    ),
  ];
}

function renderStalls(stalled) {
  const columns = {
    "Stalled task": (task) => createText(`${task.task_index} on ${task.worker}: ${task.stall_cause}`),
  };
  return (
    stalled.length > 0 && [
      createTable(columns, stalled.slice(0, MAX_ROW_COUNT), ""),
      createNote(`Stalled tasks: ${stalled.length}`),
    ]
  );
}

/** Returns a column that is unknown in each row without a recent report. */
function hideIfOld(getCell) {
  return (row) => (row.reporting ? getCell(row) : UNKNOWN);
}

function renderCell(task) {
  return createHtml("i", {
    class: task.reporting ? classifyLoad(task) : "silent",
    title: `task ${task.task_index} on ${task.worker}: ${task.reporting ? `busy ${formatRatio(task.busy_ratio)}` : "no report"}`,
  });
}

function renderPartitions(partitions) {
  const byLogTime = partitions.toSorted((left, right) => left.log_time - right.log_time);
  const byLag = byLogTime.toSorted((left, right) => right.lag - left.lag);
  const complete = partitions.length <= MAX_ROW_COUNT;
  const rows = complete
    ? partitions.toSorted((left, right) => left.partition - right.partition)
    : [...new Set([...byLag.slice(0, MAX_ROW_COUNT / 2), ...byLogTime])].slice(0, MAX_ROW_COUNT);
  const heading = complete
    ? "Partitions"
    : `The ${rows.length} of ${partitions.length} partitions with the largest lag or the oldest log time`;
  const columns = {
    Partition: (partition) => partition.partition,
    Lag: hideIfOld((partition) => formatCount(partition.lag)),
    "Next offset": hideIfOld((partition) => partition.next_offset),
    "Log time": hideIfOld((partition) => formatTime(partition.log_time)),
    "Since last record": hideIfOld((partition) => formatMillis(partition.silence_millis)),
  };
  return partitions.length > 0 && [createHtml("h2", {}, heading), createTable(columns, rows, "")];
}
