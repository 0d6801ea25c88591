// Builds DOM nodes. Every string becomes a text node; nothing is parsed as HTML.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Replaces the children of an element unless they are unchanged, which keeps the user's selection.
export function replaceChangedChildren(parent, children) {
  if (parent.childNodes.length !== children.length || children.some((child, index) => !child.isEqualNode(parent.childNodes[index]))) {
    parent.replaceChildren(...children);
  }
}

export const setChildren = (id, ...children) => replaceChangedChildren(getElement(id), children);

export function setTitle(...parts) {
  document.title = [...parts, "Cairn"].join(" · ");
}

export const createNote = (text) => createElement("p", { className: "muted" }, text);

export const createCode = (text) => createElement("code", {}, text);

export const createChainLink = (id) => createElement("a", { href: `#chain/${id}` }, `chain ${id}`);

export function createFigure(label, value, note, severity = "") {
  return createElement("div", {},
    createElement("dt", {}, label),
    createElement("dd", { className: `value ${severity}` }, value),
    createElement("dd", {}, createElement("small", {}, note)));
}

export function createFields(valuesByLabel) {
  return Object.entries(valuesByLabel).flatMap(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]);
}

// Each column is [heading, className, function from a row to the cell's content].
export function createTable(columns, rows) {
  const headings = columns.map(([heading, className]) => createElement("th", { className, scope: "col" }, heading));
  const createRow = (row) => createElement("tr", {}, ...columns.map(([heading, className, getContent]) => {
    const cell = createElement("td", { className }, getContent(row));
    // A narrow window shows each row as a list of labelled values.
    cell.dataset.label = heading;
    return cell;
  }));
  return createElement("table", { className: "data" }, createElement("tr", {}, ...headings), ...rows.map(createRow));
}
