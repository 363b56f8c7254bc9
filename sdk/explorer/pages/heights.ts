import { bytesToHex } from "@noble/hashes/utils.js";
import type { HeightSummary } from "../../src/generated/remint/v1/explorer_pb.js";
import { InvalidProofError } from "../../src/index.js";
import { convertUint64 } from "../../src/protocol/wire.js";
import {
  renderBar,
  renderCard,
  renderFields,
  renderIdLink,
  renderIndexes,
  renderNote,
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
import { CONVICTION_NOTE, DECISION_HEADINGS, renderDecisionRow } from "./decisions.js";

const OPERATIONS_NOTE = "Counts include skipped transactions, and each operation of an atomic one.";

export const HEIGHT_HEADINGS = ["Height", "Time", "Operations", "", "Batches", "Chunks"];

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
  return renderPage("Heights", renderNote(OPERATIONS_NOTE), list);
}

function parseHeight(text: string): bigint {
  const height = convertUint64("height", BigInt(text));
  if (height === 0n) throw new RangeError("height 0 is the genesis, which has no block: the first height is 1");
  return height;
}

export async function renderHeightPage(
  { client, reports, options }: PageContext,
  heightText: string,
): Promise<HTMLElement> {
  const height = parseHeight(heightText);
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
  const headings = ["Chunk", "Operations", "Batched by collectors", "Approved by verifiers", "State root"];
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
      renderNote(OPERATIONS_NOTE),
    ),
  );
  if (report.decisions.length > 0) {
    page.append(
      renderCard(
        "Decisions",
        renderSource("reported"),
        renderTable(DECISION_HEADINGS, report.decisions.map(renderDecisionRow), ""),
        renderNote(CONVICTION_NOTE),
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
  if (Number(chunkIndex) >= 2 ** 32)
    throw new RangeError(`chunk ${chunkIndex} is out of range, expected less than 2^32`);
  const { events } = await reports.listChunkEvents(
    { height: parseHeight(height), chunkIndex: Number(chunkIndex) },
    options,
  );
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
    renderCard(
      "Executed transactions",
      renderSource("reported"),
      table,
      renderNote("Skipped transactions are not shown. `remint export` has them."),
    ),
  );
}
