/** Discounts elapsed time by 0.1%, which exceeds the drift of a monotonic clock. */
const DRIFT_FACTOR = 0.999;

/**
 * Estimates the ledger's present time, in Unix milliseconds.
 *
 * A verified seal and the monotonic time since prove a lower bound, which no gateway can raise above the truth. Only
 * the local clock gives an upper bound, so it counts as right until seals contradict it.
 */
export class LedgerClock {
  /** The time of the seal behind the lower bound. */
  sealedTimeMs = -Infinity;
  private verifiedAtMs = 0;
  private offsetMs = 0;

  recordSeal(timeMs: number): void {
    if (timeMs > this.getLowerBound()) [this.sealedTimeMs, this.verifiedAtMs] = [timeMs, performance.now()];
  }

  getLowerBound(): number {
    return this.sealedTimeMs + Math.floor((performance.now() - this.verifiedAtMs) * DRIFT_FACTOR);
  }

  /** Returns the corrected local time. */
  getLocalTime(): number {
    return Date.now() + this.offsetMs;
  }

  getTime(): number {
    return Math.max(this.getLowerBound(), this.getLocalTime());
  }

  /** Corrects the local clock to the lower bound. */
  adoptLowerBound(): void {
    this.offsetMs = this.getLowerBound() - Date.now();
  }
}
