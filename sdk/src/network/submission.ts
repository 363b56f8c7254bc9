import { Code, ConnectError } from "@connectrpc/connect";
import { hexToBytes } from "@noble/hashes/utils.js";
import { ExpiredError, InvalidProofError, NonceEvictedError, NonceUsedError, RefusalError } from "../errors.js";
import type { Party } from "../protocol/atomic.js";
import { queryNonceStatus } from "../protocol/nonce.js";
import type { Receipt } from "../protocol/receipt.js";
import { listParties, listSteps, type Transaction } from "../protocol/transaction.js";
import type { Gateway } from "./gateway.js";
import { RefusalProver } from "./refusal.js";
import { isRejectionError, RejectionLog } from "./rejections.js";
import { yieldIfBusy } from "./scheduler.js";
import type { Session } from "./session.js";
import { computeRetryDelay, MAX_RETRY_DELAY_MS, waitForDelay, waitForFirst, type Deadline } from "./timing.js";

/** The codes that describe load and not the transaction. */
const TEMPORARY_CODES = ["overloaded", "rate_limited", "unavailable", "congested", "missing_padding"];

/** The result of sending one copy: an executed receipt, a skip or refusal code, or an error. */
type Attempt = { gateway: Gateway } & (
  { receipt: Receipt } | { code: string; retryDelayMs: number; skippedHeight?: bigint } | { error: unknown }
);

/** Whether transaction executes although an expiring transaction has used its nonce. */
function isRevocation(transaction: Transaction): boolean {
  const steps = listSteps(transaction);
  return !transaction.hasExpiringNonce && steps.length === 1 && steps[0]?.operation.op === "revoke";
}

/** Returns the receipt of the execution of the transaction with transactionId, or throws NotFoundError. */
export function fetchReceipt(
  session: Session,
  deadline: Deadline,
  transactionId: string,
  rejectionLog?: RejectionLog,
): Promise<Receipt> {
  const request = async (gateway: Gateway, signal: AbortSignal) => {
    const { outcome } = await gateway.ledger.getReceipt({ transactionId: hexToBytes(transactionId) }, { signal });
    const receipt = session.verifier.verifyReceipt(transactionId, outcome?.receipt ?? new Uint8Array());
    if (receipt.status === "skipped") throw new ConnectError(`only a copy skipped as ${receipt.code}`, Code.NotFound);
    return receipt;
  };
  return session.requestWithFailover(deadline, request, rejectionLog);
}

/**
 * Sends copies of one signed transaction until proofs decide its outcome. The copies share a nonce, so at most
 * one executes. A gateway's refusal, and the receipt of a skipped copy, only prompt verified reads.
 */
export class Submission {
  private readonly attempts = new Map<Gateway, Promise<Attempt>>();
  private readonly startTimeMs = performance.now();
  private readonly refusals: RefusalProver;
  /** Set once a copy may have been ordered without an answer. Later copies then precede new transactions. */
  private isInDoubt = false;

  constructor(
    private readonly session: Session,
    private readonly deadline: Deadline,
    private readonly transaction: Transaction,
  ) {
    this.refusals = new RefusalProver(session, deadline, transaction);
  }

  async waitForReceipt(): Promise<Receipt> {
    const { session, deadline, attempts } = this;
    const startHeight = session.verifier.sealedHeight;
    for (let roundCount = 0; ; roundCount++) {
      // A sole URL may balance several gateways, so it gets another copy although it holds one.
      const tried = new Set(session.gateways.length > 1 ? attempts.keys() : []);
      let delayMs = computeRetryDelay(roundCount);
      // A round ends with one more wait for the open attempts once every gateway has been tried.
      for (let isLast = false; !isLast;) {
        const gateway = session.rankGateways().find((candidate) => !tried.has(candidate));
        isLast = !gateway;
        if (gateway) {
          tried.add(gateway);
          const [previous, next] = [attempts.get(gateway), this.sendCopy(gateway)];
          attempts.set(gateway, previous ? Promise.race([previous, next]) : next);
        } else if (attempts.size === 0) {
          await waitForDelay(delayMs, deadline.signal);
          break;
        }
        const attempt = await this.waitForAttempt(session.hedging.delayMs * (roundCount + 1));
        if (attempt) attempts.delete(attempt.gateway);
        if (attempt && "code" in attempt)
          delayMs = Math.max(delayMs, Math.min(attempt.retryDelayMs, MAX_RETRY_DELAY_MS));
        const receipt = await this.evaluateAttempt(attempt, roundCount);
        if (!receipt) continue;
        if (!attempt) return receipt;
        const bypassed = [...tried].slice(0, [...tried].indexOf(attempt.gateway)).filter((slow) => attempts.has(slow));
        for (const slowGateway of bypassed) slowGateway.recordFailure(new Error("a later copy was answered first"));
        // The receipt of a transaction that was sealed before the call shows nothing about the queue.
        if (receipt.height > startHeight)
          session.hedging.recordExecution(performance.now(), this.startTimeMs, attempt.gateway, bypassed);
        return receipt;
      }
    }
  }

