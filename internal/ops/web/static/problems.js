// Renders the problems, one entry for each kind. Entries are updated in place, so that an
// expanded one stays expanded and keeps the keyboard focus.

import { createChainLink, createCode, createElement, createNote, replaceChangedChildren, setChildren } from "./dom.js";
import { formatCount } from "./format.js";

const visibleCauseCount = 3;
const entriesByTitle = new Map();

// The odd parts of the split are chain IDs.
const linkChains = (text) => text.split(/\bchain (\d+)/).map((part, index) => index % 2 ? createChainLink(part) : part);

function createEntry({ title, severity, next_step: nextStep, runbook }) {
  const [subjects, causes, summary, otherCauses] = ["span", "ul", "summary", "ul"].map((tag) => createElement(tag));
  const details = createElement("details", {}, summary, otherCauses);
  const element = createElement("article", { className: `problem ${severity}` },
    createElement("h3", {}, createElement("span", { className: "badge" }, severity), title, " ", subjects),
    causes, details,
    createElement("p", {}, createElement("b", {}, "Next step: "), nextStep),
    createElement("small", {}, "Runbook: ", createCode(runbook)));
  return { element, subjects, causes, details, summary, otherCauses };
}

function updateEntry([title, problems]) {
  if (!entriesByTitle.has(title)) entriesByTitle.set(title, createEntry(problems[0]));
  const entry = entriesByTitle.get(title);
  // Each subject's first cause precedes any subject's second, so that no subject hides another.
  const items = problems
    .flatMap(({ subject, causes }) => causes.map((cause, index) => ({ index, text: problems.length > 1 ? `${subject}: ${cause}` : cause })))
    .sort((first, second) => first.index - second.index)
    .map(({ text }) => createElement("li", {}, ...linkChains(text)));
  entry.subjects.textContent = problems.map(({ subject }) => subject).join(", ");
  entry.summary.textContent = formatCount(items.length - visibleCauseCount, "more cause");
  entry.details.hidden = items.length <= visibleCauseCount;
  replaceChangedChildren(entry.causes, items.slice(0, visibleCauseCount));
  replaceChangedChildren(entry.otherCauses, items.slice(visibleCauseCount));
  return entry.element;
}

export function renderProblems(problems) {
  const elements = [...Map.groupBy(problems, ({ title }) => title)].map(updateEntry);
  setChildren("problems", ...(elements.length > 0 ? elements : [createNote("None reported.")]));
}
