import type { Client } from "@connectrpc/connect";
import type { LedgerService } from "../generated/remint/v1/ledger_pb.js";
import type { Verifier } from "../verifier.js";
import { StallDetector, TICK_INTERVAL_MS, type StallLimits } from "./stalls.js";
import { runWithDeadline, waitForDelay } from "./timing.js";

/** A gateway is suspect after silenceTimeoutMs or hedgeDelayMs, divided by this. */
const SUSPICION_DIVISOR = 10;

/** What a Prober needs of a Gateway. */
interface ProbedGateway {
  readonly ledger: Client<typeof LedgerService>;
  readonly responseTimeMs: number;
  probeResponse(): Promise<unknown>;
  avoidFor(durationMs: number): void;
  isAvoided(): boolean;
  reconnect(): void;
  abandonQueues(error: Error): void;
}

/** The open Submit streams of one gateway. */
interface Watch {
  readonly detector: StallDetector;
  readonly controller: AbortController;
  readonly timer: ReturnType<typeof setInterval>;
  streamCount: number;
}

/** One Submit stream under a Prober. signal aborts, with the reason, if the gateway fails. */
export interface WatchedStream {
  readonly signal: AbortSignal;
  recordBytes(): void;
  recordMessage(height: bigint): void;
  closeStream(): void;
}

/** Asks gateways for their seals in the background, to tell a failed gateway from a stalled ledger. */
export class Prober {
  private readonly limits: StallLimits;
  private readonly watches = new Map<ProbedGateway, Watch>();
  private nextProbeTimeMs = 0;
  private probeCount = 0;
  private survey: Promise<void> | undefined;

  constructor(
    private readonly verifier: Verifier,
    private readonly listGateways: () => readonly ProbedGateway[],
    private readonly silenceTimeoutMs: number,
    private readonly hedgeDelayMs: number,
  ) {
    this.limits = {
      silenceMs: silenceTimeoutMs / SUSPICION_DIVISOR,
      lagMs: hedgeDelayMs / SUSPICION_DIVISOR,
      maxProbeIntervalMs: hedgeDelayMs,
    };
  }

  watchStream(gateway: ProbedGateway): WatchedStream {
    const watch = this.watches.get(gateway) ?? this.startWatch(gateway);
    watch.streamCount++;
    watch.detector.recordRequest();
    return {
      signal: watch.controller.signal,
      recordBytes: () => {
        watch.detector.recordBytes();
      },
      recordMessage: (height) => {
        watch.detector.recordMessage(height);
      },
      closeStream: () => {
        if (--watch.streamCount === 0) this.stopWatch(gateway, watch);
      },
    };
  }

  /** Looks for a higher seal for one stream of stalled. A sole URL is asked itself, since it may balance several. */
  probeElsewhere(stalled: ProbedGateway): void {
    if (performance.now() < this.nextProbeTimeMs) return;
    this.nextProbeTimeMs = performance.now() + this.hedgeDelayMs / 4;
    const others = this.listGateways().filter((gateway) => gateway !== stalled);
    if (others.length === 0) stalled.reconnect();
    this.probeGateway(others[this.probeCount++ % others.length] ?? stalled, (seal) => this.verifier.verifySeal(seal));
  }

  /** Probes all gateways at once after one has timed out, so that a call need not wait for each silent one in turn. */
  avoidSilentGateways(): Promise<void> {
    return (this.survey ??= this.surveyGateways().finally(() => (this.survey = undefined)));
  }

  private async surveyGateways(): Promise<void> {
    const [startTimeMs, gateways] = [performance.now(), this.listGateways().filter((gateway) => !gateway.isAvoided())];
    if (gateways.length < 2) return;
    const probes = gateways.map((gateway) => gateway.probeResponse());
    const grace = Promise.race(probes).then(() =>
      waitForDelay(2 * this.limits.silenceMs, new AbortController().signal),
    );
    await Promise.race([Promise.all(probes), grace]);
    for (const gateway of gateways)
      if (gateway.responseTimeMs < startTimeMs) gateway.avoidFor(2 * this.silenceTimeoutMs);
  }

  private startWatch(gateway: ProbedGateway): Watch {
    const timer = setInterval(() => {
      this.checkGateway(gateway, watch);
    }, TICK_INTERVAL_MS);
    const watch = {
      detector: new StallDetector(this.limits),
      controller: new AbortController(),
      timer,
      streamCount: 0,
    };
    this.watches.set(gateway, watch);
    return watch;
  }

  private stopWatch(gateway: ProbedGateway, watch: Watch): void {
    clearInterval(watch.timer);
    if (this.watches.get(gateway) === watch) this.watches.delete(gateway);
  }

  private checkGateway(gateway: ProbedGateway, watch: Watch): void {
    const { detector } = watch;
    const others = this.listGateways().filter((other) => other !== gateway && !other.isAvoided());
    // Without an alternative, the transactions have nowhere to go.
    if (others.length === 0) return;
    const verdict = detector.advanceClock(this.verifier.sealedHeight);
    if (verdict instanceof Error) {
      this.stopWatch(gateway, watch);
      gateway.abandonQueues(verdict);
      watch.controller.abort(verdict);
    } else if (verdict) {
      this.probeGateway(gateway, (_, claimedHeight) => {
        detector.recordMessage(claimedHeight);
      });
      this.probeGateway(others[this.probeCount++ % others.length] ?? gateway, (seal, claimedHeight) => {
        // A pairing blocks the event loop, and only a higher seal is evidence.
        if (claimedHeight > this.verifier.sealedHeight) this.verifier.verifySeal(seal);
        detector.recordWitness();
      });
    }
  }

  /** Calls handleReady with the unverified status of gateway, unless that is unready or fails. */
  private probeGateway(
    gateway: ProbedGateway,
    handleReady: (seal: Uint8Array, claimedHeight: bigint) => unknown,
  ): void {
    runWithDeadline(this.silenceTimeoutMs, undefined, async ({ signal }) => {
      const status = await gateway.ledger.getStatus({}, { signal });
      if (status.ready) handleReady(status.seal, status.sealedHeight);
    }).catch(() => undefined);
  }
}
