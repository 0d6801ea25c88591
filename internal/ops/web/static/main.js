// Selects the view from the URL fragment and loads its documents.

import { renderChain } from "./chain.js";
import { createElement, getElement, setTitle } from "./dom.js";
import { renderOverview, renderSource, renderUndelivered } from "./overview.js";

const overviewIntervalMs = 1000;
// An explanation reads the sender's whole outbox, so it is requested less often.
const deliveryIntervalMs = 5000;
const requestTimeoutMs = 15_000;

let navigation = new AbortController();
// The latest overview, and when it was received.
let shown = null;

function renderAge() {
  if (!shown) return;
  renderSource(shown.overview, performance.now() - shown.time);
  // A hidden tab loads nothing, so its title must not claim a state.
  if (document.hidden && !getElement("overview").hidden) setTitle(shown.overview.name);
}

async function fetchDocument(path, signal) {
  const response = await fetch(`data/${path}`, { signal: AbortSignal.any([signal, AbortSignal.timeout(requestTimeoutMs)]) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
}

// Returns the rendered document, or null after a failure.
async function loadView(id, path, renderView, signal) {
  try {
    const result = await fetchDocument(path, signal);
    getElement(id).hidden = false;
    renderView(result);
    showError("");
    return result;
  } catch (error) {
    if (signal.aborted) return null;
    showError(`Cannot load the ${id}: ${error.message}`);
    setTitle(`Cannot load the ${id}`);
    return null;
  }
}

async function loadChain(chainID, query, signal) {
  const page = await loadView("chain", `chains/${chainID}${query}`, renderChain, signal);
  if (!page && !signal.aborted && getElement("error").textContent.includes("is stale")) {
    getElement("error").append(" ", createElement("a", { href: `#chain/${chainID}?allow_stale` }, "Show the last known state"));
  }
}

async function loadUndelivered(sender, signal) {
  const channel = await fetchDocument(`chains/${sender}/delivery`, signal).catch((error) => error);
  if (!signal.aborted) renderUndelivered(sender, channel);
}

async function pollOverview(signal) {
  let nextDeliveryTime = 0;
  while (!signal.aborted) {
    const overview = document.hidden ? null : await loadView("overview", "overview", renderOverview, signal);
    if (overview) shown = { overview, time: performance.now() };
    renderAge();
    if (overview?.oldest_undelivered_ms === 0) {
      if (nextDeliveryTime !== Infinity) nextDeliveryTime = 0;
    } else if (overview && performance.now() >= nextDeliveryTime) {
      nextDeliveryTime = Infinity;
      loadUndelivered(overview.oldest_sender, signal).then(() => { nextDeliveryTime = performance.now() + deliveryIntervalMs; });
    }
    await new Promise((resolve) => setTimeout(resolve, overviewIntervalMs));
  }
}

function showRoute() {
  navigation.abort();
  navigation = new AbortController();
  getElement("overview").hidden = getElement("chain").hidden = true;
  const [, chainID, query = ""] = location.hash.match(/^#chain\/([^/?]+)(\?.*)?$/) ?? [];
  if (chainID) {
    loadChain(chainID, query, navigation.signal);
  } else {
    pollOverview(navigation.signal);
  }
}

getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const fragment = `#chain/${encodeURIComponent(event.target.elements.chain.value.trim())}`;
  if (location.hash === fragment) showRoute();
  location.hash = fragment;
});
getElement("refresh").addEventListener("click", showRoute);
window.addEventListener("hashchange", showRoute);
// The age keeps counting while a request hangs.
setInterval(renderAge, overviewIntervalMs);
showRoute();
