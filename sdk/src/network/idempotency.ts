import { equalBytes } from "@noble/curves/utils.js";
import { IdempotencyConflictError } from "../errors.js";
import { deriveNonce } from "../nonces.js";
import { encodeOperation, type Operation } from "../protocol/operation.js";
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
  const [nonce, payloads] = [deriveNonce(idempotencyKey), expected?.map(encodeOperation)];
  const word = await readNonceWord(session, deadline, account, nonce);
  if (!word.isUsed(nonce)) return null;
  const use = `account ${account} used idempotencyKey=${JSON.stringify(idempotencyKey)}`;
  const uses: ExecutedTransaction[] = [];
  const search = { account, missing: new Map([[nonce, word.getMaxUseHeight(nonce)]]), description: use };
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
