import type { Decision } from "../../src/generated/remint/v1/explorer_pb.js";
import { renderBadge, renderIdLink, renderNote, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import type { Content } from "../dom.js";
import { renderList } from "../list.js";

export const DECISION_HEADINGS = ["Height", "Decision", "Subject", "Signers"];
export const NO_DECISIONS_TEXT = "No challenge has been decided and no node convicted.";

export function renderDecisionRow({ height, kind, index, subjectHeight, signers }: Decision): Content[] {
  const subjects: Partial<Record<string, string>> = {
    void_batch: `Batch ${index} of height ${subjectHeight}`,
    keep_height: `Height ${subjectHeight}`,
    wrong_result: `Executor ${index} of height ${height}`,
    false_challenge: `Verifier ${index} of height ${height}`,
    wrong_approval: `Verifier ${index} of height ${height}`,
    end_epoch: "An approved change",
  };
  const color = subjectHeight > 0n ? "warning" : "error";
  return [
    renderIdLink("height", height),
    renderBadge(kind === "end_epoch" ? "muted" : color, kind),
    subjects[kind] ?? String(index),
    String(signers.length),
  ];
}

export function renderDecisionsPage(context: PageContext): HTMLElement {
  const list = renderList(context, {
    title: "Decisions",
    source: "reported",
    headings: DECISION_HEADINGS,
    emptyText: NO_DECISIONS_TEXT,
    limit: 50,
    loadPage: async ({ cursor, limit, ...options }) => {
      const { decisions, nextCursor } = await context.reports.listDecisions({ page: { cursor, limit } }, options);
      return { rows: decisions, nextCursor };
    },
    renderRow: renderDecisionRow,
  });
  const note = renderNote(
    "A consensus quorum decides each challenge. void_batch and keep_height end a challenge for missing data. " +
      "wrong_result convicts an executor. false_challenge and wrong_approval convict a verifier. " +
      "A later member may have the same number. end_epoch approves a change of the members, rules or parameters.",
  );
  return renderPage("Challenges and convictions", note, list);
}
