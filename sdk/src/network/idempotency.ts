import { isUnboundBid } from "../bids.js";
import { IdempotencyConflictError } from "../errors.js";
import { deriveNonce } from "../nonces.js";
import { encodeOperation, isEqualOperation, type Operation } from "../protocol/operation.js";
import type { DescribedTransaction } from "../protocol/transaction.js";
import { readNonceWord, visitNonceUses, type ExecutedTransaction } from "./nonce-search.js";
import type { Session } from "./session.js";
import type { Deadline } from "./timing.js";

/** Implements Client.findTransaction. */
export async function findTransaction(
  session: Session,
  deadline: Deadline,
  account: bigint,
  idempotencyKey: string,
  expected?: readonly Operation[],
): Promise<ExecutedTransaction | null> {
  const nonce = deriveNonce(idempotencyKey);
  expected?.forEach((operation) => encodeOperation(operation)); // Rejects an invalid operation before any read.
  const word = await readNonceWord(session, deadline, account, nonce);
  if (!word.isUsed(nonce)) return null;
  const use = `account ${account} used idempotencyKey=${JSON.stringify(idempotencyKey)}`;
  const uses: ExecutedTransaction[] = [];
  const search = { account, missing: new Map([[nonce, word.getMaxUseHeight(nonce)]]), description: use };
  await visitNonceUses(session, deadline, search, (_, executed) => uses.push(executed));
  const [first] = uses as [ExecutedTransaction];
  const { transaction, receipt } = first;
  if (expected && !hasOperations(transaction, account, expected)) {
    throw new IdempotencyConflictError(
      `${use} for another operation: ${transaction.operation.op} in transaction ${transaction.id} at height ${receipt.height}`,
    );
  }
  return first;
}

function hasOperations(transaction: DescribedTransaction, account: bigint, expected: readonly Operation[]): boolean {
  const { operation } = transaction;
  const steps = operation.op === "atomic" ? operation.steps : [{ account: transaction.account, operation }];
  return (
    steps.length === expected.length &&
    expected.every((next, index) => {
      const step = steps[index];
      if (step?.account !== account) return false;
      // bindBid has chosen the end time of the first attempt.
      const executed =
        isUnboundBid(next) && step.operation.op === "place_bid" ? { ...step.operation, endTimeMs: 0n } : step.operation;
      return isEqualOperation(executed, next);
    })
  );
}
