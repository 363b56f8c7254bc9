import { Code, ConnectError } from "@connectrpc/connect";
import { InvalidProofError, StaleAnswerError } from "../errors.js";
import type { Seal } from "../protocol/seal.js";
import { LedgerClock } from "./clock.js";

/**
 * A synchronization asks all gateways for their seal up to MAX_SYNC_ROUNDS times, and succeeds once the highest seal
 * has risen in REQUIRED_ADVANCE_COUNT rounds after the first. One rise could be a load balancer's step from one
 * stopped gateway to another.
 */
const MAX_SYNC_ROUNDS = 12;
const REQUIRED_ADVANCE_COUNT = 2;
const SYNC_INTERVAL_MS = 200;

/** A gateway's latest seal. As a report it needs no proof, because it counts only against its sender. */
export type Progress = Pick<Seal, "height" | "timeMs">;

/** Returns the report in a response's headers, which an old gateway omits. */
export function parseProgress(headers: Headers): Progress | undefined {
  const [, height, timeMs] = /^(\d{1,20}) (\d{1,20})/.exec(headers.get("remint-progress") ?? "") ?? [];
  return height && timeMs ? { height: BigInt(height), timeMs: BigInt(timeMs) } : undefined;
}

/** A gateway lacks a height that the client verified only recently, which is no reason to avoid it. */
export class BehindError extends StaleAnswerError {}

export interface FreshnessLimits {
  readonly maxStalenessMs: number;
  /** The time after which a verified height is settled: every healthy gateway has it. */
  readonly maxLagMs: number;
  readonly trustLocalClock: boolean;
}

/** Decides for all calls whether a gateway is stale, from the seals that the client has verified. */
export class Freshness {
  readonly clock = new LedgerClock();
  /** The highest verified height. */
  highestHeight = 0n;
  private settledHeight = 0n;
  private readonly unsettled: { height: bigint; verifiedAtMs: number }[] = [];
  private synchronization: Promise<void> | undefined;
  /** The sealed time at which the latest failed synchronization ended. */
  private stalledTimeMs = -Infinity;

  /** pollSeals yields, for each round, the highest verified height of the ready gateways. */
  constructor(
    readonly limits: FreshnessLimits,
    private readonly pollSeals: () => AsyncIterable<bigint>,
  ) {}

  recordSeal({ height, timeMs }: Seal): void {
    this.clock.recordSeal(Number(timeMs));
    if (height <= this.highestHeight) return;
    this.highestHeight = height;
    this.unsettled.push({ height, verifiedAtMs: performance.now() });
    this.getSettledHeight(); // Bounds the length of unsettled.
  }

  getSettledHeight(): bigint {
    while (this.unsettled[0] && performance.now() - this.unsettled[0].verifiedAtMs >= this.limits.maxLagMs) {
      this.settledHeight = this.unsettled[0].height;
      this.unsettled.shift();
    }
    return this.settledHeight;
  }

  /** Reports whether a latest seal with timeMs agrees with the local clock. */
  isRecent(timeMs: bigint): boolean {
    return Math.abs(this.clock.getLocalTime() - Number(timeMs)) <= this.limits.maxStalenessMs;
  }

  isSynchronizing(): boolean {
    return this.synchronization !== undefined;
  }

  checkHeight(height: bigint, minHeight: bigint): void {
    if (height >= minHeight) return;
    const message = `the gateway has height ${height}, expected at least ${minHeight}`;
    throw height < this.getSettledHeight() ? new StaleAnswerError(message) : new BehindError(message);
  }

  /** Throws if progress is too old or below minHeight. If only the local clock disputes it, it synchronizes first. */
  async checkProgress(progress: Progress | undefined, minHeight: bigint): Promise<void> {
    if (!progress) return;
    const { maxStalenessMs, trustLocalClock } = this.limits;
    const timeMs = Number(progress.timeMs);
    if (!trustLocalClock && this.clock.getLowerBound() - timeMs <= maxStalenessMs && !this.isRecent(progress.timeMs)) {
      if (timeMs > this.stalledTimeMs)
        await (this.synchronization ??= this.synchronizeClock().finally(() => (this.synchronization = undefined)));
      if (timeMs - this.clock.getLocalTime() > maxStalenessMs)
        throw new StaleAnswerError(`height ${progress.height} is ahead of the local clock, and no seal advances`);
    }
    const ageMs = this.clock.getTime() - timeMs;
    if (ageMs > maxStalenessMs) {
      throw new StaleAnswerError(
        `height ${progress.height} is ${ageMs} ms old, expected at most maxStalenessMs=${maxStalenessMs}`,
      );
    }
    this.checkHeight(progress.height, minHeight);
  }

  /** Throws unless seal is the seal of height, is recent, and height is at least minHeight. */
  async checkLatest({ seal, height }: { seal: Seal; height: bigint }, minHeight: bigint): Promise<void> {
    // A later seal would give an old value a recent timestamp.
    if (seal.height !== height)
      throw new InvalidProofError(`the latest answer has a seal at height ${seal.height}, expected ${height}`);
    await this.checkProgress(seal, minHeight);
  }

  /** Throws StaleAnswerError if error is a stale gateway's claim that data does not exist, and otherwise error. */
  async checkAbsence(error: unknown, minHeight: bigint): Promise<never> {
    if (error instanceof ConnectError && (error.code === Code.NotFound || error.code === Code.OutOfRange))
      await this.checkProgress(parseProgress(error.metadata), minHeight);
    throw error;
  }

  /** Corrects the local clock if the highest seal of all gateways advances and still disagrees with it. */
  private async synchronizeClock(): Promise<void> {
    let [highest, advanceCount, roundCount] = [0n, 0, 0];
    for await (const height of this.pollSeals()) {
      if (Math.abs(this.clock.getLocalTime() - this.clock.getLowerBound()) <= this.limits.maxStalenessMs / 2) return;
      if (height > highest) {
        if (highest > 0n && height >= this.getSettledHeight()) advanceCount++;
        highest = height;
      }
      if (advanceCount === REQUIRED_ADVANCE_COUNT) {
        this.clock.adoptLowerBound();
        return;
      }
      if (++roundCount === MAX_SYNC_ROUNDS) break;
      await new Promise((resolve) => setTimeout(resolve, SYNC_INTERVAL_MS));
    }
    this.stalledTimeMs = this.clock.sealedTimeMs;
  }
}
