import type { Gateway } from "./gateway.js";

const TRIAL_HEDGES_PER_SECOND = 20;
const TRIAL_HEDGE_BURST = 20;

/**
 * Decides which overdue transactions also go to another gateway. A late outcome alone does not show whether the
 * gateway or the network is slow, and copies make a slow network slower. So only a budget of transactions is hedged
 * as a trial, and the rest follow once their gateways are suspected. Times are those of performance.now.
 */
export class HedgePolicy {
  private tokenCount = TRIAL_HEDGE_BURST;
  private refillTimeMs = 0;
  /** The latest start of a submission that has executed since. */
  private executedStartTimeMs = -Infinity;
  private readonly outcomeTimesMs = new Map<Gateway, number>();
  /** When another gateway last supplied an outcome that was overdue at the key. */
  private readonly bypassTimesMs = new Map<Gateway, number>();

  constructor(readonly delayMs: number) {}

  /** Notes that gateway supplied the receipt of a submission from startTimeMs, which bypassed had received earlier. */
  recordExecution(nowMs: number, startTimeMs: number, gateway: Gateway, bypassed: Gateway[]): void {
    this.executedStartTimeMs = Math.max(this.executedStartTimeMs, startTimeMs);
    this.outcomeTimesMs.set(gateway, nowMs);
    for (const slowGateway of bypassed) this.bypassTimesMs.set(slowGateway, nowMs);
  }

  /** Reports whether a submission from startTimeMs, of which holders have a copy, may send another. */
  allowHedge(nowMs: number, startTimeMs: number, holders: Gateway[]): boolean {
    // A stalled or overloaded network causes no suspicion: it seals in order, and all gateways learn of a seal together.
    const isOvertaken = this.executedStartTimeMs > startTimeMs + this.delayMs / 2;
    const isBypassed = (gateway: Gateway) =>
      (this.bypassTimesMs.get(gateway) ?? -Infinity) >
      Math.max(startTimeMs, (this.outcomeTimesMs.get(gateway) ?? -Infinity) + this.delayMs);
    return isOvertaken || holders.every(isBypassed) || this.takeToken(nowMs);
  }

  private takeToken(nowMs: number): boolean {
    const refillCount = ((nowMs - this.refillTimeMs) * TRIAL_HEDGES_PER_SECOND) / 1000;
    this.tokenCount = Math.min(this.tokenCount + refillCount, TRIAL_HEDGE_BURST);
    this.refillTimeMs = nowMs;
    if (this.tokenCount < 1) return false;
    this.tokenCount--;
    return true;
  }
}
