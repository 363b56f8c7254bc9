const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const MAX_NAME_GRAPHEMES = 60;
const HOUR_MS = 3_600_000;

export function formatInteger(value: bigint | number): string {
  return INTEGER_FORMAT.format(value);
}

export function formatDuration(durationMs: number): string {
  if (durationMs >= HOUR_MS) return `${(durationMs / HOUR_MS).toFixed(1)} h`;
  return durationMs < 1000 ? `${formatInteger(durationMs)} ms` : `${(durationMs / 1000).toFixed(2)} s`;
}

/** Formats a duration that the ledger stores, without rounding. */
export function formatExactDuration(durationMs: bigint): string {
  const parts = Object.entries({
    d: durationMs / 86_400_000n,
    h: (durationMs / 3_600_000n) % 24n,
    min: (durationMs / 60_000n) % 60n,
    s: (durationMs / 1000n) % 60n,
    ms: durationMs % 1000n,
  }).filter(([, count]) => count > 0n);
  return parts.map(([unit, count]) => `${formatInteger(count)} ${unit}`).join(" ") || "0 ms";
}

/** Formats Unix milliseconds in UTC. A drop's start time can exceed the range of Date. */
export function formatTime(timeMs: bigint): string {
  const date = new Date(Number(timeMs));
  return Number.isNaN(date.getTime())
    ? `${timeMs} ms after 1970`
    : date.toISOString().replace("T", " ").replace("Z", " UTC");
}

export function formatLock(lock: "auction" | "frozen"): string {
  return lock === "auction" ? "In an auction" : "Frozen";
}

/** Converts an identifier such as buy_drop or maxPrice to words. */
export function formatName(identifier: string): string {
  const words = identifier.replace(/_|(?=[A-Z])/g, " ").toLowerCase();
  return words.charAt(0).toUpperCase() + words.slice(1);
}

/** Returns the field "name" if metadata is a JSON object with such a string, and otherwise metadata. */
function extractName(metadata: string): string {
  try {
    const { name } = JSON.parse(metadata) as { name?: unknown };
    return typeof name === "string" ? name : metadata;
  } catch {
    return metadata;
  }
}

/** Returns the name in the metadata of a drop, on one line and truncated at a grapheme boundary. */
export function formatDropName(metadata: string): string {
  const name = extractName(metadata)
    .replace(/[\s\p{Cc}]+/gu, " ")
    .trim();
  const firstOmitted = [...new Intl.Segmenter().segment(name)][MAX_NAME_GRAPHEMES];
  return firstOmitted ? `${name.slice(0, firstOmitted.index)}…` : name;
}
