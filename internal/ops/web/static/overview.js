// Renders the view of the whole network.

import { createChainLink, createCode, createElement, createFields, createFigure, createNote, createTable, getElement, setChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatInteger } from "./format.js";
import { renderGrid } from "./grid.js";
import { drawPlot } from "./plot.js";

const formatOptional = (value, formatValue) => value === null ? "–" : formatValue(value);
const formatAge = (milliseconds) => formatOptional(milliseconds || null, formatDuration);
const hasState = (validator, ...states) => validator.replicas.some(({ state }) => states.includes(state));

function createHealthFigure({ partitions, quorum, margin }) {
  for (const [field, title, required, severity] of [["has_quorum", "No quorum", quorum, "critical"], ["has_margin", "No margin", margin, "warning"]]) {
    const count = partitions.filter((partition) => !partition[field]).length;
    if (count > 0) return createFigure("Network", title, `under ${required} voters in ${formatCount(count, "partition")}`, severity);
  }
  return createFigure("Network", "Certifying", "with the durability margin", "ok");
}

function renderSummary(overview) {
  const latest = overview.samples.at(-1);
  const sumField = (field) => overview.partitions.reduce((sum, partition) => sum + partition[field], 0);
  const votingCount = overview.validators.filter((validator) => validator.voting_partitions === overview.partitions.length).length;
  const overdueMs = overview.oldest_undelivered_ms;
  setChildren("summary",
    createHealthFigure(overview),
    createFigure("Validators fully voting", `${votingCount} of ${overview.members}`, `quorum ${overview.quorum}, margin ${overview.margin}`),
    createFigure("Payments per second", formatOptional(latest.payments_per_second, formatInteger), `on ${formatCount(sumField("chains"), "chain")}`),
    createFigure("Settlement p99", formatOptional(latest.p99_ms, formatDuration), `p50 ${formatOptional(latest.p50_ms, formatDuration)}`),
    createFigure("Messages in outboxes", formatInteger(sumField("outbox_messages")),
      overdueMs ? `oldest sent ${formatDuration(overdueMs)} ago` : "none overdue", overdueMs ? "warning" : ""));
}

function createRestore({ name, replicas, restore, waiting_for: waitingFor }) {
  const fraction = restore.total_bytes ? restore.done_bytes / restore.total_bytes : 0;
  let detail = waitingFor.length > 0 ? `waiting for ${waitingFor.join(", ")}` : replicas.find(({ state }) => state === "joining").detail;
  if (restore.done_bytes < restore.total_bytes) {
    const eta = restore.eta_ms ? formatDuration(Math.ceil(restore.eta_ms / 1000) * 1000) : "unknown";
    detail = `${Math.floor(100 * fraction)}% of ${formatBytes(restore.total_bytes)} · ETA ${eta}`;
  }
  return createElement("div", { className: "spread" },
    createElement("span", {}, name),
    createElement("small", {}, detail),
    createElement("progress", { value: fraction, ariaLabel: `Restore of ${name}` }));
}

function createProblems({ name, problems }) {
  return createElement("div", { className: "spread" },
    createElement("span", {}, name),
    createElement("small", {}, problems.length > 1 ? `${problems.length - 1} more in cairn status` : ""),
    createElement("small", {}, problems[0]));
}

function renderList(id, items, emptyText) {
  setChildren(id, ...(items.length > 0 ? items : [createNote(emptyText)]));
}

function renderPartitions(partitions) {
  const getSeverity = (row) => row.has_margin ? "" : row.has_quorum ? "warning" : "critical";
  setChildren("partitions", createTable([
    ["Partition", "", (row) => row.partition],
    ["Leader", "", (row) => row.leader],
    ["Voters", "number", (row) => createElement("span", { className: getSeverity(row) }, row.voters)],
    ["Batch height", "number", (row) => formatInteger(row.batch_height)],
    ["Chains", "number", (row) => formatInteger(row.chains)],
    ["Outbox messages", "number", (row) => formatInteger(row.outbox_messages)],
    ["Oldest undelivered", "number", (row) => formatAge(row.oldest_undelivered_ms)],
    ["Oldest change without a checkpoint", "number", (row) => formatAge(row.oldest_uncovered_ms)],
  ], partitions));
}

export function renderOverview(overview) {
  const { validators, samples } = overview;
  getElement("network").textContent = `${overview.name} · epoch ${overview.epoch}`;
  renderSummary(overview);
  renderGrid(overview);
  renderList("restores", validators.filter((validator) => hasState(validator, "joining")).map(createRestore), "No validator is restoring.");
  // An ordinary restore is not repeated as a problem.
  const hasProblems = (validator) => validator.problems.length > 0 &&
    (!hasState(validator, "joining") || hasState(validator, "degraded", "stopped", "unreachable"));
  renderList("problems", validators.filter(hasProblems).map(createProblems), "None reported.");
  renderPartitions(overview.partitions);
  drawPlot(getElement("rate-plot"), samples, { primary: "payments_per_second" }, formatInteger);
  drawPlot(getElement("latency-plot"), samples, { secondary: "p99_ms", primary: "p50_ms" }, formatDuration);
}

// channel is null if no message is overdue, or an Error if the outbox of sender could not be read.
export function renderUndelivered(sender, channel) {
  if (!channel) {
    setChildren("undelivered", createNote("No message is overdue."));
    return;
  }
  const fields = channel instanceof Error ? { Error: channel.message } : {
    To: createChainLink(channel.recipient),
    Age: formatDuration(channel.oldest_age_ms),
    ID: createCode(channel.oldest_id),
    Cause: channel.explanation,
  };
  setChildren("undelivered", createElement("dl", { className: "fields" }, ...createFields({ From: createChainLink(sender), ...fields })));
}
