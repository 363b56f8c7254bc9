// The order of a list's pages. A position is the sort key of a row. A cursor is the position at which its page starts,
// with dots between the numbers.
import { InvalidProofError, TimeoutError } from "../errors.js";
import { ARCHIVE_TIMEOUT_FACTOR, type Gateway } from "./gateway.js";
import type { Session } from "./session.js";
import { runWithDeadline, waitUnlessAborted, type Deadline } from "./timing.js";

const MAX_UINT64 = 2n ** 64n - 1n;
/** The number of consecutive empty pages in one call after which another gateway's page is used. */
const MAX_EMPTY_PAGES = 1024;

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
 * the time that deadline has left. The better page may omit rows, so it is used only if the first gateway fails, or has
 * nothing as good within MAX_EMPTY_PAGES. After half of the time, the first gateway's latest cursor is returned, so that
 * a slow gateway makes progress.
 */
export async function fetchPage<
  Row,
  Page extends { rows: Row[]; nextCursor: string | undefined; indexedHeight: bigint; unknownCount?: number },
>(
  session: Session,
  deadline: Deadline,
  order: PageOrder<Row>,
  cursor: string,
  request: (gateway: Gateway, signal: AbortSignal, attempt: Deadline, cursor: string) => Promise<Page>,
): Promise<Page> {
  // rank is set only for an empty page before the end.
  const ask = async (gateway: Gateway, signal: AbortSignal, attempt: Deadline, pageCursor = cursor) => {
    const page = await request(gateway, signal, attempt, pageCursor);
    const rank = checkPage(order, pageCursor, page.rows, page.nextCursor ?? "");
    return { gateway, page, rank: page.rows.length > 0 ? undefined : rank };
  };
  const reserveMs = deadline.getRemainingMs() / 2;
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
  const isBetter = (a: typeof first, b: typeof first) =>
    b.rank !== undefined && (a.rank === undefined || b.rank < a.rank);
  let best = first;
  for (const other of await Promise.all(others.map(askOnce))) if (isBetter(other, best)) best = other;
  let current = first;
  for (let pageCount = 1; isBetter(best, current); pageCount++) {
    if (pageCount === MAX_EMPTY_PAGES) return best.page;
    if (deadline.getRemainingMs() < reserveMs) break;
    const { nextCursor, indexedHeight, unknownCount } = current.page;
    try {
      current = await runWithDeadline(ARCHIVE_TIMEOUT_FACTOR * session.silenceTimeoutMs, deadline.signal, (attempt) =>
        waitUnlessAborted(ask(first.gateway, attempt.signal, attempt, nextCursor), attempt.signal),
      );
    } catch (error) {
      deadline.signal.throwIfAborted();
      first.gateway.recordFailure(error);
      return best.page;
    }
    // The skipped positions may have gained rows since their page was empty.
    if (indexedHeight < current.page.indexedHeight) current.page.indexedHeight = indexedHeight;
    if (unknownCount) current.page.unknownCount = unknownCount + (current.page.unknownCount ?? 0);
  }
  return current.page;
}
