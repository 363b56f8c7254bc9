import { isPasskey } from "../src/protocol/key.js";
import { createElement, createLink, type Content } from "./dom.js";

/** On a narrow screen, a table with more labelled columns shows each row as a grid. */
const MAX_NARROW_COLUMNS = 3;

type Color = "sealed" | "ordered" | "warning" | "error" | "muted";

export function renderBadge(color: Color, text: string): HTMLElement {
  return createElement(`span.badge.${color}`, text);
}

/** How far the content of a card can be trusted. "rows" proves each row of a list, but not that none is missing. */
export type Source = "verified" | "rows" | "reported";

export function renderSource(source: Source): HTMLElement {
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

export function renderFields(fields: Record<string, Content>): HTMLElement {
  return createElement(
    "dl",
    ...Object.entries(fields).flatMap(([name, value]) => [createElement("dt", name), createElement("dd", value)]),
  );
}

export function renderTable(headings: string[], rows: Content[][], emptyText: string): HTMLElement {
  if (rows.length === 0) return renderNote(emptyText);
  const renderCell = (content: Content, index: number) => {
    const cell = createElement("td", content);
    cell.dataset.label = headings[index];
    return cell;
  };
  const head = createElement("thead", createElement("tr", ...headings.map((heading) => createElement("th", heading))));
  const body = createElement("tbody", ...rows.map((cells) => createElement("tr", ...cells.map(renderCell))));
  const isWide = headings.filter(Boolean).length > MAX_NARROW_COLUMNS;
  return createElement("div.table", createElement(isWide ? "table.wide" : "table", head, body));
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

/** height is that of a page which shows a past state, and undefined for the latest. */
export function createStateLink(route: string, text: string, height: bigint | undefined): HTMLElement {
  return createLink(height === undefined ? route : `${route}/at/${height}`, text);
}

export function renderIdLink(kind: "account" | "drop" | "height", id: bigint, height?: bigint): HTMLElement {
  return createStateLink(`${kind}/${id}`, String(id), height);
}

export function renderItemLink(drop: bigint, serial: bigint, height?: bigint): HTMLElement {
  return createStateLink(`item/${drop}/${serial}`, `Item ${drop}/${serial}`, height);
}

export function renderEntryLink(drop: bigint, index: bigint, height?: bigint): HTMLElement {
  return createStateLink(`entry/${drop}/${index}`, `Entry ${drop}/${index}`, height);
}

/** Returns the note of a page at a past height, which lacks the list with the name omitted. */
export function renderOmission(route: string, omitted: string): HTMLElement {
  return createElement("p.muted", `Only the `, createLink(route, "latest page"), ` shows ${omitted}.`);
}

export function renderKey(publicKey: string): HTMLElement {
  return createElement(
    "div",
    createElement("code", publicKey),
    ...(isPasskey(publicKey) ? [" ", renderBadge("ordered", "Passkey")] : []),
  );
}

export function renderTransactionLink(transactionId: string): HTMLElement {
  return createLink(`transaction/${transactionId}`, createElement("code", `${transactionId.slice(0, 12)}…`));
}

export function renderOutcome({ status, code }: { status: string; code: string }): HTMLElement {
  return renderBadge(status === "ok" ? "sealed" : "warning", code ? `${status}: ${code}` : status);
}
