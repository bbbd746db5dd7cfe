// How stale each region's output has been, for up to an hour.

import { AXIS_WIDTH, createChart, createScale, measureChartWidth } from "./chart.js";
import { createHtml, createSvg } from "./dom.js";
import { formatMillis } from "./format.js";
import { createLegend } from "./widgets.js";

const HEIGHT = 56;
const MIN_SPAN_MILLIS = 300_000;
const MIN_SCALE_MILLIS = 1000;
const MIN_BAR_WIDTH = 2;

const STALE_MILLIS = 3000;

export function renderStaleness(regions) {
  const sampled = regions.filter((series) => series.samples.length > 0);
  return (
    sampled.length > 0 &&
    createHtml(
      "section",
      { id: "staleness", class: "card" },
      sampled.map((series) => renderRegion(series, regions.length > 1)),
      createLegend({ normal: "since the last output", saturated: "with a delay over 3 s", silent: "unknown or not observed" }),
    )
  );
}

function isDelayed(sample) {
  return sample.output_delay_millis > STALE_MILLIS;
}

function findPeak(samples, field) {
  return samples.reduce((peak, sample) => (sample[field] >= peak[field] ? sample : peak));
}

function renderRegion({ region, samples, bucket_millis: bucketMillis, end_epoch_millis: endMillis }, named) {
  const width = measureChartWidth();
  const spanMillis = Math.max(MIN_SPAN_MILLIS, endMillis - samples[0].epoch_millis);
  const getX = (epochMillis) => Math.min(width, width - ((width - AXIS_WIDTH) * (endMillis - epochMillis)) / spanMillis);
  const peak = findPeak(samples, "output_age_millis");
  const scale = createScale(HEIGHT, Math.max(MIN_SCALE_MILLIS, peak.output_age_millis));
  const createBar = (kind, startMillis, stopMillis, millis, title) => {
    const barWidth = Math.max(MIN_BAR_WIDTH, getX(stopMillis) - getX(startMillis));
    const y = Math.min(scale.getY(millis), scale.getY(0) - 1);
    const x = Math.min(getX(startMillis), width - barWidth);
    const shape = { class: kind, x, y, width: barWidth, height: scale.getY(0) - y };
    return createSvg("rect", shape, createSvg("title", {}, title));
  };
  const bars = samples.map((sample, index) => {
    const { epoch_millis: startMillis, output_age_millis: ageMillis } = sample;
    const gapStartMillis = index === 0 ? endMillis - spanMillis : samples[index - 1].epoch_millis + bucketMillis;
    const title =
      `${formatClock(startMillis)}: ${sample.known ? "" : "at least "}${formatMillis(ageMillis)}, ` +
      `delay ${formatMillis(sample.output_delay_millis)}, ` +
      `event time delay ${formatMillis(sample.event_time_delay_millis)}`;
    const stopMillis = startMillis + bucketMillis;
    return [
      gapStartMillis < startMillis && createBar("silent", gapStartMillis, startMillis, scale.maxMillis, "not observed"),
      !sample.known && createBar("silent", startMillis, stopMillis, scale.maxMillis, "unknown"),
      (sample.known || isDelayed(sample)) &&
        createBar(isDelayed(sample) ? "saturated" : "normal", startMillis, stopMillis, ageMillis, title),
    ];
  });
  const peakText = `peaked at ${formatMillis(peak.output_age_millis)} (${formatClock(peak.epoch_millis)})`;
  const labelY = scale.getY(0) + 16;
  const delayMillis = findPeak(samples, "event_time_delay_millis").event_time_delay_millis;
  return [
    createHtml(
      "h2",
      {},
      named ? `Output age of region ${region}` : "Output age",
      createHtml(
        "span",
        { class: "note" },
        samples.at(-1).known ? ` ${peakText}` : ` is unknown${isDelayed(peak) ? ` · earlier, it ${peakText}` : ""}`,
        delayMillis > 0 && ` · event time delay peaked at ${formatMillis(delayMillis)}`,
      ),
    ),
    createChart(
      width,
      scale,
      22,
      bars,
      createSvg("text", { class: "detail", x: AXIS_WIDTH, y: labelY }, `${formatMillis(spanMillis)} ago`),
      createSvg("text", { class: "detail right", x: width, y: labelY }, "now"),
    ),
  ];
}

function formatClock(epochMillis) {
  return `${new Date(epochMillis).toISOString().slice(11, 19)} UTC`;
}
