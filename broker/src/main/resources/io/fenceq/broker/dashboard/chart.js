// A line chart of ActivitySample fields.

import { createElement, createSvgElement } from "./dom.js";

const WIDTH = 620;
const HEIGHT = 190;
const PLOT = { left: 58, right: WIDTH - 6, top: 10, bottom: HEIGHT - 24 };
const MIN_PERIOD_MILLIS = 30_000;
const MAX_SAMPLE_GAP_MILLIS = 5_000;
const TICK_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

/** A scale has the values of its grid lines, and maps a value to a fraction of the height. */
export function createLinearScale(maxValue) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(4, maxValue)));
  const limit = magnitude * [1.2, 2, 4, 6, 8, 12].find((factor) => factor * magnitude >= Math.max(4, maxValue));
  return { ticks: TICK_FRACTIONS.map((fraction) => fraction * limit), getFraction: (value) => value / limit };
}

/** Starts at 0.1, so that one slow interval does not flatten the others. */
export function createLogarithmicScale(maxValue) {
  const decadeCount = Math.ceil(Math.log10(Math.max(100, maxValue))) + 1;
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (index - 1)),
    getFraction: (value) => Math.max(0, Math.log10(value) + 1) / decadeCount,
  };
}

/** `series` is a list of {field, label}. The legend shows the latest sample, or the one under the pointer. */
export function createChart(title, samples, series, createScale, formatValue) {
  const endTime = samples.at(-1)?.time ?? Date.now();
  const periodMillis = Math.max(MIN_PERIOD_MILLIS, endTime - (samples[0]?.time ?? endTime));
  const scale = createScale(Math.max(0, ...samples.flatMap((sample) => series.map(({ field }) => sample[field] ?? 0))));
  const getX = (time) => PLOT.right - ((endTime - time) / periodMillis) * (PLOT.right - PLOT.left);
  const getY = (value) => PLOT.bottom - scale.getFraction(value) * (PLOT.bottom - PLOT.top);
  const createLegend = (sample) =>
    series.map(({ field, label }, index) =>
      createElement(
        `span.series-${index}`,
        `${label} `,
        createElement("b", sample?.[field] === undefined ? "–" : formatValue(sample[field])),
      ),
    );
  const showSample = (svg, sample) => svg.parentNode.querySelector(".legend").replaceChildren(...createLegend(sample));
  const onpointermove = ({ currentTarget: svg, offsetX }) => {
    const getDistance = (sample) => Math.abs(getX(sample.time) - (offsetX * WIDTH) / svg.clientWidth);
    showSample(svg, samples.toSorted((a, b) => getDistance(a) - getDistance(b))[0]);
  };
  const onpointerleave = (event) => showSample(event.currentTarget, samples.at(-1));

  const valueAxis = scale.ticks.map((value) => [
    createSvgElement("line.grid", { x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) }),
    createSvgElement("text", { x: PLOT.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  const timeAxis = TICK_FRACTIONS.map((fraction) => {
    const time = endTime - fraction * periodMillis;
    const anchor = { 0: "end", 1: "start" }[fraction] ?? "middle";
    return createSvgElement(
      "text",
      { x: getX(time), y: HEIGHT - 5, "text-anchor": anchor },
      new Date(time).toISOString().slice(11, 19),
    );
  });
  const lines = series.map(({ field }, index) => {
    const points = samples.filter((sample) => sample[field] !== undefined);
    const commands = points.map((sample, pointIndex) => {
      const position = `${getX(sample.time).toFixed(1)} ${getY(sample[field]).toFixed(1)}`;
      const isConnected = pointIndex > 0 && sample.time - points[pointIndex - 1].time <= MAX_SAMPLE_GAP_MILLIS;
      return isConnected ? `L${position}` : `M${position}h0`;
    });
    return createSvgElement(`path.series-${index}`, { d: commands.join("") });
  });
  return createElement(
    "section.card.chart",
    createElement("h2", title, createElement("span.legend", createLegend(samples.at(-1)))),
    createSvgElement(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title, onpointermove, onpointerleave },
      valueAxis,
      timeAxis,
      lines,
    ),
  );
}
