// The order of a list's pages. A position is the sort key of a row. A cursor is the position at which its page starts,
// with dots between the numbers.
import { InvalidProofError } from "../errors.js";

export const MAX_PAGE_LIMIT = 256;

export interface PageOrder<Row> {
  getPosition: (row: Row) => bigint[];
  isDescending?: boolean;
  /** The most numbers in a position. The default is 2. */
  positionLength?: 3;
}

/** Returns undefined for an empty or malformed cursor. */
export function parsePosition(cursor: string): bigint[] | undefined {
  return /^\d{1,20}(\.\d{1,20}){0,3}$/.test(cursor) ? cursor.split(".").map(BigInt) : undefined;
}

/** Returns an integer that ascends along the list. */
function computeRank({ isDescending }: PageOrder<never>, [first = 0n, second = 0n, third = 0n]: bigint[]): bigint {
  const rank = (first << 128n) + (second << 64n) + third;
  return isDescending ? -rank : rank;
}

/**
 * Throws unless rows are in order from cursor, and nextCursor follows both. No row can then appear in two pages. Each
 * page before the end must have a row, so that every list ends.
 */
export function checkPage<Row>(
  order: PageOrder<Row>,
  cursor: string,
  { rows, nextCursor, unknownCount = 0 }: { rows: Row[]; nextCursor: string; unknownCount?: number },
): void {
  const start = parsePosition(cursor);
  let previous = start && computeRank(order, start);
  for (const [index, row] of rows.entries()) {
    const rank = computeRank(order, order.getPosition(row));
    if (previous !== undefined && (rank < previous || (rank === previous && index > 0)))
      throw new InvalidProofError(`row ${index} of the page at cursor "${cursor}" is out of order`);
    previous = rank;
  }
  if (nextCursor === "") return;
  if (rows.length + unknownCount === 0)
    throw new InvalidProofError(`the page at cursor "${cursor}" has no row, but does not end the list`);
  const next = parsePosition(nextCursor);
  if (
    !next ||
    next.length > (order.positionLength ?? 2) ||
    (previous !== undefined && previous >= computeRank(order, next))
  )
    throw new InvalidProofError(`next cursor "${nextCursor.slice(0, 64)}" does not follow the page at "${cursor}"`);
}
