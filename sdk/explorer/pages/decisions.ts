import type { Decision } from "../../src/generated/remint/v1/explorer_pb.js";
import {
  renderBadge,
  renderCard,
  renderIdLink,
  renderNote,
  renderPage,
  renderPagedTable,
  renderSource,
} from "../components.js";
import type { PageContext } from "../context.js";
import type { Content } from "../dom.js";

export const DECISION_HEADINGS = ["Height", "Decision", "Subject", "Signers"];
export const NO_DECISIONS_TEXT = "No challenge has been decided and no node convicted.";

export function renderDecisionRow({ height, kind, index, subjectHeight, signers }: Decision): Content[] {
  const subjects: Partial<Record<string, string>> = {
    void_batch: `Batch ${index} of height ${subjectHeight}`,
    keep_height: `Height ${subjectHeight}`,
    wrong_result: `Executor ${index}`,
    false_challenge: `Verifier ${index}`,
    wrong_approval: `Verifier ${index}`,
  };
  return [
    renderIdLink("height", height),
    renderBadge(subjectHeight > 0n ? "warning" : "error", kind),
    subjects[kind] ?? String(index),
    String(signers.length),
  ];
}

export function renderDecisionsPage({ reports, options }: PageContext): HTMLElement {
  const table = renderPagedTable(DECISION_HEADINGS, NO_DECISIONS_TEXT, async (cursor) => {
    const { decisions, nextCursor } = await reports.listDecisions({ page: { cursor } }, options);
    return { rows: decisions.map(renderDecisionRow), nextCursor };
  });
  const note = renderNote(
    "A consensus quorum decides each challenge. void_batch and keep_height end a challenge for missing data. " +
      "wrong_result convicts an executor. false_challenge and wrong_approval convict a verifier.",
  );
  return renderPage("Challenges and convictions", renderCard("Decisions", renderSource("reported"), note, table));
}
