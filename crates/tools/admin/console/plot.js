// A line plot of the recent past.

import { h, svg } from "./dom.js";
import { NONE } from "./format.js";

/** @typedef {{ name: string, tone: string, values: (number | null)[] }} Series Newest first. */

const [WIDTH, HEIGHT] = [440, 190];
const [LEFT, RIGHT, TOP, BOTTOM] = [42, WIDTH - 14, 8, HEIGHT - 22];
const GRID_LINES = 4;
/** A cell that has just started has little to show, so the axis grows in steps. */
const SPANS_MINUTES = [2, 4, 10];

/**
 * @param {Series[]} series
 * @param {{ sampleSeconds: number, samples: number }} axis How many samples are worth showing.
 */
export function plot(series, { sampleSeconds, samples }) {
  const covered = (samples * sampleSeconds) / 60;
  const minutes = SPANS_MINUTES.find((span) => span >= covered) ?? covered;
  const step = roundUp(
    Math.max(1, ...series.flatMap(({ values }) => values.map(Number))) / GRID_LINES,
  );
  /** @param {number} seconds */
  const x = (seconds) => RIGHT - ((RIGHT - LEFT) * seconds) / (60 * minutes);
  /** @param {number} value */
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * value) / (step * GRID_LINES);

  const grid = Array.from({ length: GRID_LINES + 1 }, (_, i) => i * step).flatMap((value) => [
    svg("line", { x1: LEFT, x2: RIGHT, y1: y(value), y2: y(value) }),
    svg(
      "text",
      { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" },
      value.toLocaleString("en-US"),
    ),
  ]);
  const times = [minutes, minutes / 2, 0].map((ago) =>
    svg(
      "text",
      { x: x(60 * ago), y: HEIGHT - 4, "text-anchor": "middle" },
      ago ? `−${ago} min` : "now",
    ),
  );
  const lines = series.map(({ tone, values }) => {
    // "h0" leaves a dot where a sample has no neighbour.
    const steps = values.slice(0, samples).map((value, age) => {
      const pen = typeof values[age - 1] === "number" ? "L" : "M";
      return value === null
        ? ""
        : `${pen}${x(age * sampleSeconds).toFixed(1)} ${y(value).toFixed(1)}h0`;
    });
    return svg("path", { class: tone, d: steps.join("") });
  });
  const keys = series.toReversed().map(({ name, tone, values }) => {
    const newest = values[0]?.toLocaleString("en-US", { maximumFractionDigits: 1 });
    return h("span", {}, h("i", { class: `stroke ${tone}` }), name, h("b", {}, newest ?? NONE));
  });
  const picture = svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" },
    grid,
    times,
    lines,
  );
  return h("div", { class: "plot" }, picture, h("div", { class: "legend" }, keys));
}

/**
 * The next of 1, 2, 2.5 and 5 times a power of ten.
 * @param {number} value
 */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 2.5, 5].find((factor) => factor * power >= value) ?? 10);
}
