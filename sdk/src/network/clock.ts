/** Bounds the drift of the local clocks, as a fraction of the elapsed time. */
const MAX_DRIFT = 0.001;
/** The greatest difference between its own clock and a time that a consensus node signs. */
export const TIME_TOLERANCE_MS = 2000;

/** A reading of the two local clocks. The first can jump, and the second may stand still during a suspension. */
export interface Instant {
  readonly wallMs: number;
  readonly monotonicMs: number;
}

export function readInstant(): Instant {
  return { wallMs: Date.now(), monotonicMs: performance.now() };
}

/** A ledger time with the instant at which it held. */
interface Anchor extends Instant {
  readonly ledgerMs: number;
}

/**
 * Bounds the ledger's present time, in Unix milliseconds.
 *
 * Verified seals and time proofs give a lower bound, which no gateway can raise above the truth. The upper bound is the
 * latest time proof, because replayed seals can agree with a slow local clock. Drift widens both bounds, so it can cause
 * another proof but never makes a seal look newer.
 */
export class LedgerClock {
  private lower: Anchor | undefined;
  private upper: Anchor | undefined;
  private isLocalClockWrong = false;

  constructor(private readonly maxStalenessMs: number) {}

  recordSeal(timeMs: number): void {
    this.raiseLowerBound(timeMs);
    if (timeMs - Date.now() > this.maxStalenessMs) this.isLocalClockWrong = true;
  }

  /** Notes that the consensus nodes signed timeMs after the instant sent. */
  recordProof(timeMs: number, sent: Instant): void {
    this.raiseLowerBound(timeMs - TIME_TOLERANCE_MS);
    this.upper = { ...sent, ledgerMs: timeMs + TIME_TOLERANCE_MS };
    this.isLocalClockWrong = Date.now() < timeMs - TIME_TOLERANCE_MS || Date.now() > this.getUpperBound();
  }

  /** Reports a proof that a seal with timeMs is older than maxStalenessMs. */
  isOutdated(timeMs: number): boolean {
    return this.getLowerBound() - timeMs > this.maxStalenessMs;
  }

  /**
   * Reports whether a time proof shows that a seal with timeMs is no older than maxStalenessMs. A local clock that agrees
   * with the proof decides within the proof's uncertainty, so that maxStalenessMs may be below that.
   */
  isProvenRecent(timeMs: number): boolean {
    const uncertaintyMs = this.isRecentLocally(timeMs) ? 2 * TIME_TOLERANCE_MS : 0;
    return this.getUpperBound() - timeMs <= this.maxStalenessMs + uncertaintyMs;
  }

  /** isProvenRecent for decisions about failover, which may rely on a local clock that nothing contradicts. */
  isRecent(timeMs: number): boolean {
    return this.isRecentLocally(timeMs) || this.isProvenRecent(timeMs);
  }

  private isRecentLocally(timeMs: number): boolean {
    return !this.isLocalClockWrong && Math.abs(Date.now() - timeMs) <= this.maxStalenessMs;
  }

  /** Returns the local time, limited to the proven bounds. */
  getTime(): number {
    if (!this.isLocalClockWrong || !this.upper) return Math.max(this.getLowerBound(), Date.now());
    // A step of the wall clock is either a suspension or a correction, and only the former is elapsed time.
    const earliestMs = this.upper.ledgerMs + Math.floor(performance.now() - this.upper.monotonicMs) - TIME_TOLERANCE_MS;
    return Math.max(this.getLowerBound(), earliestMs, Math.min(Date.now(), this.getUpperBound() - TIME_TOLERANCE_MS));
  }

  private raiseLowerBound(ledgerMs: number): void {
    if (ledgerMs > this.getLowerBound()) this.lower = { ...readInstant(), ledgerMs };
  }

  private getLowerBound(): number {
    if (!this.lower) return -Infinity;
    return this.lower.ledgerMs + Math.floor((performance.now() - this.lower.monotonicMs) * (1 - MAX_DRIFT));
  }

  private getUpperBound(): number {
    if (!this.upper) return Infinity;
    const elapsedMs = Math.max(performance.now() - this.upper.monotonicMs, Date.now() - this.upper.wallMs);
    return this.upper.ledgerMs + Math.ceil(elapsedMs * (1 + MAX_DRIFT));
  }
}
