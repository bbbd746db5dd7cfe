// The tasks of one vertex: a cell for each, and rows for the busiest.

import { createHtml } from "./dom.js";
import { formatBytes, formatMillis, formatRate, formatRatio, formatTime, UNKNOWN } from "./format.js";
import { classifyLoad, createNote, createRatioBar, createTable } from "./widgets.js";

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
  const oldest = partitions.toSorted((left, right) => left.log_time - right.log_time).slice(0, MAX_ROW_COUNT);
  const columns = {
    Partition: (partition) => partition.partition,
    "Next offset": hideIfOld((partition) => partition.next_offset),
    "Log time": hideIfOld((partition) => formatTime(partition.log_time)),
    "Since last record": hideIfOld((partition) => formatMillis(partition.silence_millis)),
  };
  return (
    partitions.length > 0 && [
      createHtml("h2", {}, `The ${oldest.length} oldest of ${partitions.length} partitions`),
      createTable(columns, oldest, ""),
    ]
  );
}
