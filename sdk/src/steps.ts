// The transactions of a Settler and an Opener.
import type { Client, SubmitOptions } from "./client.js";
import { RemintError } from "./errors.js";
import { waitForDelay } from "./network/timing.js";
import { MAX_STEPS } from "./protocol/atomic.js";
import type { Signer } from "./protocol/key.js";
import { getDefinition, type Operation } from "./protocol/operation.js";
import type { OutcomeCode, Receipt } from "./protocol/receipt.js";
import type { Uint64 } from "./protocol/wire.js";

/** A costly operation is sent again with prepayCost after this many checks in which the ledger has sealed further heights. */
const PREPAYMENT_CHECK_COUNT = 3;
const PREPAYMENT_CHECK_INTERVAL_MS = 700;

/**
 * Returns the operations of an atomic transaction that pays for the seal check of a draw_raffle or a reveal_packs with 16
 * fees. Other seal checks in its chunk cannot delay it. It needs rules version 6.
 */
export function prepayCost(operation: Operation): Operation[] {
  return [...Array.from({ length: MAX_STEPS - 1 }, () => ({ op: "revoke" }) as const), operation];
}

export interface Sender<Account = Uint64> {
  client: Client;
  account: Account;
  signer: Signer;
  options: SubmitOptions;
}

/** It does not count the time of an outage, in which a prepayment would be wasted. */
async function prepayLater({ client, account, signer, options }: Sender, operation: Operation, signal: AbortSignal) {
  for (let count = 0, height = 0n; count < PREPAYMENT_CHECK_COUNT;) {
    await waitForDelay(PREPAYMENT_CHECK_INTERVAL_MS, signal);
    const answer = await client.getFunds({ signal });
    if (answer.height > height) [count, height] = [count + 1, answer.height];
  }
  const transaction = await client.signAtomic(account, signer, prepayCost(operation), { sponsor: options.sponsor });
  signal.throwIfAborted();
  await options.onSigned?.(transaction);
  return client.submitTransaction(transaction, { signal });
}

/** Adds a transaction with prepayCost if the ledger passes over operation. */
async function submitCostly(sender: Sender, operation: Operation): Promise<Receipt> {
  const { client, account, signer, options } = sender;
  const controller = new AbortController();
  const abort = () => {
    controller.abort(options.signal?.reason);
  };
  options.signal?.throwIfAborted();
  options.signal?.addEventListener("abort", abort);
  const first = client.submitOperation(account, signer, operation, { ...options, signal: controller.signal });
  // After any error, such as that of earlier rules, only the first transaction remains.
  const second = prepayLater(sender, operation, controller.signal).then(
    (receipt) => (receipt.status === "skipped" ? first : receipt),
    () => first,
  );
  return Promise.race([first, second]).finally(() => {
    options.signal?.removeEventListener("abort", abort);
    abort();
  });
}

/** Throws if operation fails with another code than expectedCodes. */
export async function submitStep(sender: Sender, operation: Operation, expectedCodes: OutcomeCode[]): Promise<Receipt> {
  const { client, account, signer, options } = sender;
  const receipt = await (getDefinition(operation.op).isCostly
    ? submitCostly(sender, operation)
    : client.submitOperation(account, signer, operation, options));
  if (receipt.status !== "ok" && !expectedCodes.includes(receipt.code))
    throw new RemintError(`${operation.op} is ${receipt.status} with ${receipt.code}`);
  return receipt;
}
