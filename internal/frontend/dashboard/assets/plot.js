// @ts-check

import { createElement, formatNumber } from "./elements.js";
import { maxSampleGapMs, plotWindowMs } from "./limits.js";

const minWindowMs = 30_000;

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 */
function createShape(tag, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  return shape;
}

/**
 * Returns the least of 1, 2, 5, 10, 20 and so on that is not below value.
 * @param {number} value
 */
function roundUpScale(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= value) ?? 10);
}

/** A time series. */
export class Plot {
  /** @type {{timeMs: number, value: number}[]} */
  #samples = [];

  /**
   * @param {string} unit
   */
  constructor(unit) {
    this.unit = unit;
  }

  /**
   * @param {number} timeMs
   * @param {number} value
   */
  addSample(timeMs, value) {
    this.#samples = this.#samples.filter((sample) => timeMs - sample.timeMs < plotWindowMs).concat({ timeMs, value });
  }

  /** Returns the newest value with its unit. */
  formatValue() {
    const newest = this.#samples.at(-1);
    return newest ? formatNumber(newest.value) + this.unit : "";
  }

  createImage() {
    const samples = this.#samples;
    const timeMs = samples.at(-1)?.timeMs ?? 0;
    const windowMs = Math.max(timeMs - (samples[0]?.timeMs ?? 0), minWindowMs);
    const scale = roundUpScale(Math.max(...samples.map((sample) => sample.value)));

    // An outage leaves a gap, not a line across it.
    /** @type {number[][][]} */
    const segments = [];
    samples.forEach((sample, index) => {
      if (index === 0 || sample.timeMs - samples[index - 1].timeMs > maxSampleGapMs) segments.push([]);
      segments[segments.length - 1].push([100 - (100 * (timeMs - sample.timeMs)) / windowMs, 100 - (100 * sample.value) / scale]);
    });
    const image = createShape("svg", { viewBox: "0 -1 100 102", preserveAspectRatio: "none", "aria-hidden": "true" });
    for (const y of ["0", "50", "100"]) image.append(createShape("line", { x1: "0", x2: "100", y1: y, y2: y }));
    for (const points of segments) {
      const area = [[points[0][0], 100], ...points, [points[points.length - 1][0], 100]];
      image.append(createShape("polygon", { points: area.join(" ") }), createShape("polyline", { points: points.join(" ") }));
    }
    const timeAxis = createElement("div", "", createElement("span", "", Math.round(windowMs / 1000), " s ago"), createElement("span", "", "now"));
    return createElement("div", "plot", createElement("div", "", scale, this.unit), image, timeAxis);
  }
}
