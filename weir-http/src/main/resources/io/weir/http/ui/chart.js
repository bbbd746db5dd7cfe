// The frame of a chart of durations. It has the page's width, since scaling would shrink its text.

import { createSvg } from "./dom.js";
import { formatMillis } from "./format.js";

export const AXIS_WIDTH = 60;
const TOP = 18;
const CARD_INSET = 17;

/** Returns the width of a card's content. */
export function measureChartWidth() {
  const page = document.getElementById("page");
  return Math.max(200, page.clientWidth - 2 * (Number.parseFloat(getComputedStyle(page).paddingLeft) + CARD_INSET));
}

export function createScale(height, maxMillis) {
  return { maxMillis, getY: (millis) => TOP + height * (1 - millis / maxMillis) };
}

export function createChart(width, { maxMillis, getY }, bottomMargin, ...content) {
  const gridLines = [0, maxMillis / 2, maxMillis].map((millis) => [
    createSvg("path", { class: "grid", d: `M${AXIS_WIDTH} ${getY(millis)}H${width}` }),
    createSvg("text", { class: "detail right", x: AXIS_WIDTH - 8, y: getY(millis) + 4 }, formatMillis(millis)),
  ]);
  return createSvg("svg", { class: "chart", width, height: getY(0) + bottomMargin }, gridLines, content);
}
