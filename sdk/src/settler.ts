import { SUBMIT_OPTIONS, type Client } from "./client.js";
import { RemintError } from "./errors.js";
import type { CallOptions } from "./network/session.js";
import { waitForDelay } from "./network/timing.js";
import { copyOptions } from "./options.js";
import type { Signer } from "./protocol/key.js";
import type { Operation } from "./protocol/operation.js";
import { DRAW_WINDOW_MS, makeSettlement, queryRaffle, type Raffle } from "./protocol/raffle.js";
import type { OutcomeCode } from "./protocol/receipt.js";
import { convertUint64, type Uint64 } from "./protocol/wire.js";
import { SettlementPlan } from "./settlement-plan.js";
import type { SubmitOptions } from "./sender.js";
import { submitSharedStep } from "./steps.js";

/** Bounds the time for which signing blocks the event loop to about half a second. */
const MAX_SETTLEMENTS_IN_FLIGHT = 512;
const SEAL_POLL_INTERVAL_MS = 100;

const isDrawnOrCanceled = (raffle: Raffle) => raffle.seed !== null || raffle.isCanceled;
const isSettled = (raffle: Raffle) => raffle.settledCount >= raffle.entryCount;

/**
 * Sends the transactions that settle raffles. Any account can be a settler, and pays one fee per transaction. The methods
 * skip the steps that have been done, so they can be repeated after an error or run concurrently with another Settler's.
 */
export class Settler {
  private readonly options: SubmitOptions;
  private readonly readOptions: CallOptions;

  /** options applies to each read and transaction. */
  constructor(
    private readonly client: Client,
    private readonly account: Uint64,
    private readonly signer: Signer,
    options: SubmitOptions = {},
  ) {
    this.options = options = copyOptions(options, SUBMIT_OPTIONS);
    this.readOptions = { timeoutMs: options.timeoutMs, signal: options.signal };
  }

  /**
   * Closes and draws the raffle drop, and returns its drawn or canceled state. It throws before the end time, and
   * cancels a raffle that is still undrawn 30 days after it.
   */
  async drawRaffle(drop: Uint64): Promise<Raffle> {
    for (;;) {
      const { raffle, timeMs } = await this.readRaffle(drop);
      if (isDrawnOrCanceled(raffle)) return raffle;
      if (timeMs >= raffle.endTimeMs + DRAW_WINDOW_MS) {
        await this.sendOperation({ op: "end_drop", drop }, "drop_ended");
      } else if (raffle.closeHeight !== null) {
        const { encoding } = await this.client.getSeal(raffle.closeHeight, this.readOptions);
        await this.sendOperation({ op: "draw_raffle", drop, seal: encoding }, "already_drawn", "drop_ended");
      } else if (timeMs >= raffle.endTimeMs) {
        await this.sendOperation({ op: "close_raffle", drop }, "raffle_closed", "drop_ended");
      } else if (this.client.getTime() >= raffle.endTimeMs) {
        await waitForDelay(SEAL_POLL_INTERVAL_MS, this.options.signal ?? new AbortController().signal);
      } else {
        throw new RemintError(`raffle_open: drop ${drop} takes entries until endTimeMs=${raffle.endTimeMs}`);
      }
    }
  }

  private async readRaffle(drop: Uint64): Promise<{ raffle: Raffle; timeMs: bigint }> {
    const { value: raffle, height, seal } = await this.client.readValue(queryRaffle(drop), this.readOptions);
    if (!raffle) throw new RemintError(`no such raffle: drop=${drop} at height=${height}`);
    return { raffle, timeMs: seal.timeMs };
  }

  /** Awards or refunds entry. raffle is the result of drawRaffle. */
  async settleEntry(raffle: Raffle, entry: Uint64): Promise<void> {
    const index = convertUint64("entry", entry);
    if (index >= raffle.entryCount)
      throw new RangeError(`entry=${index}, but drop ${raffle.drop} has ${raffle.entryCount} entries`);
    await this.settleIfPending(raffle, index, raffle.settledCount > 0n);
  }

  /**
   * Calls drawRaffle, settles every entry and returns the final state. Concurrent Settlers divide the entries. From
   * rules version 6 on, only the first one to send a step pays for it.
   */
  async settleRaffle(drop: Uint64): Promise<Raffle> {
    let raffle = await this.drawRaffle(drop);
    const plan = new SettlementPlan(raffle.entryCount, MAX_SETTLEMENTS_IN_FLIGHT);
    let totalOwnCount = 0;
    while (!isSettled(raffle) && plan.remainingCount > 0) {
      const previous = raffle;
      const mayBeSettled = previous.settledCount > totalOwnCount;
      const results = await Promise.all(
        plan.takeBatch().map((entry) => this.settleIfPending(previous, entry, mayBeSettled)),
      );
      const ownCount = results.filter(Boolean).length;
      raffle = await this.drawRaffle(drop);
      totalOwnCount += ownCount;
      plan.recordBatch(ownCount, Number(raffle.settledCount - previous.settledCount));
    }
    return raffle;
  }

  /** Reports whether its own transaction settled entry. If mayBeSettled, a read precedes the transaction. */
  private async settleIfPending(raffle: Raffle, entry: bigint, mayBeSettled: boolean): Promise<boolean> {
    if (mayBeSettled && (await this.client.getEntry(raffle.drop, entry, this.readOptions)).value?.status !== "pending")
      return false;
    return this.sendOperation(makeSettlement(raffle, entry), "already_settled");
  }

  /** Reports whether operation succeeded. Throws if it fails with another code than expectedCodes. */
  private sendOperation(operation: Operation, ...expectedCodes: OutcomeCode[]): Promise<boolean> {
    const { client, account, signer, options } = this;
    return submitSharedStep({ client, account, signer, options }, operation, expectedCodes);
  }
}
