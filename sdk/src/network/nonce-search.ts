import { InvalidProofError, NonceUsedError } from "../errors.js";
import type { Event as EventMessage } from "../generated/remint/v1/storefront_pb.js";
import { NONCES_PER_WORD, queryNonceStatus } from "../protocol/nonce.js";
import type { Receipt } from "../protocol/receipt.js";
import { describeTransaction, listParties, type DescribedTransaction } from "../protocol/transaction.js";
import { readValueProof } from "../protocol/value.js";
import { isRejection, type Gateway } from "./gateway.js";
import { MAX_PAGE_LIMIT } from "./pages.js";
import { isRejectionError } from "./rejections.js";
import type { Session } from "./session.js";
import type { Deadline } from "./timing.js";

/** A transaction with the receipt of its execution. */
export interface ExecutedTransaction {
  readonly transaction: DescribedTransaction;
  readonly receipt: Receipt;
}

/** The proven state of the 256 nonces that share one word. */
export interface NonceWord {
  isUsed(nonce: bigint): boolean;
  /**
   * Returns a height by which nonce was used. That of a permanent nonce ignores the buckets, which all later expiring
   * nonces of the account write.
   */
  getMaxUseHeight(nonce: bigint): bigint;
}

const findMaxHeight = (heights: Iterable<bigint>) => [...heights].reduce((a, b) => (a > b ? a : b));

/** Reads the word of account that has nonce, at height or else at the latest seal. */
export async function readNonceWord(
  session: Session,
  deadline: Deadline,
  account: bigint,
  nonce: bigint,
  height?: bigint,
): Promise<NonceWord> {
  const query = { ...queryNonceStatus(account, nonce), decodeValues: (...values: Uint8Array[]) => values };
  const { value: values, proofs } = await session.readValue(deadline, query, height);
  const getStatus = (other: bigint) => queryNonceStatus(account, other).decodeValues(...values);
  let writeHeights: bigint[] | undefined;
  return {
    isUsed: (other) => getStatus(other).isUsed,
    getMaxUseHeight(other) {
      writeHeights ??= query.keys.map(
        (key, index) => readValueProof(proofs[index] ?? new Uint8Array(), key).leaf.height,
      );
      return findMaxHeight(getStatus(other).isPermanent ? writeHeights.slice(0, 1) : writeHeights);
    },
  };
}

/** The used nonces of account whose transactions are still to be found. */
interface NonceSearch {
  account: bigint;
  /** Maps each nonce to its getMaxUseHeight. */
  missing: Map<bigint, bigint>;
  description: string;
}

/**
 * One gateway's position in the history from maxHeight down. One height may have more rows than fit in an attempt. So
 * each gateway continues where it timed out, and the search goes on while one of them provably advances.
 */
interface HistoryScan {
  readonly maxHeight: bigint;
  /** The gateway's claim, or empty for the start. */
  cursor: string;
  /** The position of its lowest verified row at maxHeight. */
  lowestPosition: number;
}

function startScan({ missing }: NonceSearch): HistoryScan {
  return { maxHeight: findMaxHeight(missing.values()), cursor: "", lowestPosition: Infinity };
}

/** Reports whether row is provably at the height of scan, and below its earlier rows. */
function advanceScan({ verifier }: Session, scan: HistoryScan, row: EventMessage | undefined): boolean {
  if (!row) return false;
  const receipt = verifier.verifyReceipt(
    describeTransaction(row.transaction).id,
    row.outcome?.receipt ?? new Uint8Array(),
  );
  const position = receipt.chunkIndex * 2 ** 20 + receipt.transactionIndex;
  if (receipt.height !== scan.maxHeight || position >= scan.lowestPosition) return false;
  scan.lowestPosition = position;
  return true;
}

/**
 * Visits the transaction that has provably used each missing nonce of search, and deletes that nonce. The history is
 * only a hint, because each receipt proves its use. The number of pages does not depend on the account's transactions
 * at other heights. If no gateway supplies a transaction, it throws a NonceUsedError that begins with description.
 */
