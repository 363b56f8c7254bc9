import type { ItemRow } from "../src/index.js";
import { renderNote, renderOmission } from "./components.js";
import { createElement, createLink, type Content } from "./dom.js";
import { renderList, type ListDefinition } from "./list.js";
import type { Snapshot } from "./snapshot.js";

/** About the number of proofs that fit in one response. */
const MAX_LIMIT = 100;

/**
 * Returns the card of snapshot.items on the page at route. Two responses have different heights, so the card shows only
 * one. Its button moves the whole page to the height of a longer response, and from MAX_LIMIT on to that of the next rows.
 */
export function renderItems(
  snapshot: Snapshot,
  route: string,
  list: Pick<ListDefinition<ItemRow>, "title" | "headings" | "emptyText" | "renderRow">,
): HTMLElement {
  const { items, height } = snapshot;
  if (!items) return renderOmission(route, `the ${list.title.toLowerCase()}`);
  const { range } = items;
  const notes: Content[] = [];
  if (range.cursor !== "")
    notes.push(createElement("p.muted", "These rows follow the ", createLink(route, "first rows"), "."));
  if ("page" in items && items.page.indexedHeight < height)
    notes.push(renderNote(`A row that changed after height ${items.page.indexedHeight} may be missing.`));
  let requestCount = 0;
  return renderList(snapshot, {
    ...list,
    source: "rows",
    height,
    notes,
    limit: range.limit,
    buttonText: range.limit < MAX_LIMIT ? "Show more" : "Show the next rows",
    loadPage: async ({ cursor }) => {
      if (requestCount++ === 0) {
        if ("error" in items) throw items.error;
        // The last page of several proves the earlier ones, which the card does not show.
        return { ...items.page, isComplete: items.page.isComplete && range.cursor === "" };
      }
      const nextRange = { cursor: range.limit < MAX_LIMIT ? range.cursor : cursor, limit: MAX_LIMIT };
      await snapshot.moveToLatest("error" in items ? range : nextRange);
      // The window is still at the button, below the new rows.
      if (nextRange.cursor !== range.cursor)
        [...document.querySelectorAll("main h2")].find((h2) => h2.textContent.startsWith(list.title))?.scrollIntoView();
      throw snapshot.options.signal.reason; // The move has discarded this card.
    },
  });
}
