import { equalBytes } from "@noble/curves/utils.js";
import { IdempotencyConflictError, InvalidProofError, NonceUsedError } from "../errors.js";
import { deriveNonce } from "../nonces.js";
import { queryNonce } from "../protocol/nonce.js";
import { encodeOperation, type Operation } from "../protocol/operation.js";
import type { Receipt } from "../protocol/receipt.js";
import { describeTransaction, listParties, type DescribedTransaction } from "../protocol/transaction.js";
import { readValueProof } from "../protocol/value.js";
import type { Gateway } from "./gateway.js";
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
  const query = queryNonce(account, nonce);
  const { value: isUsed, proofs } = await session.readValue(deadline, query);
  if (!isUsed) return null;
  const maxHeight = query.keys
    .map((key, index) => readValueProof(proofs[index] ?? new Uint8Array(), key).leaf.height)
    .reduce((a, b) => (a > b ? a : b));

  // The history is only a hint, because the receipt proves the use.
  const searchHistory = async (gateway: Gateway, signal: AbortSignal) => {
    for (let cursor = String(maxHeight); cursor !== "";) {
      const request = { account, page: { cursor }, withReceipts: true };
      const response = await gateway.storefront.listTransactions(request, { signal });
      for (const row of response.events) {
        const transaction = describeTransaction(row.transaction);
        if (!listParties(transaction).some((party) => party.account === account && party.nonce === nonce)) continue;
        const receipt = session.verifier.verifyReceipt(transaction.id, row.outcome?.receipt ?? new Uint8Array());
        if (receipt.status !== "skipped") return { transaction, receipt };
      }
      cursor = response.nextCursor;
    }
    throw new InvalidProofError(`the history of account ${account} omits the use of nonce ${nonce}`);
  };
  const use = `account ${account} used idempotencyKey=${JSON.stringify(idempotencyKey)}`;
  const first = await session.requestWithFailover(deadline, searchHistory).catch((cause: unknown) => {
    if (!isRejectionError(cause)) throw cause;
    throw new NonceUsedError(`${use} by height ${maxHeight}, but its transaction is unavailable`, { cause });
  });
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
