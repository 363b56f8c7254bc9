import { equalBytes } from "@noble/curves/utils.js";
import { IdempotencyConflictError, InvalidProofError, NonceUsedError } from "../errors.js";
import { deriveNonce } from "../nonces.js";
import { queryNonce } from "../protocol/nonce.js";
import { encodeOperation, type Operation } from "../protocol/operation.js";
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

/** Implements Client.findTransaction. */
export async function findTransaction(
  session: Session,
  deadline: Deadline,
  account: bigint,
  idempotencyKey: string,
  expected?: readonly Operation[],
): Promise<ExecutedTransaction | null> {
  const [nonce, payloads] = [deriveNonce(idempotencyKey), expected?.map(encodeOperation)];
  const word = await readNonceWord(session, deadline, account, nonce);
  if (!word.isUsed(nonce)) return null;
  const use = `account ${account} used idempotencyKey=${JSON.stringify(idempotencyKey)}`;
  const uses: ExecutedTransaction[] = [];
  const search = { account, nonces: new Set([nonce]), maxHeight: word.maxHeight, description: use };
  await visitNonceUses(session, deadline, search, (_, executed) => uses.push(executed));
  const [first] = uses as [ExecutedTransaction];
  const { transaction, receipt } = first;
  if (payloads && !hasPayloads(transaction, account, payloads)) {
    throw new IdempotencyConflictError(
      `${use} for another operation: ${transaction.operation.op} in transaction ${transaction.id} at height ${receipt.height}`,
    );
  }
  return first;
}

/** The proven state of the 256 nonces that share one word. */
export interface NonceWord {
  isUsed(nonce: bigint): boolean;
  /** A height by which each used nonce was used. */
  readonly maxHeight: bigint;
}

/** Reads the word of account that has nonce. */
export async function readNonceWord(
  session: Session,
  deadline: Deadline,
  account: bigint,
  nonce: bigint,
): Promise<NonceWord> {
  const query = { ...queryNonce(account, nonce), decodeValues: (...values: Uint8Array[]) => values };
  const { value: values, proofs } = await session.readValue(deadline, query);
  return {
    isUsed: (other) => queryNonce(account, other).decodeValues(...values),
    get maxHeight() {
      return query.keys
        .map((key, index) => readValueProof(proofs[index] ?? new Uint8Array(), key).leaf.height)
        .reduce((a, b) => (a > b ? a : b));
    },
  };
}

/**
 * Visits the transaction that has provably used each of the permanent nonces of account, at maxHeight or below, and
 * removes it from nonces. The history is only a hint, because each receipt proves its use. If no gateway supplies a
 * transaction, it throws a NonceUsedError that begins with description.
 */
export async function visitNonceUses(
  session: Session,
  deadline: Deadline,
  search: { account: bigint; nonces: Set<bigint>; maxHeight: bigint; description: string },
  visit: (nonce: bigint, executed: ExecutedTransaction) => unknown,
): Promise<void> {
  const { account, nonces, maxHeight, description } = search;
  const searchHistory = async (gateway: Gateway, signal: AbortSignal, attempt: Deadline) => {
    const limit = Math.min(Math.max(nonces.size, 50), MAX_PAGE_LIMIT);
    for (let cursor = String(maxHeight); nonces.size > 0;) {
      if (cursor === "")
        throw new InvalidProofError(`the history of account ${account} omits the use of ${nonces.size} nonces`);
      const request = { account, page: { cursor, limit }, withReceipts: true };
      const response = await gateway.storefront.listTransactions(request, { signal });
      for (const row of response.events) {
        const transaction = describeTransaction(row.transaction);
        const party = listParties(transaction).find((party) => party.account === account && nonces.has(party.nonce));
        if (!party) continue;
        const receipt = session.verifier.verifyReceipt(transaction.id, row.outcome?.receipt ?? new Uint8Array());
        if (receipt.status === "skipped") continue;
        nonces.delete(party.nonce);
        visit(party.nonce, { transaction, receipt });
        // Only a visit restarts the timeout, so a gateway cannot prolong the search with irrelevant pages.
        attempt.restartTimer();
      }
      cursor = response.nextCursor;
    }
    return nonces;
  };
  await session.requestWithFailover(deadline, searchHistory).catch((cause: unknown) => {
    if (!isRejectionError(cause)) throw cause;
    throw new NonceUsedError(`${description} by height ${maxHeight}, but its transaction is unavailable`, { cause });
  });
}

function hasPayloads(transaction: DescribedTransaction, account: bigint, payloads: Uint8Array[]): boolean {
  const { operation } = transaction;
  const steps = operation.op === "atomic" ? operation.steps : [{ account: transaction.account, operation }];
  return (
    steps.length === payloads.length &&
    steps.every(
      (step, index) =>
        step.account === account &&
        step.operation.op !== "unknown" &&
        equalBytes(encodeOperation(step.operation), payloads[index] ?? new Uint8Array()),
    )
  );
}
