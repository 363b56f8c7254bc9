import type { PageOptions } from "../src/index.js";
import { renderBadge, renderCard, renderNote, renderSource, renderTable } from "./components.js";
import type { PageContext } from "./context.js";
import { createElement, updateChildren, type Content } from "./dom.js";
import { classifyError, loadWithRetries, renderError } from "./failure.js";

export interface ListDefinition<Row> {
  title: string;
  source: "rows" | "reported";
  headings: string[];
  emptyText: string;
  /** The height at which all rows hold, if they describe a state. */
  height?: bigint;
  /** Returns the height at which row holds, if the rows describe a state that can change between pages. */
  getRowHeight?: (row: Row) => bigint;
  /** Hides the card until it has a row or a failure. */
  isOptional?: boolean;
  /** The number of rows in a page. */
  limit: number;
  loadPage: (
    options: PageOptions & { cursor: string; limit: number },
  ) => Promise<{ rows: Row[]; nextCursor: string | undefined; unknownCount?: number }>;
  /** Returns the rows to show for those of all pages. The default is their concatenation. */
  arrangeRows?: (rows: Row[]) => Row[];
  renderRow: (row: Row, index: number, loadedRows: Row[]) => Content[];
}

/** Returns a note on the heights at which the rows of a list were proven, or "" if there are none. */
function describeHeights(heights: bigint[]): Content {
  const sorted = [...heights].sort((a, b) => Number(a - b));
  const [first, last] = [sorted.at(0), sorted.at(-1)];
  if (first === undefined) return "";
  const range = first === last ? `height ${first}` : `heights ${first} to ${last}`;
  return renderNote(`These rows are from ${range}. An item that changed while the list was loading may be missing.`);
}

/** Returns a card that loads the first page at once, and each further page on a click. A failure keeps the loaded rows. */
export function renderList<Row>({ options, stalledHeight }: PageContext, list: ListDefinition<Row>): HTMLElement {
  const badge = createElement("span");
  const table = createElement("div.stack");
  const status = createElement("div.stack");
  const button = createElement("button", "Show more");
  const title = list.height === undefined ? list.title : `${list.title} at height ${list.height}`;
  const card = renderCard(title, badge, table, button, status);
  const rows: Row[] = [];
  let [cursor, unknownCount] = ["", 0];

  const showError = (error: unknown) => {
    if (classifyError(error) === "forgery") badge.replaceChildren(renderBadge("error", "A page failed verification"));
    updateChildren(status, renderError(error, stalledHeight !== undefined));
    card.hidden = false;
  };
  const appendPage = async () => {
    // The disabled attribute would remove the focus.
    if (button.ariaDisabled) return;
    button.ariaDisabled = card.ariaBusy = "true";
    status.replaceChildren(renderNote("Loading…"));
    const request = { ...options, cursor, limit: list.limit };
    const page = await loadWithRetries(options.signal, () => list.loadPage(request), showError);
    button.ariaDisabled = card.ariaBusy = null;
    button.textContent = page ? "Show more" : "Retry";
    button.hidden = page !== undefined && !page.nextCursor;
    if (!page) return;
    rows.push(...page.rows);
    cursor = page.nextCursor ?? "";
    unknownCount += page.unknownCount ?? 0;
    card.hidden = list.isOptional === true && rows.length === 0 && !cursor;
    const shownRows = list.arrangeRows?.(rows) ?? rows;
    const heights = list.getRowHeight ? shownRows.map(list.getRowHeight) : [];
    badge.replaceChildren(renderSource(list.source));
    updateChildren(
      table,
      renderTable(list.headings, shownRows.map(list.renderRow), cursor ? "No rows on this page." : list.emptyText),
      describeHeights(heights),
    );
    status.replaceChildren(unknownCount > 0 ? renderNote(`Rows of an unknown kind: ${unknownCount}.`) : "");
  };
  button.hidden = true;
  card.hidden = list.isOptional === true;
  button.addEventListener("click", () => void appendPage());
  void appendPage();
  return card;
}
