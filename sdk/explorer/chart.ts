import { createSvgElement } from "./dom.js";
import { formatInteger } from "./format.js";

/** The period that the chart shows. */
export const CHART_DURATION_MS = 60_000;
const WIDTH = 720;
const HEIGHT = 236;
const PLOT = { left: 48, right: WIDTH - 4, top: 8, bottom: HEIGHT - 22 };
const FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

export interface RateSample {
  timeMs: number;
  ordered: number;
  sealed: number;
}

/** Returns a limit of at least maximum whose quarters are round numbers. */
function computeAxisLimit(maximum: number): number {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 4));
  return 4 * magnitude * Math.ceil(maximum / 4 / magnitude);
}

/** Plots samples, which are in ascending order of time and end at the right edge. */
export function renderRateChart(samples: RateSample[]): SVGElement {
  const endMs = samples.at(-1)?.timeMs ?? 0;
  const limit = computeAxisLimit(Math.max(4, ...samples.flatMap(({ ordered, sealed }) => [ordered, sealed])));
  const getX = (ageMs: number) => PLOT.right - (ageMs / CHART_DURATION_MS) * (PLOT.right - PLOT.left);
  const getY = (rate: number) => PLOT.bottom - (rate / limit) * (PLOT.bottom - PLOT.top);
  const axes = FRACTIONS.flatMap((fraction) => {
    const y = getY(fraction * limit);
    const ageMs = fraction * CHART_DURATION_MS;
    return [
      createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createSvgElement("text", { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" }, formatInteger(fraction * limit)),
      createSvgElement(
        "text",
        { x: getX(ageMs), y: HEIGHT - 3, "text-anchor": ageMs ? "middle" : "end" },
        ageMs ? `−${ageMs / 1000} s` : "now",
      ),
    ];
  });
  const series = (["ordered", "sealed"] as const).map((name) => {
    const points = samples.map((sample) => `${getX(endMs - sample.timeMs)},${getY(sample[name])}`).join(" ");
    const baseline = `${PLOT.right},${PLOT.bottom} ${getX(endMs - (samples[0]?.timeMs ?? 0))},${PLOT.bottom}`;
    return createSvgElement(
      "g",
      { class: name },
      createSvgElement("polygon", { points: `${points} ${baseline}` }),
      createSvgElement("polyline", { points }),
    );
  });
  const attributes = {
    class: "chart",
    viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
    role: "img",
    "aria-label": "Ordered and sealed transactions per second",
  };
  return createSvgElement("svg", attributes, ...axes, ...series);
}
