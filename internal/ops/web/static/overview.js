// Renders the view of the whole network.

import { createChainLink, createCode, createElement, createFields, createFigure, createNote, createTable, getElement, setChildren, setTitle } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatInteger } from "./format.js";
import { renderGrid } from "./grid.js";
import { drawPlot } from "./plot.js";
import { renderProblems } from "./problems.js";

const formatOptional = (value, formatValue) => value === null ? "–" : formatValue(value);
const formatAge = (milliseconds) => formatOptional(milliseconds || null, formatDuration);
const hasState = (validator, ...states) => validator.replicas.some(({ state }) => states.includes(state));

// Returns the title, the note and the severity of the headline.
function describeHealth({ problems, answered_count: answeredCount }) {
  if (answeredCount === 0) return ["Unknown", "no node answers", "critical"];
  const open = problems.filter(({ severity }) => severity !== "info");
  if (open.length === 0) return ["Certifying", "with the durability margin", "ok"];
  const [{ title, subject, severity }] = open;
  const hasQuorum = subject || severity !== "critical";
  return [title, [subject, open.length > 1 && formatCount(open.length - 1, "more problem"), hasQuorum && "the quorum holds"].filter(Boolean).join(" · "), severity];
}

function formatLatency(sample, field) {
  const prefix = sample[field] !== null && sample[field] >= sample.max_latency_ms ? "over " : "";
  return prefix + formatOptional(sample[field], formatDuration);
}

function renderSummary(overview) {
  const latest = overview.samples.at(-1);
  const isKnown = overview.partitions.every(({ known }) => known);
  const sumField = (field) => overview.partitions.reduce((sum, partition) => sum + partition[field], 0);
  const votingCount = overview.validators.filter((validator) => validator.voting_partitions === overview.partitions.length).length;
  const overdueMs = overview.oldest_undelivered_ms;
  const overdueNote = overdueMs ? `oldest sent ${formatDuration(overdueMs)} ago` : isKnown ? "none overdue" : "unknown";
  const health = describeHealth(overview);
  setTitle(health[0], overview.name);
  setChildren("summary",
    createFigure("Network", ...health),
    createFigure("Validators fully voting", overview.answered_count ? `${votingCount} of ${overview.members}` : "–", `quorum ${overview.quorum}, margin ${overview.margin}`),
    createFigure("Payments per second", formatOptional(latest.payments_per_second, formatInteger), isKnown ? `on ${formatCount(sumField("chains"), "chain")}` : "chain count unknown"),
    createFigure("Settlement p99", formatLatency(latest, "p99_ms"), `p50 ${formatLatency(latest, "p50_ms")}`),
    createFigure("Messages in outboxes", isKnown ? formatInteger(sumField("outbox_messages")) : "–", overdueNote, overdueMs ? "critical" : ""));
}

// elapsedMs is the time since overview was received.
export function renderSource(overview, elapsedMs) {
  const ageSeconds = Math.round((overview.age_ms + elapsedMs) / 1000);
  getElement("source").textContent = `reported by ${formatInteger(overview.answered_count)} of ${formatCount(overview.node_count, "node")} ${ageSeconds} s ago, via ${location.host}`;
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

function renderList(id, items, emptyText) {
  setChildren(id, ...(items.length > 0 ? items : [createNote(emptyText)]));
}

function renderPartitions(partitions) {
  const getSeverity = (row) => row.has_margin ? "" : row.has_quorum ? "warning" : "critical";
  const ifKnown = (getContent) => (row) => row.known ? getContent(row) : "unknown";
  setChildren("partitions", createTable([
    ["Partition", "", (row) => row.partition],
    ["Leader", "", (row) => row.leader],
    ["Voters", "number", (row) => createElement("span", { className: getSeverity(row) }, row.voters)],
    ["Batch height", "number", ifKnown((row) => formatInteger(row.batch_height))],
    ["Chains", "number", ifKnown((row) => formatInteger(row.chains))],
    ["Outbox messages", "number", ifKnown((row) => formatInteger(row.outbox_messages))],
    ["Oldest undelivered", "number", ifKnown((row) => formatAge(row.oldest_undelivered_ms))],
    ["Oldest change without a checkpoint", "number", ifKnown((row) => formatAge(row.oldest_uncovered_ms))],
  ], partitions));
}

export function renderOverview(overview) {
  const { validators, samples } = overview;
  getElement("network").textContent = `${overview.name} · epoch ${overview.epoch}`;
  renderSummary(overview);
  renderGrid(overview);
  renderList("restores", validators.filter((validator) => hasState(validator, "joining")).map(createRestore),
    overview.answered_count ? "No validator is restoring." : "Unknown.");
  renderProblems(overview.problems);
  if (overview.oldest_undelivered_ms === 0) {
    setChildren("undelivered", createNote(overview.partitions.every(({ known }) => known) ? "No message is overdue." : "Unknown."));
  }
  renderPartitions(overview.partitions);
  drawPlot(getElement("rate-plot"), samples, { primary: "payments_per_second" }, formatInteger);
  drawPlot(getElement("latency-plot"), samples, { secondary: "p99_ms", primary: "p50_ms" }, formatDuration);
}

function describeChannel(channel) {
  if (channel instanceof Error) return { Error: channel.message };
  if (!channel) return { State: "acknowledged meanwhile" };
  return {
    To: createChainLink(channel.recipient),
    State: channel.undelivered_id || channel.inbox_messages ? "not delivered" : "credited; only its ack is missing",
    Age: formatDuration(channel.undelivered_age_ms ?? channel.oldest_age_ms),
    ID: createCode(channel.undelivered_id ?? channel.oldest_id),
    Cause: channel.explanation,
  };
}

// channel is null if the outbox of sender is empty, or an Error if it could not be read.
export function renderUndelivered(sender, channel) {
  setChildren("undelivered", createElement("dl", { className: "fields" }, ...createFields({ From: createChainLink(sender), ...describeChannel(channel) })));
}
