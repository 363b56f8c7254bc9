import type { Seal } from "../src/index.js";
import { renderBadge, renderCard, renderSource, renderTable } from "./components.js";
import { SHORT_TIMEOUT_MS, TIMEOUT_MS, type PageContext } from "./context.js";
import { createElement, isLoading, type Content } from "./dom.js";
import { classifyError } from "./failure.js";
import { formatInteger, formatName, formatTime } from "./format.js";
import { startPolling } from "./poller.js";

/** The time without a new seal after which the page reports a stall. An idle network may seal only every 10 s. */
const STALL_TIMEOUT_MS = 15_000;
/** It suffices for a gateway that cannot prove its seal to be the latest. */
const SHORT_STALL_TIMEOUT_MS = 900;

export interface SealProgress {
  seal: Seal;
  isStalled: boolean;
}

/** An element of the gateway's /diagnosis. All of its text is untrusted. */
interface StageStall {
  stage: string;
  message: string;
  missing: { node: string; address: string; operator?: string; contact?: string }[] | null;
}

/** Returns a function that verifies the gateway's latest seal. Unlike Client.getStatus, it accepts a seal of any age. */
export function createSealLoader({ client, ledger, options }: PageContext): () => Promise<SealProgress> {
  let [highestHeight, advanceTimeMs] = [-1n, 0];
  // The call fails if the seal is old by a proven time, or if ordering proves no time. The local clock decides nothing.
  const isStale = () =>
    client.getStatus({ ...options, timeoutMs: SHORT_TIMEOUT_MS }).then(
      () => false,
      (error: unknown) => classifyError(error) === "unready",
    );
  return async () => {
    const requestTimeMs = performance.now();
    const status = await ledger.getStatus({}, options);
    const seal = client.verifier.verifySeal(status.seal);
    if (seal.height > highestHeight) [highestHeight, advanceTimeMs] = [seal.height, performance.now()];
    const idleMs = requestTimeMs - advanceTimeMs;
    const isStalled =
      idleMs > STALL_TIMEOUT_MS || (idleMs > SHORT_STALL_TIMEOUT_MS && (!status.ready || (await isStale())));
    return { seal, isStalled };
  };
}

/**
 * Looks for a stall while a page is loading, and then for its end. It passes onChange the last seal when a stall
 * begins, and undefined when it ends.
 */
export function watchForStall(context: PageContext, onChange: (lastSeal: Seal | undefined) => void): void {
  let isStalled = false;
  const scope = { signal: context.options.signal, isActive: () => isStalled || isLoading() };
  const progress = startPolling(scope, createSealLoader(context), () => {
    const latest = progress.error ? undefined : progress.value;
    if ((latest?.isStalled ?? false) === isStalled) return;
    isStalled = !isStalled;
    onChange(isStalled ? latest?.seal : undefined);
  });
}

export function renderSealStall({ height, timeMs }: Seal, ...details: Content[]): HTMLElement {
  return renderCard(
    "No new seals",
    renderBadge("error", "Stalled"),
    createElement(
      "p",
      `This gateway's latest seal is still that of height ${formatInteger(height)}, from ${formatTime(timeMs)}.`,
    ),
    ...details,
  );
}

export async function fetchStageStalls(): Promise<StageStall[]> {
  const response = await fetch("../diagnosis", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (response.status === 404) return []; // A proxy may not forward this path.
  if (!response.ok) throw new Error(`/diagnosis returned HTTP status ${response.status}`);
  return ((await response.json()) as { stalls: StageStall[] }).stalls;
}

export function renderStageStall({ stage, message, missing }: StageStall): HTMLElement {
  const rows = (missing ?? []).map(({ node, address, operator = "", contact = "" }) => [
    node,
    address,
    createElement("pre", operator),
    createElement("pre", contact),
  ]);
  return renderCard(
    `${formatName(stage)} is stalled`,
    renderSource("reported"),
    createElement("p.error", message),
    renderTable(["Missing node", "Address", "Operator", "Contact"], rows, "No node is known to be missing."),
  );
}
