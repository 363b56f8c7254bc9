import { InvalidProofError, NonceUsedError } from "../errors.js";
import { NONCES_PER_WORD, queryNonceStatus } from "../protocol/nonce.js";
import type { Receipt } from "../protocol/receipt.js";
import { describeTransaction, listParties, type DescribedTransaction } from "../protocol/transaction.js";
import { readValueProof } from "../protocol/value.js";
import type { Gateway } from "./gateway.js";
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
  let hasPastValues = true;
  // Only a visit or a lower proven height restarts the timeout, so a gateway cannot prolong the search.
  const searchHistory = async (gateway: Gateway, signal: AbortSignal, attempt: Deadline) => {
    const limit = Math.min(Math.max(missing.size, 50), MAX_PAGE_LIMIT);
    let maxHeight = findMaxHeight(missing.values());
    for (let cursor = String(maxHeight); missing.size > 0;) {
      if (cursor === "")
        throw new InvalidProofError(`the history of account ${account} omits the use of ${missing.size} nonces`);
      const [request, missingCount] = [{ account, page: { cursor, limit }, withReceipts: true }, missing.size];
      const response = await gateway.storefront.listTransactions(request, { signal });
      for (const row of response.events) {
        const transaction = describeTransaction(row.transaction);
        const party = listParties(transaction).find((party) => party.account === account && missing.has(party.nonce));
        if (!party) continue;
        const receipt = session.verifier.verifyReceipt(transaction.id, row.outcome?.receipt ?? new Uint8Array());
        if (receipt.status === "skipped") continue;
        missing.delete(party.nonce);
        visit(party.nonce, { transaction, receipt });
        attempt.restartTimer();
      }
      cursor = response.nextCursor;
      const [nextHeight] = /^\d{1,20}/.exec(cursor) ?? [];
      if (nextHeight === undefined || missing.size < missingCount) continue;
      // Without past values, the pages still lead to each use.
      if (hasPastValues)
        await lowerUseHeights(session, attempt, search, BigInt(nextHeight)).catch(() => (hasPastValues = false));
      const height = findMaxHeight(missing.values());
      if (height >= maxHeight) continue;
      maxHeight = height;
      if (height < BigInt(nextHeight)) cursor = String(height);
      attempt.restartTimer();
    }
    return missing;
  };
  await session.requestWithFailover(deadline, searchHistory).catch((cause: unknown) => {
    if (!isRejectionError(cause)) throw cause;
    const maxHeight = findMaxHeight(missing.values());
    throw new NonceUsedError(`${description} by height ${maxHeight}, but its transaction is unavailable`, { cause });
  });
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
