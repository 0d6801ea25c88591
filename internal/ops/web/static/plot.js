// Draws time series as SVG.

const margin = { left: 56, right: 14, top: 8, bottom: 20 };
// The time axis grows in these steps.
const durationStepMs = 20_000;
const tickCount = 4;

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}

// Returns the least of 1, 2, 5, 10, 20, ... with which tickCount steps reach maximum.
function chooseStep(maximum) {
  const minStep = Math.max(1, maximum / tickCount);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((step) => step >= minStep);
}

// Plots one line for each entry of fieldsByClass. A null value interrupts the line.
export function drawPlot(svg, samples, fieldsByClass, formatValue) {
  const right = svg.clientWidth - margin.right;
  const bottom = svg.clientHeight - margin.bottom;
  const endMs = samples.at(-1).time_ms;
  const durationMs = Math.max(1, Math.ceil((endMs - samples[0].time_ms) / durationStepMs)) * durationStepMs;
  const maximum = Math.max(1, ...Object.values(fieldsByClass).flatMap((field) => samples.map((sample) => sample[field])));
  const step = chooseStep(maximum);
  const axisMaximum = Math.ceil(maximum / step) * step;
  const computeX = (timeMs) => right - (endMs - timeMs) / durationMs * (right - margin.left);
  const computeY = (value) => bottom - value / axisMaximum * (bottom - margin.top);

  const shapes = [];
  for (let value = 0; value <= axisMaximum; value += step) {
    const y = computeY(value);
    shapes.push(
      createShape("line", { x1: margin.left, x2: right, y1: y, y2: y }),
      createShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, formatValue(value)));
  }
  for (let ageMs = 0; ageMs <= durationMs; ageMs += durationMs / tickCount) {
    shapes.push(createShape("text", { x: computeX(endMs - ageMs), y: bottom + 17, "text-anchor": "middle" }, ageMs ? `−${ageMs / 1000} s` : "now"));
  }
  for (const [className, field] of Object.entries(fieldsByClass)) {
    const commands = samples.map((sample, index) => {
      if (sample[field] === null) return "";
      const point = `${computeX(sample.time_ms)},${computeY(sample[field])}`;
      // "h0" makes an isolated point visible.
      return index === 0 || samples[index - 1][field] === null ? `M${point}h0` : `L${point}`;
    });
    shapes.push(createShape("path", { class: className, d: commands.join("") }));
  }
  svg.replaceChildren(...shapes);
}
