// Renders the view of one chain.

import { createChainLink, createCode, createElement, createFields, createFigure, createNote, createTable, getElement, setChildren } from "./dom.js";
import { decodeText, formatAmount, formatBytes, formatCount, formatInteger, formatKind, formatTimestamp } from "./format.js";

const hashPrefixLength = 12;

// <bdi> keeps direction overrides in a user's text from reordering the text around it.
const createUserText = (base64) => createElement("bdi", { className: "muted" }, decodeText(base64));

function createMessageItem(verb, preposition, peer, message, page) {
  const amount = message.amount === "0" ? "" : ` of ${formatAmount(message.amount, page)}`;
  return createElement("li", {}, `${verb} ${formatKind(message.kind)}${amount} ${preposition} `, createChainLink(peer), " ", createUserText(message.data));
}

function createOperationItem({ operation, decline_reason: declineReason }) {
  const result = declineReason ? `Declined (${declineReason})` : "Applied";
  return createElement("li", {}, `${result} ${formatKind(operation.kind)} `, createCode(operation.id), " ", createUserText(operation.key));
}

function createBlockContent(row, page) {
  const { checkpoint, consumed, operations, outgoing } = row.block;
  if (checkpoint) {
    return createElement("span", {}, createElement("span", { className: "badge" }, "checkpoint"),
      `${formatCount(checkpoint.unfinished_messages, "unfinished message")}, snapshot of ${formatBytes(checkpoint.snapshot_bytes)}`);
  }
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

function createBlocksFooter({ blocks, blocks_error: error }) {
  const oldest = blocks.at(-1)?.block;
  if (error) return createElement("p", { className: "warning" }, `Older blocks are not available: ${error}`);
  if (!oldest) return createNote("The chain has had no block since genesis.");
  if (oldest.previous_batch_height === "0") return createNote("There are no older blocks.");
  const href = `#chain/${oldest.chain}?height=${BigInt(oldest.height) - 1n}&batch=${oldest.previous_batch_height}`;
  return createElement("p", {}, createElement("a", { href }, "Older blocks"));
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

function renderOutbox(page) {
  const table = createTable([
    ["Recipient", "", ({ message }) => createChainLink(message.recipient)],
    ["Sequence", "number", ({ message }) => formatInteger(message.sequence)],
    ["Kind", "", ({ message }) => formatKind(message.kind)],
    ["Amount", "number", ({ message }) => formatAmount(message.amount, page)],
    ["Sent (UTC)", "", (entry) => formatTimestamp(entry.timestamp_ms)],
    ["Operation ID", "", ({ message }) => createCode(message.operation_id)],
    ["Reference", "text", ({ message }) => createUserText(message.data)],
  ], page.outbox);
  table.hidden = page.outbox.length === 0;
  const totalCount = Math.max(page.outbox.length, Number(page.chain.outbox_messages));
  setChildren("outbox", table,
    createNote(table.hidden ? "Every sent message is acknowledged." : `Showing ${page.outbox.length} of ${formatCount(totalCount, "message")}, by recipient.`));
}

export function renderChain(page) {
  const { chain } = page;
  getElement("chain-title").textContent = `Chain ${chain.id}`;
  setChildren("chain-summary",
    createFigure(page.stale ? `Balance ${formatCount(Math.round(page.age_ms / 1000), "second")} ago (stale)` : "Balance",
      formatAmount(chain.balance, page), `${formatKind(chain.kind)} in partition ${page.partition}`),
    createFigure("Block height", formatInteger(chain.height), `in batch ${formatInteger(chain.batch_height)}`),
    createFigure("Checkpoint height", formatInteger(chain.checkpoint_height), `${formatCount(chain.height - chain.checkpoint_height, "block")} since`),
    createFigure("Outbox", formatInteger(chain.outbox_messages), "unacknowledged messages"));
  setChildren("chain-keys", ...createFields({ Owner: createCode(chain.owner), "State hash": createCode(chain.state_hash) }));
  renderBlocks(page);
  renderOutbox(page);
}
