import type { Client, SubmitOptions } from "./client.js";
import { RemintError } from "./errors.js";
import { waitForDelay } from "./network/timing.js";
import type { Signer } from "./protocol/key.js";
import type { Operation } from "./protocol/operation.js";
import { DRAW_WINDOW_MS, makeSettlement, queryRaffle, type Raffle } from "./protocol/raffle.js";
import type { OutcomeCode } from "./protocol/receipt.js";
import { convertUint64, type Uint64 } from "./protocol/wire.js";

/** Bounds the time for which signing blocks the event loop to about half a second. */
const MAX_SETTLEMENTS_IN_FLIGHT = 512;
const SEAL_POLL_INTERVAL_MS = 100;

/**
 * Sends the transactions that settle raffles. Any account can be a settler, and pays one fee per transaction. The methods
 * skip the steps that have been done, so they can be repeated after an error or run concurrently with another Settler's.
 */
export class Settler {
  /** options applies to each read and transaction. */
  constructor(
    private readonly client: Client,
    private readonly account: Uint64,
    private readonly signer: Signer,
    private readonly options: SubmitOptions = {},
  ) {}

  /**
   * Closes and draws the raffle drop, and returns its drawn or canceled state. It throws before the end time, and
   * cancels a raffle that is still undrawn 30 days after it.
   */
  async drawRaffle(drop: Uint64): Promise<Raffle> {
    for (;;) {
      const { value: raffle, height, seal } = await this.client.readValue(queryRaffle(drop), this.options);
      if (!raffle) throw new RemintError(`no such raffle: drop=${drop} at height=${height}`);
      if (raffle.seed !== null || raffle.isCanceled) return raffle;
      if (seal.timeMs >= raffle.endTimeMs + DRAW_WINDOW_MS) {
        await this.sendOperation({ op: "end_drop", drop }, "drop_ended");
      } else if (raffle.closeHeight !== null) {
        const { encoding } = await this.client.getSeal(raffle.closeHeight, this.options);
        await this.sendOperation({ op: "draw_raffle", drop, seal: encoding }, "already_drawn", "drop_ended");
      } else if (seal.timeMs >= raffle.endTimeMs) {
        await this.sendOperation({ op: "close_raffle", drop }, "raffle_closed", "drop_ended");
      } else if (this.client.getTime() >= raffle.endTimeMs) {
        await waitForDelay(SEAL_POLL_INTERVAL_MS, this.options.signal ?? new AbortController().signal);
      } else {
        throw new RemintError(`raffle_open: drop ${drop} takes entries until endTimeMs=${raffle.endTimeMs}`);
      }
    }
  }

  /** Awards or refunds entry. raffle is the result of drawRaffle. */
  async settleEntry(raffle: Raffle, entry: Uint64): Promise<void> {
    const index = convertUint64("entry", entry);
    if (index >= raffle.entryCount)
      throw new RangeError(`entry=${index}, but drop ${raffle.drop} has ${raffle.entryCount} entries`);
    if (
      raffle.settledCount > 0n &&
      (await this.client.getEntry(raffle.drop, index, this.options)).value?.status !== "pending"
    )
      return;
    await this.sendOperation(makeSettlement(raffle, index), "already_settled");
  }

  /** Calls drawRaffle, settles every entry and returns the final state. */
  async settleRaffle(drop: Uint64): Promise<Raffle> {
    const raffle = await this.drawRaffle(drop);
    if (raffle.settledCount === raffle.entryCount) return raffle;
    let nextEntry = 0n;
    const settleEntries = async () => {
      while (nextEntry < raffle.entryCount) await this.settleEntry(raffle, nextEntry++);
    };
    try {
      await Promise.all(Array.from({ length: MAX_SETTLEMENTS_IN_FLIGHT }, settleEntries));
    } finally {
      nextEntry = raffle.entryCount;
    }
    return this.drawRaffle(drop);
  }

  /** Throws unless operation succeeds or fails with one of expectedCodes. */
  private async sendOperation(operation: Operation, ...expectedCodes: OutcomeCode[]): Promise<void> {
    const { status, code } = await this.client.submitOperation(this.account, this.signer, operation, this.options);
    if (status !== "ok" && !expectedCodes.includes(code))
      throw new RemintError(`${operation.op} is ${status} with ${code}`);
  }
}
