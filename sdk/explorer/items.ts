import type { ItemRow } from "../src/index.js";
import type { ListDefinition } from "./list.js";

/**
 * Returns the arrangement of a list of items. A gateway lists only the latest state, so its pages have different
 * heights, and an item whose position has changed can be on two of them. getSortKey returns the position of a row.
 */
export function arrangeItems(
  getSortKey: (row: ItemRow) => bigint,
): Pick<ListDefinition<ItemRow>, "arrangeRows" | "getRowHeight"> {
  return {
    getRowHeight: ({ height }) => height,
    arrangeRows: (rows) => {
      const latestRows = new Map(rows.map((row) => [`${row.drop}/${row.serial}`, row]));
      return [...latestRows.values()].sort((a, b) => Number(getSortKey(a) - getSortKey(b)));
    },
  };
}
