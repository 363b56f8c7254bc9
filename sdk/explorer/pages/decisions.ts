import type { Decision } from "../../src/generated/remint/v1/explorer_pb.js";
import { renderBadge, renderIdLink, renderNote, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, type Content } from "../dom.js";
import { renderList } from "../list.js";

export const DECISION_HEADINGS = ["Decided at height", "Decision", "Subject", "Signers"];
export const NO_DECISIONS_TEXT = "No challenge has been decided and no node convicted.";

export const CONVICTION_NOTE =
  "A conviction follows its fault, whose height the chain does not record. It names a member of its own epoch.";

const ROUTINE_KINDS = ["end_epoch", "settle_draws", "renew_draws"];

export function renderDecisionRow({ height, kind, index, subjectHeight, signers }: Decision): Content[] {
  const subjectLink = renderIdLink("height", subjectHeight);
  const subjects: Partial<Record<string, Content>> = {
    void_batch: createElement("span", `Batch ${index} of height `, subjectLink),
    keep_height: createElement("span", "Height ", subjectLink),
    wrong_result: `Executor ${index}`,
    false_challenge: `Verifier ${index}`,
    wrong_approval: `Verifier ${index}`,
    end_epoch: "An approved change",
    settle_draws: createElement("span", `Draws of ${index} heights, for the voids at height `, subjectLink),
    renew_draws: `Draw budget ${index}`,
  };
  const color = subjectHeight > 0n ? "warning" : "error";
  return [
    renderIdLink("height", height),
    renderBadge(ROUTINE_KINDS.includes(kind) ? "muted" : color, kind),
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
      `${CONVICTION_NOTE} end_epoch approves a change of the members, rules or parameters. ` +
      "settle_draws lowers what voids have cost the draw budget, and renew_draws renews that budget.",
  );
  return renderPage("Challenges and convictions", note, list);
}
