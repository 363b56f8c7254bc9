// The transactions of a Settler and an Opener.
import { RefusalError, RemintError } from "./errors.js";
import type { Operation } from "./protocol/operation.js";
import type { OutcomeCode, Receipt } from "./protocol/receipt.js";
import type { Sender } from "./sender.js";

function checkReceipt({ op }: Operation, receipt: Receipt, expectedCodes: OutcomeCode[]): Receipt {
  if (receipt.status !== "ok" && !expectedCodes.includes(receipt.code))
    throw new RemintError(`${op} is ${receipt.status} with ${receipt.code}`);
  return receipt;
}

/** Throws unless operation succeeds or fails with one of expectedCodes. */
export async function submitStep(
  { client, account, signer, options }: Sender,
  operation: Operation,
  expectedCodes: OutcomeCode[] = [],
): Promise<Receipt> {
  return checkReceipt(operation, await client.submitOperation(account, signer, operation, options), expectedCodes);
}

/**
 * Sends an operation for which other senders may race, and reports whether its own transaction did it. Throws if it
 * fails with another code than expectedCodes.
 */
export async function submitSharedStep(
  { client, account, signer, options }: Sender,
  operation: Operation,
  expectedCodes: OutcomeCode[],
): Promise<boolean> {
  try {
    const receipt = await client.submitOperation(account, signer, operation, { ...options, isConditional: true });
    return checkReceipt(operation, receipt, expectedCodes).status === "ok";
  } catch (error) {
    if (error instanceof RefusalError && error.code === "already_done") return false;
    throw error;
  }
}
