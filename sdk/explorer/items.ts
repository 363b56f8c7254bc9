import type { ItemRow, Page } from "../src/index.js";
import type { PageContext } from "./context.js";
import type { ListDefinition } from "./list.js";

export interface ItemSource {
  /** The one height at which every row is shown. */
  height: bigint;
  loadPage: (options: Parameters<ListDefinition<ItemRow>["loadPage"]>[0]) => Promise<Page<ItemRow>>;
  /** Returns the position of row in the list, or undefined if it does not belong to it. */
  getSortKey: (row: ItemRow) => bigint | undefined;
}

/**
 * Returns the paging of a list of items. A gateway lists only the latest state, so each row is read again at
 * source.height. An item that has moved since then takes its earlier position, and appears once.
 */
export function pinItems(
  { client, options }: PageContext,
  { height, loadPage, getSortKey }: ItemSource,
): Pick<ListDefinition<ItemRow>, "height" | "loadPage" | "arrangeRows"> {
  const readRow = async (row: ItemRow): Promise<ItemRow[]> => {
    if (row.height === height) return [row];
    const { value } = await client.getItem(row.drop, row.serial, { ...options, height });
    return value ? [{ ...row, ...value, height }] : [];
  };
  return {
    height,
    loadPage: async (pageOptions) => {
      const page = await loadPage(pageOptions);
      return { ...page, rows: (await Promise.all(page.rows.map(readRow))).flat() };
    },
    arrangeRows: (rows) => {
      const rowsByKey = new Map<bigint, ItemRow>();
      for (const row of rows) {
        const key = getSortKey(row);
        if (key !== undefined) rowsByKey.set(key, row);
      }
      return [...rowsByKey].sort(([a], [b]) => Number(a - b)).map(([, row]) => row);
    },
  };
}
