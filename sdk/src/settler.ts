import { SUBMIT_OPTIONS, type Client, type SubmitOptions } from "./client.js";
import { RemintError } from "./errors.js";
import type { CallOptions } from "./network/session.js";
import { waitForDelay } from "./network/timing.js";
import { checkOptions } from "./options.js";
import type { Signer } from "./protocol/key.js";
import type { Operation } from "./protocol/operation.js";
import { DRAW_WINDOW_MS, makeSettlement, queryRaffle, type Raffle } from "./protocol/raffle.js";
import type { OutcomeCode } from "./protocol/receipt.js";
import { convertUint64, type Uint64 } from "./protocol/wire.js";
import { SettlementPlan } from "./settlement-plan.js";
import { submitStep } from "./steps.js";

/** Bounds the time for which signing blocks the event loop to about half a second. */
const MAX_SETTLEMENTS_IN_FLIGHT = 512;
const SEAL_POLL_INTERVAL_MS = 100;
/** Bounds a wait for other Settlers, so that a slow one delays nobody for longer. */
const MAX_STANDBY_MS = 30_000;
/** A waiting Settler takes over after a random time in this range without progress, so that few do so at once. */
const MIN_TAKEOVER_DELAY_MS = 2000;
const MAX_TAKEOVER_DELAY_MS = 8000;
/** The number of Settlers of which one has a drawDelay of 0, on average. */
const DELAY_SPREAD = 256;
/** The time after which other Settlers see a step. */
const ASSUMED_SEAL_DELAY_MS = 1000;

/**
 * Returns a random time up to maxDelayMs, whose distribution function grows exponentially. The expected number of Settlers
 * that follow the first one within a given time thus hardly depends on their count, while that is below DELAY_SPREAD.
 */
const drawDelay = (maxDelayMs: number) =>
  (maxDelayMs * Math.log(Math.max(1, DELAY_SPREAD * Math.random()))) / Math.log(DELAY_SPREAD);

/** Returns the wait before a raffle's first step. Other Settlers then repeat it about once for every 6 necessary fees. */
const drawStartDelay = (entryCount: bigint) =>
  drawDelay((ASSUMED_SEAL_DELAY_MS * Math.log(DELAY_SPREAD)) / Math.log(1 + (Number(entryCount) + 2) / 6));

const drawTakeoverDelay = () => MIN_TAKEOVER_DELAY_MS + drawDelay(MAX_TAKEOVER_DELAY_MS - MIN_TAKEOVER_DELAY_MS);

const isDrawnOrCanceled = (raffle: Raffle) => raffle.seed !== null || raffle.isCanceled;
const isSettled = (raffle: Raffle) => raffle.settledCount >= raffle.entryCount;

/**
 * Sends the transactions that settle raffles. Any account can be a settler, and pays one fee per transaction. The methods
 * skip the steps that have been done, so they can be repeated after an error or run concurrently with another Settler's.
 */
export class Settler {
  private readonly readOptions: CallOptions;

  /** options applies to each read and transaction. */
  constructor(
    private readonly client: Client,
    private readonly account: Uint64,
    private readonly signer: Signer,
    private readonly options: SubmitOptions = {},
  ) {
    checkOptions(options, SUBMIT_OPTIONS);
    this.readOptions = { timeoutMs: options.timeoutMs, signal: options.signal };
  }

  /**
   * Closes and draws the raffle drop, and returns its drawn or canceled state. It throws before the end time, and
   * cancels a raffle that is still undrawn 30 days after it. So that few Settlers pay for the same step, it first waits
   * a random time: up to 2 s for 100 entries, 5 s for 10, and 20 s for none.
   */
  async drawRaffle(drop: Uint64): Promise<Raffle> {
    return (await this.advanceToDraw(drop)).raffle;
  }

