// Converts values to text. 64-bit integers arrive as strings and stay exact.

const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const roundedFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

export const formatInteger = integerFormat.format;

export const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;

export function formatAmount(amount, { scale, currency }) {
  const format = new Intl.NumberFormat("en", { minimumFractionDigits: scale });
  return `${format.format(`${amount}e-${scale}`)} ${currency}`;
}

// units lists [size, name] in ascending order.
function formatInUnits(value, units) {
  const [size, name] = units.findLast(([size]) => value >= size) ?? units[0];
  return `${roundedFormat.format(Math.round(10 * value / size) / 10)} ${name}`;
}

export const formatBytes = (bytes) => formatInUnits(Number(bytes), [[1, "B"], [1e3, "kB"], [1e6, "MB"], [1e9, "GB"]]);

export const formatDuration = (milliseconds) => formatInUnits(milliseconds, [[1, "ms"], [1e3, "s"], [6e4, "min"], [36e5, "h"]]);

export const formatTimestamp = (unixMs) => new Date(Number(unixMs)).toISOString().slice(0, 19).replace("T", " ");

// Converts "MESSAGE_KIND_CREDIT" to "credit".
export const formatKind = (name) => name.replace(/^.*_KIND_/, "").replaceAll("_", " ").toLowerCase();

export const decodeText = (base64) => new TextDecoder().decode(Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)));
