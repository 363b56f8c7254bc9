import { bytesToHex } from "@noble/hashes/utils.js";
import type { HeightSummary } from "../../src/generated/remint/v1/explorer_pb.js";
import { InvalidProofError } from "../../src/index.js";
import {
  renderBar,
  renderCard,
  renderFields,
  renderIdLink,
  renderIndexes,
  renderOutcome,
  renderPage,
  renderSource,
  renderTable,
  renderTransactionLink,
} from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, createLink, type Content } from "../dom.js";
import { formatInteger, formatName, formatTime } from "../format.js";
import { renderList } from "../list.js";
import { renderProof } from "../proof.js";
import { DECISION_HEADINGS, renderDecisionRow } from "./decisions.js";

export const HEIGHT_HEADINGS = ["Height", "Time", "Transactions", "", "Batches", "Chunks"];

export function renderHeightRow(summary: HeightSummary, _: number, heights: HeightSummary[]): Content[] {
  const maxCount = Math.max(...heights.map(({ transactionCount }) => transactionCount));
  return [
    renderIdLink("height", summary.height),
    formatTime(summary.timeMs),
    formatInteger(summary.transactionCount),
    renderBar("ordered", summary.transactionCount / maxCount),
    String(summary.batchCount),
    String(summary.chunkCount),
  ];
}

export function renderHeightsPage(context: PageContext): HTMLElement {
  const list = renderList(context, {
    title: "Sealed heights",
    source: "reported",
    headings: HEIGHT_HEADINGS,
    emptyText: "No height is sealed yet.",
    limit: 25,
    loadPage: async ({ cursor, limit, ...options }) => {
      const { heights, nextCursor } = await context.reports.listHeights({ page: { cursor, limit } }, options);
      return { rows: heights, nextCursor };
    },
    renderRow: renderHeightRow,
  });
  return renderPage("Heights", list);
}

export async function renderHeightPage(
  { client, reports, options }: PageContext,
  heightText: string,
): Promise<HTMLElement> {
  const height = BigInt(heightText);
  const report = await reports.getHeight({ height }, options);
  const seal = client.verifier.verifySeal(report.seal);
  if (seal.height !== height) throw new InvalidProofError(`the seal has height ${seal.height}, expected ${height}`);
  const header = renderFields({
    Time: formatTime(seal.timeMs),
    "Block ID": createElement("code", seal.blockId),
    "State root": createElement("code", seal.stateRoot),
    "Chunks root": createElement("code", seal.chunksRoot),
    Previous: height > 1n ? renderIdLink("height", height - 1n) : "Genesis",
    Next: renderIdLink("height", height + 1n),
  });
  const signers = renderFields({
    "Signed by executors": renderIndexes("ordered", report.executors),
    "Voided batches": renderIndexes("warning", report.voidedBatches),
  });
  const rows = report.chunks.map((chunk, index) => [
    createLink(`height/${height}/chunk/${index}`, `Chunk ${index}`),
    String(chunk.transactionCount),
    renderIndexes("muted", [...new Set(chunk.authors)]),
    renderIndexes("sealed", chunk.approvers),
    createElement(
      "code.muted",
      [chunk.startRoot, chunk.endRoot].map((root) => bytesToHex(root.subarray(0, 4))).join(" → "),
    ),
  ]);
  const headings = [
    "Chunk",
    "Transactions",
    "Batched by collectors",
    `Approved by verifiers (of ${client.genesis.nodeCounts.verifiers})`,
    "State root",
  ];
  const page = renderPage(
    `Height ${height}`,
    createElement(
      "div.columns",
      renderCard("Sealed result", renderSource("verified"), header),
      renderProof([], seal, [report.seal]),
    ),
    renderCard(
      "Chunks",
      renderSource("reported"),
      signers,
      renderTable(headings, rows, "This height has no transactions."),
    ),
  );
  if (report.decisions.length > 0) {
    page.append(
      renderCard(
        "Decisions",
        renderSource("reported"),
        renderTable(DECISION_HEADINGS, report.decisions.map(renderDecisionRow), ""),
      ),
    );
  }
  return page;
}

export async function renderChunkPage(
  { reports, options }: PageContext,
  height: string,
  chunkIndex: string,
): Promise<HTMLElement> {
  const { events } = await reports.listChunkEvents({ height: BigInt(height), chunkIndex: Number(chunkIndex) }, options);
  const rows = events.map(({ transactionId, account, operation, outcome }) => [
    renderTransactionLink(bytesToHex(transactionId)),
    renderIdLink("account", account),
    formatName(operation?.op ?? ""),
    outcome ? renderOutcome(outcome) : "",
  ]);
  const table = renderTable(
    ["Transaction", "Account", "Operation", "Outcome"],
    rows,
    "Every transaction of this chunk was skipped.",
  );
  return renderPage(
    `Chunk ${chunkIndex} of height ${height}`,
    renderCard("Executed transactions", renderSource("reported"), table),
  );
}
