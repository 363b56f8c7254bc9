import { Code, ConnectError } from "@connectrpc/connect";
import { describeError, InvalidProofError, StaleAnswerError } from "../errors.js";
import type { Seal } from "../protocol/seal-fields.js";
import { LedgerClock, readInstant } from "./clock.js";

/** The time after a challenge during which its result stands. */
const CHALLENGE_INTERVAL_MS = 1000;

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
  readonly clock: LedgerClock;
  /** The highest verified height. */
  highestHeight = 0n;
  private settledHeight = 0n;
  private readonly unsettled: { height: bigint; verifiedAtMs: number }[] = [];
  /** The latest challenge, which concurrent calls share. It is pending while challengeEndMs is Infinity. */
  private challenge = Promise.resolve();
  private challengeEndMs = -Infinity;

  /** requestTime returns the verified time of a proof for a new challenge. */
  constructor(
    readonly limits: FreshnessLimits,
    private readonly requestTime: () => Promise<bigint>,
  ) {
    this.clock = new LedgerClock(limits.maxStalenessMs);
  }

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

  isChallengePending(): boolean {
    return this.challengeEndMs === Infinity;
  }

  checkHeight(height: bigint, minHeight: bigint): void {
    if (height >= minHeight) return;
    const message = `the gateway has height ${height}, expected at least ${minHeight}`;
    throw height < this.getSettledHeight() ? new StaleAnswerError(message) : new BehindError(message);
  }

  /** Throws if progress is too old or below minHeight. */
  async checkProgress(progress: Progress | undefined, minHeight: bigint): Promise<void> {
    if (!progress) return;
    const timeMs = Number(progress.timeMs);
    if (!(await this.confirmRecency(timeMs))) {
      throw new StaleAnswerError(
        `height ${progress.height} is ${this.clock.getTime() - timeMs} ms old, ` +
          `expected at most maxStalenessMs=${this.limits.maxStalenessMs}`,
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

  /** Reports whether a seal with timeMs is recent. If earlier time proofs leave that open, it waits for another. */
  private async confirmRecency(timeMs: number): Promise<boolean> {
    if (this.clock.isOutdated(timeMs)) return false;
    if (this.limits.trustLocalClock) return Date.now() - timeMs <= this.limits.maxStalenessMs;
    if (this.clock.isProvenRecent(timeMs)) return true;
    if (performance.now() - this.challengeEndMs > CHALLENGE_INTERVAL_MS) this.challenge = this.proveTime();
    try {
      await this.challenge;
    } catch (error) {
      throw new StaleAnswerError(
        `the latest seal has time ${timeMs} and the local clock ${Date.now()}, ` +
          `and no gateway proves the time: ${describeError(error)}`,
      );
    }
    return this.clock.isProvenRecent(timeMs);
  }

  private async proveTime(): Promise<void> {
    this.challengeEndMs = Infinity;
    const sent = readInstant();
    try {
      this.clock.recordProof(Number(await this.requestTime()), sent);
    } finally {
      this.challengeEndMs = performance.now();
    }
  }
}
