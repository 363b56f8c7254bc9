const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

export function formatInteger(value: bigint | number): string {
  return INTEGER_FORMAT.format(value);
}

export function formatDuration(durationMs: number): string {
  return durationMs < 1000 ? `${formatInteger(durationMs)} ms` : `${(durationMs / 1000).toFixed(2)} s`;
}

/** Formats Unix milliseconds in UTC. A drop's start time can exceed the range of Date. */
export function formatTime(timeMs: bigint): string {
  const date = new Date(Number(timeMs));
  return Number.isNaN(date.getTime())
    ? `${timeMs} ms after 1970`
    : date.toISOString().replace("T", " ").replace("Z", " UTC");
}

/** Converts an identifier such as buy_drop or maxPrice to words. */
export function formatName(identifier: string): string {
  const words = identifier.replace(/_|(?=[A-Z])/g, " ").toLowerCase();
  return words.charAt(0).toUpperCase() + words.slice(1);
}
