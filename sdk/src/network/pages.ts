// The order of a list's pages. A position is the sort key of a row. A cursor is the position at which its page starts,
// with dots between the numbers.
import { InvalidProofError } from "../errors.js";
import { BehindError } from "./freshness.js";
import type { Gateway } from "./gateway.js";
import type { Session } from "./session.js";
import type { Deadline } from "./timing.js";

const MAX_UINT64 = 2n ** 64n - 1n;

export interface PageOrder<Row> {
  getPosition: (row: Row) => bigint[];
  isDescending?: boolean;
}

export const ID_ORDER: PageOrder<bigint> = { getPosition: (id) => [id] };

/** Returns undefined for an empty or malformed cursor. */
export function parsePosition(cursor: string): bigint[] | undefined {
  return /^\d{1,20}(\.\d{1,20}){0,2}$/.test(cursor) ? cursor.split(".").map(BigInt) : undefined;
}

/** Returns an integer that ascends along the list. A height alone is the end of that height. */
function computeRank({ isDescending }: PageOrder<never>, position: bigint[]): bigint {
  const padding = isDescending ? MAX_UINT64 : 0n;
  const rank = [0, 1, 2].reduce((high, index) => (high << 64n) + (position[index] ?? padding), 0n);
  return isDescending ? -rank : rank;
}

/**
 * Throws unless rows are in order from cursor, and nextCursor follows both. No row can then appear in two pages.
 * Returns the rank of nextCursor, or undefined at the end of the list.
 */
function checkPage<Row>(order: PageOrder<Row>, cursor: string, rows: Row[], nextCursor: string): bigint | undefined {
  const start = parsePosition(cursor);
  let previous = start && computeRank(order, start);
  for (const [index, row] of rows.entries()) {
    const rank = computeRank(order, order.getPosition(row));
    if (previous !== undefined && (rank < previous || (rank === previous && index > 0)))
      throw new InvalidProofError(`row ${index} of the page at cursor "${cursor}" is out of order`);
    previous = rank;
  }
  if (nextCursor === "") return undefined;
  const next = parsePosition(nextCursor);
  const nextRank = next && computeRank(order, next);
  if (nextRank !== undefined && (previous === undefined || previous < nextRank)) return nextRank;
  throw new InvalidProofError(`next cursor "${nextCursor.slice(0, 64)}" does not follow the page at "${cursor}"`);
}

/**
 * Returns the first page at cursor that request obtains and that is in order. A gateway could answer with empty pages
 * forever, so such a page is returned only if no other gateway has a better one. A gateway that has failed recently is not
 * asked for that, because each page would wait for its timeout.
 */
export function fetchPage<Row, Page extends { rows: Row[]; nextCursor: string | undefined }>(
  session: Session,
  deadline: Deadline,
  order: PageOrder<Row>,
  cursor: string,
  request: (gateway: Gateway, signal: AbortSignal, attempt: Deadline) => Promise<Page>,
): Promise<Page> {
  let furthest: { page: Page; rank: bigint } | undefined;
  let attemptCount = 0;
  return session.requestWithFailover(deadline, async (gateway, signal, attempt) => {
    attemptCount++;
    const page = furthest && gateway.hasFailedRecently() ? furthest.page : await request(gateway, signal, attempt);
    const rank = checkPage(order, cursor, page.rows, page.nextCursor ?? "");
    if (rank === undefined || page.rows.length > 0) return page;
    if (!furthest || furthest.rank < rank) furthest = { page, rank };
    if (attemptCount < session.gateways.length) throw new BehindError("the page is empty although the list continues");
    return furthest.page;
  });
}
