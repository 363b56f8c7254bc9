import { describeError, InvalidProofError } from "../src/errors.js";
import { createElement, createLink, type Content } from "./dom.js";

type Color = "sealed" | "ordered" | "warning" | "error" | "muted";

export function renderBadge(color: Color, text: string): HTMLElement {
  return createElement(`span.badge.${color}`, text);
}

/** Returns the badge that says how far the content of a card can be trusted. */
export function renderSource(source: "verified" | "rows" | "reported"): HTMLElement {
  if (source === "reported") return renderBadge("muted", "Reported by the gateway");
  return renderBadge("sealed", source === "rows" ? "✓ Each row verified" : "✓ Verified in this browser");
}

export function renderCard(title: string, badge: Content, ...children: Content[]): HTMLElement {
  return createElement(
    "section.card.stack",
    createElement("div.card-heading", createElement("h2", title), badge),
    ...children,
  );
}

export function renderPage(title: string, ...children: Content[]): HTMLElement {
  return createElement("div.stack", createElement("h1", title), ...children);
}

export function renderNote(text: string): HTMLElement {
  return createElement("p.muted", text);
}

export function renderError(error: unknown): HTMLElement {
  const isForged =
    error instanceof InvalidProofError || (error instanceof Error && error.cause instanceof InvalidProofError);
  const badge = renderBadge("error", isForged ? "The gateway's proof is invalid" : "No verified answer");
  return renderCard(
    isForged ? "Verification failed" : "Request failed",
    badge,
    createElement("p.error", describeError(error)),
  );
}

export function renderFields(fields: Record<string, Content>): HTMLElement {
  return createElement(
    "dl",
    ...Object.entries(fields).flatMap(([name, value]) => [createElement("dt", name), createElement("dd", value)]),
  );
}

export function renderTable(headings: string[], rows: Content[][], emptyText: string): HTMLElement {
  if (rows.length === 0) return renderNote(emptyText);
  const renderRow = (tag: string, cells: Content[]) =>
    createElement("tr", ...cells.map((cell) => createElement(tag, cell)));
  const body = createElement("tbody", ...rows.map((cells) => renderRow("td", cells)));
  return createElement("div.table", createElement("table", createElement("thead", renderRow("th", headings)), body));
}

/** Returns a container that loads the first page at once, and appends each further page on a click. */
export function renderPagedTable(
  headings: string[],
  emptyText: string,
  loadPage: (cursor: string) => Promise<{ rows: Content[][]; nextCursor: string | undefined; unknownCount?: number }>,
): HTMLElement {
  const container = createElement("div.stack", renderNote("Loading…"));
  const rows: Content[][] = [];
  let omittedCount = 0;
  const appendPage = async (cursor: string) => {
    try {
      const { rows: newRows, nextCursor, unknownCount = 0 } = await loadPage(cursor);
      rows.push(...newRows);
      container.replaceChildren(renderTable(headings, rows, nextCursor ? "No rows on this page." : emptyText));
      omittedCount += unknownCount;
      if (omittedCount > 0) container.append(renderNote(`Rows of an unknown kind: ${omittedCount}.`));
      if (!nextCursor) return;
      const button = createElement("button", "Show more");
      button.addEventListener("click", () => void appendPage(nextCursor), { once: true });
      container.append(button);
    } catch (error) {
      container.replaceChildren(renderError(error));
    }
  };
  void appendPage("");
  return container;
}

/** Returns a bar with one layer for each of fractions. The last layer is opaque. */
export function renderBar(color: Color, ...fractions: number[]): HTMLElement {
  const layers = fractions.map((fraction) => {
    const layer = createElement("span");
    layer.style.width = `${100 * Math.min(fraction || 0, 1)}%`;
    return layer;
  });
  return createElement(`div.bar.${color}`, ...layers);
}

export function renderIndexes(color: Color, indexes: number[]): Content {
  return indexes.length === 0
    ? "None"
    : createElement("div.chips", ...indexes.map((index) => renderBadge(color, String(index))));
}

export function renderIdLink(kind: "account" | "drop" | "height", id: bigint): HTMLElement {
  return createLink(`${kind}/${id}`, String(id));
}

export function renderTransactionLink(transactionId: string): HTMLElement {
  return createLink(`transaction/${transactionId}`, createElement("code", `${transactionId.slice(0, 12)}…`));
}

export function renderOutcome({ status, code }: { status: string; code: string }): HTMLElement {
  return renderBadge(status === "ok" ? "sealed" : "warning", code ? `${status}: ${code}` : status);
}
