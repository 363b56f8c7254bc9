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
  /** The number of rows in a page. */
  limit: number;
  loadPage: (
    options: PageOptions & { cursor: string; limit: number },
  ) => Promise<{ rows: Row[]; nextCursor: string | undefined; unknownCount?: number }>;
  renderRow: (row: Row, index: number, loadedRows: Row[]) => Content[];
}

/** Returns a card that loads the first page at once, and each further page on a click. A failure keeps the loaded rows. */
export function renderList<Row>({ options }: PageContext, list: ListDefinition<Row>): HTMLElement {
  const badge = createElement("span");
  const table = createElement("div.stack");
  const status = createElement("div.stack");
  const button = createElement("button", "Show more");
  const rows: Row[] = [];
  let [cursor, unknownCount] = ["", 0];

  const showError = (error: unknown) => {
    if (classifyError(error) === "forgery") badge.replaceChildren(renderBadge("error", "A page failed verification"));
    updateChildren(status, renderError(error));
  };
  const appendPage = async () => {
    // The disabled attribute would remove the focus.
    if (button.ariaDisabled) return;
    button.ariaDisabled = "true";
    status.replaceChildren(renderNote("Loading…"));
    const request = { ...options, cursor, limit: list.limit };
    const page = await loadWithRetries(options.signal, () => list.loadPage(request), showError);
    button.ariaDisabled = null;
    button.textContent = page ? "Show more" : "Retry";
    button.hidden = page !== undefined && !page.nextCursor;
    if (!page) return;
    rows.push(...page.rows);
    cursor = page.nextCursor ?? "";
    unknownCount += page.unknownCount ?? 0;
    badge.replaceChildren(renderSource(list.source));
    updateChildren(
      table,
      renderTable(list.headings, rows.map(list.renderRow), cursor ? "No rows on this page." : list.emptyText),
    );
    status.replaceChildren(unknownCount > 0 ? renderNote(`Rows of an unknown kind: ${unknownCount}.`) : "");
  };
  button.hidden = true;
  button.addEventListener("click", () => void appendPage());
  void appendPage();
  return renderCard(list.title, badge, table, button, status);
}
