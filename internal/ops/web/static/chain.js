// Renders the view of one chain.

import { createChainLink, createCode, createElement, createFields, createFigure, createNote, createTable, getElement, setChildren, setTitle } from "./dom.js";
import { decodeText, formatAmount, formatBytes, formatCount, formatInteger, formatKind, formatTimestamp } from "./format.js";

const hashPrefixLength = 12;

// <bdi> keeps direction overrides in a user's text from reordering the text around it.
const createUserText = (base64) => createElement("bdi", { className: "muted" }, decodeText(base64));

function createMessageItem(verb, preposition, peer, message, page) {
  const amount = message.amount === "0" ? "" : ` of ${formatAmount(message.amount, page)}`;
  return createElement("li", {}, `${verb} ${formatKind(message.kind)}${amount} ${preposition} `, createChainLink(peer), " ", createUserText(message.data));
}

function createOperationItem({ operation, decline_reason: declineReason, first_id: firstID }) {
  const result = declineReason ? `Declined (${declineReason})` : "Applied";
  const related = [["of hold ", operation.hold], ["with the idempotency key of ", firstID]].flatMap(([label, id]) => (id ? [label, createCode(id)] : []));
  return createElement("li", {}, `${result} ${formatKind(operation.kind)} `, createCode(operation.id), " ", ...related, createUserText(operation.key));
}

// From protocol version 4 on, a checkpoint can have inputs, and states no snapshot size.
function createBlockContent(row, page) {
  const { checkpoint } = row.block;
  if (!checkpoint) return createInputList(row, page);
  const size = checkpoint.snapshot_bytes === "0" ? "" : `, snapshot of ${formatBytes(checkpoint.snapshot_bytes)}`;
  const note = createElement("span", {}, createElement("span", { className: "badge" }, "checkpoint"),
    formatCount(checkpoint.unfinished_messages, "unfinished message") + size);
  return row.consumed_count + row.operation_count > 0 ? createElement("div", {}, createInputList(row, page), note) : note;
}

function createInputList(row, page) {
  const { consumed, operations, outgoing } = row.block;
  const items = [
    ...consumed.map((message) => createMessageItem("Received", "from", message.sender, message, page)),
    ...operations.map(createOperationItem),
    ...outgoing.map((message) => createMessageItem("Sent", "to", message.recipient, message, page)),
  ];
  const omittedCount = row.consumed_count + row.operation_count + row.outgoing_count - items.length;
  if (omittedCount > 0) items.push(createElement("li", { className: "muted" }, `and ${formatInteger(omittedCount)} more`));
  const summary = [
    row.consumed_count && `${formatCount(row.consumed_count, "message")} received`,
    row.operation_count && formatCount(row.operation_count, "operation"),
    row.outgoing_count && `${formatCount(row.outgoing_count, "message")} sent`,
  ].filter(Boolean).join(", ");
  return createElement("details", {}, createElement("summary", {}, summary), createElement("ul", {}, ...items));
}

// Returns a link to the current view with some query parameters replaced.
function createPageLink(text, parameters) {
  const [path, query] = location.hash.split("?");
  const href = `${path}?${new URLSearchParams({ ...Object.fromEntries(new URLSearchParams(query)), ...parameters })}`;
  return createElement("p", {}, createElement("a", { href }, text));
}

function createBlocksFooter({ blocks, blocks_error: error }) {
  const oldest = blocks.at(-1)?.block;
  if (error) return createElement("p", { className: "warning" }, `Older blocks are not available: ${error}`);
  if (!oldest) return createNote("The chain has had no block since genesis.");
  if (oldest.previous_batch_height === "0") return createNote("There are no older blocks.");
  return createPageLink("Older blocks", { height: BigInt(oldest.height) - 1n, batch: oldest.previous_batch_height });
}

function renderBlocks(page) {
  const table = createTable([
    ["Height", "number", (row) => formatInteger(row.block.height)],
    ["Batch", "number", (row) => formatInteger(row.batch_height)],
    ["Time (UTC)", "", (row) => formatTimestamp(row.timestamp_ms)],
    ["Hash", "", (row) => createElement("code", { title: row.block.hash }, row.block.hash.slice(0, hashPrefixLength))],
    ["Content", "text", (row) => createBlockContent(row, page)],
  ], page.blocks);
  table.hidden = page.blocks.length === 0;
  setChildren("blocks", table, createBlocksFooter(page));
}

function createDeliveryState({ delivered }) {
  if (delivered === null) return "unknown";
  return delivered ? "delivered; ack pending" : createElement("span", { className: "warning" }, "not delivered");
}

