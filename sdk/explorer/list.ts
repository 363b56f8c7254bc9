import type { PageOptions } from "../src/index.js";
import { renderBadge, renderCard, renderNote, renderSource, renderTable, type Source } from "./components.js";
import type { PageContext } from "./context.js";
import { createElement, updateChildren, type Content } from "./dom.js";
import { classifyError, loadWithRetries, renderError } from "./failure.js";

export interface ListPage<Row> {
  rows: Row[];
  nextCursor: string | undefined;
  unknownCount?: number;
  /** Set if proofs show that no row is missing from this page. */
  isComplete?: boolean;
}

export interface ListDefinition<Row> {
  /** Unique on its page. */
  title: string;
  /** "verified" also states that no row is missing. */
  source: Source;
  headings: string[];
  emptyText: string;
  /** The height at which all rows hold, if the list is part of a snapshot. */
  height?: bigint;
  /** Hides the card until it has a row or a failure. */
  isOptional?: boolean;
  /** The content below the rows. */
  notes?: Content[];
  buttonText?: string;
  /** The number of rows in a page. */
  limit: number;
  /** The cursor of the first page is empty. */
  loadPage: (options: PageOptions & { cursor: string; limit: number }) => Promise<ListPage<Row>>;
  renderRow: (row: Row, index: number, loadedRows: Row[]) => Content[];
}

/** Returns the label of a list with the loaded pages. Without a row, a list of verified rows has no proof at all. */
function selectSource<Row>({ source }: ListDefinition<Row>, pages: ListPage<Row>[]): Source {
  if (source === "rows" && pages.every(({ isComplete }) => isComplete)) return "verified";
  return source === "rows" && pages.every(({ rows }) => rows.length === 0) ? "reported" : source;
}

/**
 * Returns a card that loads the first page at once, or as many as the card that it replaces had, and each further page
 * on a click. A failure keeps the loaded rows.
 */
export function renderList<Row>(context: PageContext, list: ListDefinition<Row>): HTMLElement {
  const { options, stalledHeight, pageCounts, pendingLists } = context;
  const badge = createElement("span");
  const table = createElement("div.stack");
  const status = createElement("div.stack");
  const button = createElement("button");
  const title = list.height === undefined ? list.title : `${list.title} at height ${list.height}`;
  const card = renderCard(title, badge, table, ...(list.notes ?? []), button, status);
  const pages: ListPage<Row>[] = [];
  const getCursor = () => pages.at(-1)?.nextCursor ?? "";
  let endPending: () => void;
  pendingLists.push(new Promise((resolve) => (endPending = resolve)));

  const showError = (error: unknown) => {
    if (classifyError(error) === "forgery") badge.replaceChildren(renderBadge("error", "A page failed verification"));
    updateChildren(status, renderError(error, stalledHeight !== undefined));
    card.hidden = false;
    endPending();
  };
  const showPages = () => {
    const rows = pages.flatMap((page) => page.rows);
    const unknownCount = pages.reduce((sum, page) => sum + (page.unknownCount ?? 0), 0);
    const emptyText = getCursor() ? "No rows on this page." : list.emptyText;
    card.hidden = list.isOptional === true && rows.length === 0 && !getCursor();
    badge.replaceChildren(renderSource(selectSource(list, pages)));
    updateChildren(table, renderTable(list.headings, rows.map(list.renderRow), emptyText));
    const completeCount = pages.filter((page) => page.isComplete).flatMap((page) => page.rows).length;
    const hasOlderRows = completeCount > 0 && !pages.every((page) => page.isComplete);
    const olderNote = `No row is missing up to row ${completeCount}. The gateway can omit older ones, from before rules version 6.`;
    status.replaceChildren(
      hasOlderRows ? renderNote(olderNote) : "",
      unknownCount > 0 ? renderNote(`Rows of an unknown kind: ${unknownCount}.`) : "",
    );
  };
  const loadPages = async (pageCount: number) => {
    // The disabled attribute would remove the focus.
    if (button.ariaDisabled) return;
    button.ariaDisabled = card.ariaBusy = "true";
    status.replaceChildren(renderNote("Loading…"));
    let page;
    do {
      const request = { ...options, cursor: getCursor(), limit: list.limit };
      page = await loadWithRetries(options.signal, () => list.loadPage(request), showError);
      if (!page) break;
      pages.push(page);
      pageCounts.set(list.title, Math.max(pageCounts.get(list.title) ?? 0, pages.length));
      showPages();
    } while (page.nextCursor && pages.length < pageCount);
    button.ariaDisabled = card.ariaBusy = null;
    button.textContent = page ? (list.buttonText ?? "Show more") : "Retry";
    button.hidden = page !== undefined && !page.nextCursor;
    endPending();
  };
  button.hidden = true;
  card.hidden = list.isOptional === true;
  button.addEventListener("click", () => void loadPages(pages.length + 1));
  void loadPages(pageCounts.get(list.title) ?? 1);
  return card;
}