export async function visitNonceUses(
  session: Session,
  deadline: Deadline,
  search: NonceSearch,
  visit: (nonce: bigint, executed: ExecutedTransaction) => unknown,
): Promise<void> {
  const { account, missing, description } = search;
  const scans = new Map<Gateway, HistoryScan>();
  const state = { hasPastValues: true, hasAdvanced: false };
  // Only a visit or a lower proven height restarts the timeout, so a gateway cannot keep the search from the others.
  const readPages = async (gateway: Gateway, signal: AbortSignal, attempt: Deadline) => {
    let scan = scans.get(gateway);
    if (scan?.maxHeight !== findMaxHeight(missing.values())) scans.set(gateway, (scan = startScan(search)));
    for (let limit = Math.max(missing.size, 50); ; limit *= 2) {
      const page = { cursor: scan.cursor || String(scan.maxHeight), limit: Math.min(limit, MAX_PAGE_LIMIT) };
      const missingCount = missing.size;
      const { events, nextCursor } = await gateway.storefront.listTransactions(
        { account, page, withReceipts: true },
        { signal },
      );
      for (const row of events) {
        const transaction = describeTransaction(row.transaction);
        const party = listParties(transaction).find((party) => party.account === account && missing.has(party.nonce));
        if (!party) continue;
        const receipt = session.verifier.verifyReceipt(transaction.id, row.outcome?.receipt ?? new Uint8Array());
        if (receipt.status === "skipped") continue;
        missing.delete(party.nonce);
        visit(party.nonce, { transaction, receipt });
        attempt.restartTimer();
      }
      if (missing.size === 0) return missing;
      if (nextCursor === "")
        throw new InvalidProofError(`the history of account ${account} omits the use of ${missing.size} nonces`);
      if (advanceScan(session, scan, events.at(-1))) state.hasAdvanced = true;
      const nextHeight = BigInt(/^\d{1,20}/.exec(nextCursor)?.[0] ?? scan.maxHeight);
      // Without past values, the pages still lead to each use.
      if (state.hasPastValues && missing.size === missingCount)
        await lowerUseHeights(session, attempt, search, nextHeight).catch(
          () => (state.hasPastValues &&= signal.aborted),
        );
      signal.throwIfAborted();
      if (missing.size === 0) return missing;
      if (findMaxHeight(missing.values()) < scan.maxHeight) {
        scans.set(gateway, (scan = startScan(search)));
        attempt.restartTimer();
        if (scan.maxHeight < nextHeight) continue;
      }
      scan.cursor = nextCursor;
    }
  };
  const searchHistory = (gateway: Gateway, signal: AbortSignal, attempt: Deadline) =>
    readPages(gateway, signal, attempt).catch((error: unknown) => {
      const scan = scans.get(gateway);
      if (scan && (isRejection(error) || error instanceof InvalidProofError)) scan.cursor = "";
      throw error;
    });
  while (missing.size > 0) {
    state.hasAdvanced = false;
    await session.requestWithFailover(deadline, searchHistory).catch((cause: unknown) => {
      if (!isRejectionError(cause)) throw cause;
      if (state.hasAdvanced) return;
      const maxHeight = findMaxHeight(missing.values());
      throw new NonceUsedError(`${description} by height ${maxHeight}, but its transaction is unavailable`, { cause });
    });
  }
}

/** Gives each missing nonce that was used by height the getMaxUseHeight of the state at height. */
async function lowerUseHeights(session: Session, deadline: Deadline, search: NonceSearch, height: bigint) {
  const { account, missing } = search;
  const words = new Map<bigint, Promise<NonceWord>>();
  const lowerUseHeight = async (nonce: bigint) => {
    const pendingWord = words.get(nonce / NONCES_PER_WORD) ?? readNonceWord(session, deadline, account, nonce, height);
    words.set(nonce / NONCES_PER_WORD, pendingWord);
    const word = await pendingWord;
    if (missing.has(nonce) && word.isUsed(nonce)) missing.set(nonce, word.getMaxUseHeight(nonce));
  };
  await Promise.all([...missing].filter(([, useHeight]) => useHeight > height).map(([nonce]) => lowerUseHeight(nonce)));
}
