import { StaleAnswerError } from "../errors.js";

/** The longest gap between the messages of an honest gateway's stream. */
const KEEP_ALIVE_INTERVAL_MS = 500;
export const TICK_INTERVAL_MS = 50;

export interface StallLimits {
  /** An overdue time after which a gateway is suspect. It has failed after twice that, if another one answers. */
  readonly silenceMs: number;
  /**
   * The time without a new seal after which a gateway is suspect. It has failed if it still has none after the same
   * time again, during which the client knew a higher one.
   */
  readonly lagMs: number;
  /** Bounds the doubling interval between probes. */
  readonly maxProbeIntervalMs: number;
}

/**
 * Decides from all Submit streams of a gateway together whether it has failed. A silent or cut-off gateway looks like a
 * stalled ledger or a lost link, where moving transactions would only make copies. So a suspicion causes probes, and
 * only another gateway's answer confirms it. Its clock counts ticks, so a blocked event loop is no silence.
 */
export class StallDetector {
  private nowMs = 0;
  /** The gateway's highest report. */
  private height = 0n;
  /** The times of the latest message and of the latest new seal, and when the next message is due. */
  private messageTimeMs = 0;
  private advanceTimeMs = 0;
  private dueTimeMs = 0;
  /** Whether another gateway has answered a probe since messageTimeMs. */
  private hasWitness = false;
  /** When the suspect gateway was first known to lack a seal. */
  private behindTimeMs = Infinity;
  private probeTimeMs = 0;
  private probeIntervalMs = 0;

  constructor(private readonly limits: StallLimits) {}

  /** Notes a request, which the gateway acknowledges at once. */
  recordRequest(): void {
    this.dueTimeMs = Math.min(this.dueTimeMs, this.nowMs);
  }

  /** Notes a part of a message, which may take long on a busy link. */
  recordBytes(): void {
    this.dueTimeMs = this.nowMs + KEEP_ALIVE_INTERVAL_MS;
    this.hasWitness = false;
  }

  /** Notes a message in which the gateway reports its sealed height. */
  recordMessage(height: bigint): void {
    this.messageTimeMs = this.nowMs;
    this.recordBytes();
    if (height <= this.height) return;
    this.height = height;
    this.advanceTimeMs = this.nowMs;
    this.behindTimeMs = Infinity;
    [this.probeTimeMs, this.probeIntervalMs] = [0, 0];
  }

  recordWitness(): void {
    this.hasWitness = true;
  }

  /** Runs one tick, and returns the gateway's failure or whether to probe. verifiedHeight is the client's highest. */
  advanceClock(verifiedHeight: bigint): Error | "probe" | undefined {
    const { silenceMs, lagMs, maxProbeIntervalMs } = this.limits;
    this.nowMs += TICK_INTERVAL_MS;
    const overdueMs = this.nowMs - this.dueTimeMs;
    const isStandingStill = this.messageTimeMs - this.advanceTimeMs >= lagMs;
    if (overdueMs > 2 * silenceMs && this.hasWitness) return new Error("the gateway is silent while another answers");
    if (this.messageTimeMs - this.behindTimeMs >= lagMs)
      return new StaleAnswerError(`the gateway's seal stands still at height ${this.height}, below that of another`);
    if (isStandingStill && this.behindTimeMs === Infinity && verifiedHeight > this.height) {
      // The probe after lagMs gets the deciding message without waiting for a keep-alive.
      [this.behindTimeMs, this.probeTimeMs] = [this.nowMs, this.nowMs + lagMs];
    }
    if ((!isStandingStill && overdueMs <= silenceMs) || this.nowMs < this.probeTimeMs) return undefined;
    this.probeIntervalMs = Math.min(Math.max(2 * this.probeIntervalMs, lagMs), maxProbeIntervalMs);
    this.probeTimeMs = this.nowMs + this.probeIntervalMs;
    return "probe";
  }
}
