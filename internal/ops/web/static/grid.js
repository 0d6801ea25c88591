// Renders the table of validators by partition. Cells are updated in place, so that
// the one under the pointer keeps its highlight.

import { createElement, getElement } from "./dom.js";
import { formatInteger } from "./format.js";

// Above this number of rows or columns, cells are small.
const denseThreshold = 16;

const grid = getElement("grid");
let validators = [];
let selectedCell = null;

function renderDetail() {
  let text = "● marks a leader. Point at a cell, or use the arrow keys, for details.";
  if (selectedCell?.isConnected) {
    const validator = validators[selectedCell.parentNode.rowIndex - 1];
    const partition = selectedCell.cellIndex - 1;
    const { state, address, height, detail } = validator.replicas[partition];
    text = [validator.name, `partition ${partition}`, address, height && `batch ${formatInteger(height)}`, state, detail].filter(Boolean).join(" · ");
  }
  getElement("cell-detail").textContent = text;
  grid.title = selectedCell ? text : "";
}

function selectCell(event) {
  selectedCell = event.target.closest("td");
  renderDetail();
}

grid.addEventListener("pointerover", selectCell);
grid.addEventListener("focusin", selectCell);

// One cell is in the tab order, and the arrow keys choose which.
grid.addEventListener("keydown", (event) => {
  const [rowStep, columnStep] = { ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1] }[event.key] ?? [];
  if (rowStep === undefined) return;
  event.preventDefault();
  const next = grid.rows[event.target.parentNode.rowIndex + rowStep]?.cells[event.target.cellIndex + columnStep];
  if (next?.tagName !== "TD") return;
  next.tabIndex = 0;
  next.focus();
  event.target.removeAttribute("tabindex");
});

function rebuildGrid(partitions) {
  grid.classList.toggle("dense", Math.max(validators.length, partitions.length) > denseThreshold);
  grid.style.setProperty("--partitions", partitions.length);
  grid.replaceChildren(
    createElement("tr", {}, createElement("th"), ...partitions.map(({ partition }) => createElement("th", { scope: "col" }, partition))),
    ...validators.map(() => createElement("tr", {}, createElement("th", { scope: "row" }), ...partitions.map(() => createElement("td")))));
  grid.querySelector("td").tabIndex = 0;
}

export function renderGrid(overview) {
  validators = overview.validators;
  if (grid.rows.length !== validators.length + 1 || grid.rows[0].cells.length !== overview.partitions.length + 1) {
    rebuildGrid(overview.partitions);
  }
  validators.forEach((validator, index) => {
    const [heading, ...cells] = grid.rows[index + 1].cells;
    heading.textContent = heading.title = validator.name;
    validator.replicas.forEach((replica, partition) => {
      const cell = cells[partition];
      cell.className = replica.state + (overview.partitions[partition].leader === validator.name ? " leader" : "");
      cell.ariaLabel = [cell.className, replica.detail].filter(Boolean).join(": ");
      cell.style.setProperty("--progress", `${100 * (replica.restored_fraction ?? 0)}%`);
    });
  });
  renderDetail();
}
