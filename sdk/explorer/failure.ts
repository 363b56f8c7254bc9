import { Code, ConnectError } from "@connectrpc/connect";
import { describeError, ForkError, InvalidProofError, StaleAnswerError, UnknownRecordError } from "../src/errors.js";
import { parseProgress } from "../src/network/freshness.js";
import { isRejection } from "../src/network/gateway.js";
import { waitForDelay } from "../src/network/timing.js";
import { renderBadge, renderCard, renderNote } from "./components.js";
import { createElement } from "./dom.js";

const RETRY_DELAY_MS = 2000;

const FAILURE_KINDS = {
  input: { title: "Invalid input", color: "warning", badge: "Check the spelling", isRetried: false },
  absence: { title: "Not found", color: "warning", badge: "Mistyped, skipped or not sealed yet", isRetried: true },
  rejection: { title: "Request rejected", color: "warning", badge: "No verified answer", isRetried: false },
  forgery: { title: "Verification failed", color: "error", badge: "The gateway's proof is invalid", isRetried: false },
  fork: { title: "The chain has forked", color: "error", badge: "Two seals of one height", isRetried: false },
  outage: { title: "Request failed", color: "error", badge: "No answer from the gateway", isRetried: true },
  unready: { title: "No current answer", color: "warning", badge: "The network or the gateway lags", isRetried: true },
  stall: { title: "Unavailable during the stall", color: "warning", badge: "No new seals", isRetried: true },
} as const;

export function classifyError(error: unknown): keyof typeof FAILURE_KINDS {
  if (error instanceof RangeError || error instanceof URIError) return "input";
  if (error instanceof UnknownRecordError) return "rejection";
  for (let cause = error; cause instanceof Error; cause = cause.cause) {
    if (cause instanceof ForkError) return "fork";
    if (cause instanceof InvalidProofError) return "forgery";
    if (cause instanceof ConnectError && [Code.NotFound, Code.OutOfRange].includes(cause.code)) return "absence";
    if (isRejection(cause)) return "rejection";
    if (cause instanceof StaleAnswerError) return "unready";
    // Only the gateway itself reports its progress. A proxy's status 503 has the same code.
    if (cause instanceof ConnectError && cause.code === Code.Unavailable && parseProgress(cause.metadata))
      return "unready";
  }
  return "outage";
}

export function renderError(error: unknown, isStalled = false): HTMLElement {
  const kind = classifyError(error);
  const { title, color, badge, isRetried } =
    FAILURE_KINDS[isStalled && (kind === "outage" || kind === "unready") ? "stall" : kind];
  return renderCard(
    title,
    renderBadge(color, badge),
    createElement(`p.${color}`, describeError(error)),
    isRetried ? renderNote("The explorer repeats the request automatically.") : "",
  );
}

/**
 * Returns the first result of load, and passes each error to handleError. It returns undefined once signal aborts, or
 * after an error that a retry cannot resolve.
 */
export async function loadWithRetries<T>(
  signal: AbortSignal,
  load: () => Promise<T>,
  handleError: (error: unknown) => void,
): Promise<T | undefined> {
  for (let delayMs = 0; ; delayMs = RETRY_DELAY_MS) {
    try {
      if (delayMs > 0) await waitForDelay(delayMs, signal);
      const result = await load();
      signal.throwIfAborted();
      return result;
    } catch (error) {
      if (signal.aborted) return undefined;
      handleError(error);
      if (!FAILURE_KINDS[classifyError(error)].isRetried) return undefined;
    }
  }
}