  /** Returns the next result of a copy, or undefined once timeoutMs has passed and another copy is allowed. */
  private async waitForAttempt(timeoutMs: number): Promise<Attempt | undefined> {
    const { session, deadline, attempts } = this;
    for (let delayMs = timeoutMs; ; delayMs = session.hedging.delayMs / 4) {
      const attempt = await waitForFirst(attempts.values(), delayMs, deadline.signal);
      if (attempt || session.hedging.allowHedge(performance.now(), this.startTimeMs, [...attempts.keys()]))
        return attempt;
    }
  }

  private async sendCopy(gateway: Gateway): Promise<Attempt> {
    try {
      const minHeight = this.session.verifier.sealedHeight;
      const input = { bytes: this.transaction.bytes, startTimeMs: this.startTimeMs, isInDoubt: this.isInDoubt };
      const { update, progress } = await gateway.submissions.addEntry(input, this.deadline.signal, input.isInDoubt);
      await yieldIfBusy();
      if (update.case === "refusal" && progress && !TEMPORARY_CODES.includes(update.value.code))
        this.session.freshness.checkHeight(progress.height, minHeight);
      if (update.case === "refusal")
        return { gateway, code: update.value.code.slice(0, 32), retryDelayMs: update.value.retryDelayMs };
      if (update.case !== "outcome") throw new InvalidProofError("the update has neither an outcome nor a refusal");
      const receipt = this.session.verifier.verifyReceipt(this.transaction.id, update.value.receipt);
      return receipt.status === "skipped"
        ? { gateway, code: receipt.code, retryDelayMs: 0, skippedHeight: receipt.height }
        : { gateway, receipt };
    } catch (error) {
      return { gateway, error };
    }
  }

  /** Returns the receipt, throws a proven failure, or returns undefined to continue. attempt is undefined after hedgeDelayMs. */
  private async evaluateAttempt(attempt: Attempt | undefined, roundCount: number): Promise<Receipt | undefined> {
    if (attempt && "receipt" in attempt) return attempt.receipt;
    // This skip is final. The nonce was unused at its height, and no later state lets the operation succeed.
    if (attempt && "code" in attempt && attempt.code === "already_done" && attempt.skippedHeight !== undefined)
      throw new RefusalError(attempt.code, attempt.skippedHeight, "another transaction has done the operation");
    let isRefused = false;
    if (attempt) {
      this.isInDoubt ||=
        "code" in attempt
          ? attempt.code === "outcome_unknown"
          : ConnectError.from(attempt.error).code !== Code.ResourceExhausted;
      isRefused = "code" in attempt && !TEMPORARY_CODES.includes(attempt.code);
      // A gateway that lacks old heights gives this code for a used nonce. The first round tries the others without reads.
      isRefused ||= "code" in attempt && attempt.code === "unavailable" && roundCount > 0;
      const error = "code" in attempt ? new Error(`answered with code ${attempt.code}`) : attempt.error;
      if ("code" in attempt && attempt.skippedHeight !== undefined)
        this.refusals.recordSkip(attempt.code, attempt.skippedHeight);
      const isCongested = "code" in attempt && attempt.code === "congested";
      this.deadline.lastFailure = isCongested ? error : attempt.gateway.recordFailure(error);
    }
    if (!isRefused && this.session.freshness.clock.getTime() <= this.transaction.expiryMs) return undefined;
    try {
      return await this.checkState();
    } catch (error) {
      if (!isRejectionError(error)) throw error;
      this.deadline.lastFailure = error;
      return undefined;
    }
  }

  /** Looks up the receipt of a transaction that can no longer execute. That needs no admission. */
  private async searchReceipt({ account, nonce }: Party, isNonceUsed: boolean): Promise<Receipt> {
    const { id } = this.transaction;
    try {
      return await fetchReceipt(this.session, this.deadline, id, new RejectionLog());
    } catch (cause) {
      if (!isRejectionError(cause)) throw cause;
      if (!isNonceUsed)
        throw new NonceEvictedError(`transaction ${id} expired too long ago to prove whether it executed`, { cause });
      throw new NonceUsedError(
        `nonce ${nonce} of account ${account} is used, and no gateway has a receipt of transaction ${id}`,
        { cause },
      );
    }
  }

  /** Reads the nonce after the accounts, so that an unused nonce shows that this transaction did not change them. */
  private async checkState(): Promise<Receipt | undefined> {
    const { session, deadline, transaction } = this;
    const refusal = await this.refusals.findRefusal();
    const reads = await Promise.all(
      listParties(transaction).map(async (party) => ({
        party,
        ...(await session.readValue(deadline, queryNonceStatus(party.account, party.nonce))),
      })),
    );
    const usedRead = reads.find(({ value }) => (isRevocation(transaction) ? value.isPermanent : value.isUsed));
    const closedRead =
      usedRead ?? reads.find(({ value }) => transaction.hasExpiringNonce && transaction.expiryMs < value.horizonMs);
    if (closedRead) return this.searchReceipt(closedRead.party, usedRead !== undefined);
    const lateRead = reads.find(({ seal }) => seal.timeMs > transaction.expiryMs);
    if (lateRead) {
      throw new ExpiredError(
        `transaction ${transaction.id} will never execute: expiryMs=${transaction.expiryMs} precedes the sealed time ${lateRead.seal.timeMs}`,
      );
    }
    // A copy that another gateway still holds can execute after an unsealed transaction that funds the account.
    if (refusal && this.attempts.size === 0) throw refusal;
    return undefined;
  }
}