function renderOutbox(page) {
  const table = createTable([
    ["Recipient", "", ({ message }) => createChainLink(message.recipient)],
    ["State", "", createDeliveryState],
    ["Sequence", "number", ({ message }) => formatInteger(message.sequence)],
    ["Kind", "", ({ message }) => formatKind(message.kind)],
    ["Amount", "number", ({ message }) => formatAmount(message.amount, page)],
    ["Sent (UTC)", "", (entry) => formatTimestamp(entry.timestamp_ms)],
    ["Operation ID", "", ({ message }) => createCode(message.operation_id)],
    ["Reference", "text", ({ message }) => createUserText(message.data)],
  ], page.outbox.map(({ entry, delivered }) => ({ ...entry, delivered })));
  table.hidden = page.outbox.length === 0;
  const totalCount = Math.max(page.outbox.length, Number(page.chain.outbox_messages));
  const footer = [createNote(totalCount === 0 ? "Every sent message is acknowledged." : `Showing ${page.outbox.length} of ${formatCount(totalCount, "message")}, by recipient.`)];
  if (page.has_more_outbox) {
    const { recipient, sequence } = page.outbox.at(-1).entry.message;
    footer.push(createPageLink("More messages", { recipient, sequence }));
  }
  setChildren("outbox", table, ...footer);
}

function renderHolds(page) {
  const { holds } = page.chain;
  getElement("holds-section").hidden = holds.length === 0;
  const table = createTable([
    ["Hold ID", "", ({ hold }) => createCode(hold.id)],
    ["Recipient", "", ({ leg }) => createChainLink(leg.recipient)],
    ["Amount", "number", ({ leg }) => formatAmount(leg.amount, page)],
    ["Deadline (UTC)", "", ({ hold }) => formatTimestamp(hold.deadline_ms)],
    ["Reference", "text", ({ leg }) => createUserText(leg.reference)],
  ], holds.flatMap((hold) => hold.legs.map((leg) => ({ hold, leg }))));
  const available = formatAmount(String(BigInt(page.chain.balance) - BigInt(page.chain.held)), page);
  setChildren("holds", table,
    createNote(`Showing ${holds.length} of ${formatCount(page.hold_count, "hold")}. ${formatAmount(page.chain.held, page)} is held, and ${available} is available.`));
}

const statusNotes = {
  CHAIN_STATUS_FROZEN: "Frozen: the owner's operations are declined, and credits still arrive.",
  CHAIN_STATUS_CLOSED: "Closed: the owner's operations are declined, and credits are refunded.",
};

// Returns the fields of the controls that apply to chain.
function describeControls(chain) {
  const fields = {};
  if (chain.status in statusNotes) fields.Status = createElement("span", { className: "warning" }, statusNotes[chain.status]);
  if (chain.recovered_owner) {
    fields.Recovery = createElement("span", {}, createCode(chain.recovered_owner), ` becomes the owner at ${formatTimestamp(chain.recovery_time_ms)} UTC`);
  }
  return fields;
}

function renderFailures(failures) {
  getElement("chain-failures").hidden = failures.length === 0;
  setChildren("chain-failures",
    createElement("h3", {}, `This chain is unavailable on ${formatCount(failures.length, "node")}`),
    createElement("ul", {}, ...failures.map((failure) => createElement("li", {}, failure))),
    createElement("p", {}, "Another node gave the values below. The ", createElement("a", { href: "#" }, "overview"), " has the next step."));
}

export function renderChain(page) {
  const { chain } = page;
  getElement("chain-title").textContent = `Chain ${chain.id}`;
  getElement("network").textContent = page.network_name;
  setTitle(`Chain ${chain.id}`, page.network_name);
  renderFailures(page.failures ?? []);
  setChildren("chain-summary",
    createFigure(page.stale ? `Balance ${formatCount(Math.round(page.age_ms / 1000), "second")} ago (stale)` : "Balance",
      formatAmount(chain.balance, page), `${formatKind(chain.kind)} in partition ${page.partition}`),
    createFigure("Block height", formatInteger(chain.height), `in batch ${formatInteger(chain.batch_height)}`),
    createFigure("Checkpoint height", formatInteger(chain.checkpoint_height), `${formatCount(chain.height - chain.checkpoint_height, "block")} since`),
    createFigure("Outbox", formatInteger(chain.outbox_messages), "unacknowledged messages"));
  setChildren("chain-keys", ...createFields({
    ...describeControls(chain),
    Owner: createCode(chain.owner),
    "State hash": createCode(chain.state_hash),
    Source: `${page.source}, batch ${formatInteger(page.batch_height)}, read at ${formatTimestamp(Date.now())} UTC`,
  }));
  renderHolds(page);
  renderBlocks(page);
  renderOutbox(page);
}