  /**
   * Is drawRaffle, and also reports whether the last close, draw or cancellation that it sent succeeded. Any other call
   * leaves the next steps to that one, as long as it makes progress.
   */
  private async advanceToDraw(drop: Uint64): Promise<{ raffle: Raffle; isLeader: boolean }> {
    let isLeader = false;
    let hasWaited = false;
    let hasDelayedStart = false;
    for (;;) {
      const { raffle, timeMs } = await this.readRaffle(drop);
      if (isDrawnOrCanceled(raffle)) return { raffle, isLeader };
      const isExpired = timeMs >= raffle.endTimeMs + DRAW_WINDOW_MS;
      if ((isExpired || (raffle.closeHeight === null && timeMs >= raffle.endTimeMs)) && !hasDelayedStart) {
        hasDelayedStart = true;
        const hasAdvanced = (next: Raffle) => next.closeHeight !== raffle.closeHeight || next.isCanceled;
        await this.waitForOthers(drop, drawStartDelay(raffle.entryCount), hasAdvanced);
      } else if (isExpired) {
        isLeader = await this.sendOperation({ op: "end_drop", drop }, "drop_ended");
      } else if (raffle.closeHeight !== null && !isLeader && !hasWaited) {
        hasWaited = true;
        await this.waitForOthers(drop, drawTakeoverDelay(), isDrawnOrCanceled);
      } else if (raffle.closeHeight !== null) {
        const { encoding } = await this.client.getSeal(raffle.closeHeight, this.readOptions);
        isLeader = await this.sendOperation({ op: "draw_raffle", drop, seal: encoding }, "already_drawn", "drop_ended");
      } else if (timeMs >= raffle.endTimeMs) {
        isLeader = await this.sendOperation({ op: "close_raffle", drop }, "raffle_closed", "drop_ended");
      } else if (this.client.getTime() >= raffle.endTimeMs) {
        await this.waitForPoll();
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

  private waitForPoll(): Promise<void> {
    return waitForDelay(SEAL_POLL_INTERVAL_MS, this.options.signal ?? new AbortController().signal);
  }

  /** Returns the raffle once isDone holds, its settledCount has not grown for takeoverDelayMs, or after MAX_STANDBY_MS. */
  private async waitForOthers(
    drop: Uint64,
    takeoverDelayMs: number,
    isDone: (raffle: Raffle) => boolean,
  ): Promise<Raffle> {
    const startTimeMs = performance.now();
    for (let progressTimeMs = startTimeMs, settledCount = 0n; ;) {
      const { raffle } = await this.readRaffle(drop);
      const nowMs = performance.now();
      if (raffle.settledCount > settledCount) [progressTimeMs, settledCount] = [nowMs, raffle.settledCount];
      if (isDone(raffle) || nowMs - progressTimeMs > takeoverDelayMs || nowMs - startTimeMs > MAX_STANDBY_MS)
        return raffle;
      await this.waitForPoll();
    }
  }

  /** Awards or refunds entry. raffle is the result of drawRaffle. */
  async settleEntry(raffle: Raffle, entry: Uint64): Promise<void> {
    const index = convertUint64("entry", entry);
    if (index >= raffle.entryCount)
      throw new RangeError(`entry=${index}, but drop ${raffle.drop} has ${raffle.entryCount} entries`);
    await this.settleIfPending(raffle, index, raffle.settledCount > 0n);
  }

  /**
   * Calls drawRaffle, settles every entry and returns the final state. Up to 100 concurrent Settlers together pay up to
   * about a quarter more fees on average, or about 5 fees more if they take over a small raffle. The call that draws the
   * raffle settles it. Any other waits until the raffle has made no progress for 2 to 8 s, or for 30 s in all, and they
   * then divide the remaining entries.
   */
  async settleRaffle(drop: Uint64): Promise<Raffle> {
    const drawn = await this.advanceToDraw(drop);
    let raffle = drawn.isLeader ? drawn.raffle : await this.waitForOthers(drop, drawTakeoverDelay(), isSettled);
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

  /** Reports whether its own transaction settled entry. If mayBeSettled, a read precedes the fee. */
  private async settleIfPending(raffle: Raffle, entry: bigint, mayBeSettled: boolean): Promise<boolean> {
    if (mayBeSettled && (await this.client.getEntry(raffle.drop, entry, this.readOptions)).value?.status !== "pending")
      return false;
    return this.sendOperation(makeSettlement(raffle, entry), "already_settled");
  }

  /** Reports whether operation succeeded. Throws if it fails with another code than expectedCodes. */
  private async sendOperation(operation: Operation, ...expectedCodes: OutcomeCode[]): Promise<boolean> {
    const { client, account, signer, options } = this;
    return (await submitStep({ client, account, signer, options }, operation, expectedCodes)).status === "ok";
  }
}
