// The order of a list's pages. A position is the sort key of a row. A cursor is the position at which its page starts,
// with dots between the numbers.
import { InvalidProofError, TimeoutError } from "../errors.js";
import { ARCHIVE_TIMEOUT_FACTOR, type Gateway } from "./gateway.js";
import type { Session } from "./session.js";
import { runWithDeadline, waitUnlessAborted, type Deadline } from "./timing.js";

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
 * forever, so such a page is returned only if no other gateway has a better one. Those are asked at once, except
 * the ones that have failed recently, for whose timeout each page would otherwise wait. They get at most half of
 * the time that deadline has left.
 */
export async function fetchPage<Row, Page extends { rows: Row[]; nextCursor: string | undefined }>(
  session: Session,
  deadline: Deadline,
  order: PageOrder<Row>,
  cursor: string,
  request: (gateway: Gateway, signal: AbortSignal, attempt: Deadline) => Promise<Page>,
): Promise<Page> {
  // rank is set only for an empty page before the end.
  const ask = async (gateway: Gateway, signal: AbortSignal, attempt: Deadline) => {
    const page = await request(gateway, signal, attempt);
    const rank = checkPage(order, cursor, page.rows, page.nextCursor ?? "");
    return { gateway, page, rank: page.rows.length > 0 ? undefined : rank };
  };
  const first = await session.requestWithFailover(deadline, ask);
  if (first.rank === undefined) return first.page;
  const timeoutMs = Math.min(ARCHIVE_TIMEOUT_FACTOR * session.silenceTimeoutMs, deadline.getRemainingMs() / 2);
  const startTimeMs = performance.now();
  const askOnce = (gateway: Gateway) =>
    runWithDeadline(timeoutMs, deadline.signal, (attempt) =>
      waitUnlessAborted(ask(gateway, attempt.signal, attempt), attempt.signal),
    ).catch((error: unknown) => {
      // The caller's signal may always abort before timeoutMs, so the next call must know of the silence.
      if (deadline.signal.aborted && performance.now() - startTimeMs >= session.silenceTimeoutMs)
        gateway.recordFailure(error);
      deadline.signal.throwIfAborted();
      // A late first answer must not exclude an honest gateway from the next comparisons.
      if (!(error instanceof TimeoutError) || timeoutMs >= session.silenceTimeoutMs) gateway.recordFailure(error);
      return first;
    });
  const others = session.gateways.filter((gateway) => gateway !== first.gateway && !gateway.hasFailedRecently());
  let furthest = { page: first.page, rank: first.rank };
  for (const { page, rank } of await Promise.all(others.map(askOnce))) {
    if (rank === undefined) return page;
    if (furthest.rank < rank) furthest = { page, rank };
  }
  return furthest.page;
}
