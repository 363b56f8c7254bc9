import type { Seal } from "../src/index.js";
import { renderBadge, renderCard, renderSource, renderTable } from "./components.js";
import type { PageContext } from "./context.js";
import { createElement } from "./dom.js";
import { formatInteger, formatName, formatTime } from "./format.js";

/** The time without a new seal after which the page reports a stall. */
const STALL_TIMEOUT_MS = 5000;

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
  return async () => {
    const requestTimeMs = performance.now();
    const seal = client.verifier.verifySeal((await ledger.getStatus({}, options)).seal);
    if (seal.height > highestHeight) [highestHeight, advanceTimeMs] = [seal.height, performance.now()];
    return { seal, isStalled: requestTimeMs - advanceTimeMs > STALL_TIMEOUT_MS };
  };
}

export function renderSealStall({ height, timeMs }: Seal): HTMLElement {
  return renderCard(
    "No new seals",
    renderBadge("error", "Stalled"),
    createElement(
      "p",
      `This gateway's latest seal is still that of height ${formatInteger(height)}, from ${formatTime(timeMs)}.`,
    ),
  );
}

export async function fetchStageStalls({ options }: PageContext): Promise<StageStall[]> {
  const response = await fetch("../diagnosis", { signal: AbortSignal.timeout(options.timeoutMs) });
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
