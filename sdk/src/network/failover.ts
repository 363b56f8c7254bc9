import { StaleAnswerError, TimeoutError } from "../errors.js";
import { BehindError } from "./freshness.js";
import { ARCHIVE_TIMEOUT_FACTOR, isMissingHistory, isRejection, isTimeout, type Gateway } from "./gateway.js";
import { BatchRejectionError } from "./read-batch.js";
import { makeRejectionError, MAX_FAILED_ROUNDS, selectRejections, type RejectionLog } from "./rejections.js";
import { computeRetryDelay, Deadline, waitForFirst, waitUnlessAborted } from "./timing.js";

/** After this many slow gateways, the rest of a round is asked at once. One alone thus causes no further copies. */
const MAX_SLOW_GATEWAYS = 2;

/** Asks one gateway, and verifies its answer. Several may run concurrently for one call. */
export type GatewayRequest<T> = (gateway: Gateway, signal: AbortSignal, attempt: Deadline) => Promise<T>;

/** What a Failover needs of a Session. */
interface GatewayPool {
  readonly gateways: readonly Gateway[];
  readonly silenceTimeoutMs: number;
  rankGateways(): Gateway[];
}

type Outcome<T> = { gateway: Gateway } & ({ result: T } | { error: unknown });

interface Attempt<T> {
  readonly deadline: Deadline;
  readonly startTimeMs: number;
  readonly outcome: Promise<Outcome<T>>;
  /** Set once other gateways no longer wait for it. */
  isOverdue: boolean;
}

/** Reports whether error is a rejection that every gateway behind its URL would repeat. */
const isFinalRejection = (error: unknown) => isRejection(error) && !isMissingHistory(error);

/** Throws NotFoundError or UnavailableError if failures, which has one for each gateway, ends an ordinary request. */
function checkRound(failures: Error[], roundCount: number): void {
  const rejections = selectRejections(failures);
  const isFinal = failures.every(({ cause }) => isFinalRejection(cause));
  // A gateway that is only just behind, or has only rejected a batch, may be the honest one. No other overrules it.
  const isUndecided = failures.some(
    ({ cause }) => cause instanceof BehindError || cause instanceof BatchRejectionError,
  );
  if (isFinal || (rejections.length > 0 && roundCount >= MAX_FAILED_ROUNDS && !isUndecided))
    throw makeRejectionError(rejections, isFinalRejection);
}

/**
 * Implements Session.requestWithFailover. The attempt at a silent gateway stays open while the next begins, so the
 * time to reach a working gateway does not depend on the number of others, and a slow honest one can still answer.
 */
export class Failover<T extends object> {
  private readonly attempts = new Map<Gateway, Attempt<T>>();
  /** The failures of the present round. */
  private readonly failures = new Map<Gateway, Error>();

  constructor(
    private readonly session: GatewayPool,
    private readonly deadline: Deadline,
    private readonly request: GatewayRequest<T>,
    private readonly first?: Gateway,
  ) {}

  async findResult(rejectionLog?: RejectionLog): Promise<T> {
    try {
      for (let roundCount = 1; ; roundCount++) {
        let result = await this.runRound();
        if (result) return result;
        const failures = [...this.failures.values()];
        if (rejectionLog) rejectionLog.recordRound(failures);
        else checkRound(failures, roundCount);
        if ((result = await this.waitForOutcome(computeRetryDelay(roundCount)))) return result;
        // The rounds that confirm a rejection ask a gateway that has timed out again, but do not wait for it.
        const isConfirming = selectRejections(failures).length > 0;
        for (const [gateway, { cause }] of this.failures) {
          if (!isConfirming || !isTimeout(cause)) this.failures.delete(gateway);
          else if (!this.attempts.has(gateway)) this.startAttempt(gateway, true);
        }
      }
    } finally {
      this.closeAttempts();
    }
  }

  /** Returns the first result, or undefined once every gateway has failed. */
  private async runRound(): Promise<T | undefined> {
    const { session, attempts, failures } = this;
    const untried = session.rankGateways().filter((gateway) => !attempts.has(gateway));
    if (this.first && !this.first.isAvoided())
      untried.sort((a, b) => Number(b === this.first) - Number(a === this.first));
    for (let startCount = 0; failures.size < session.gateways.length;) {
      if ([...attempts.values()].every(({ isOverdue }) => isOverdue)) {
        const timeoutCount = [...failures.values()].filter(({ cause }) => isTimeout(cause)).length;
        const isConcurrent = startCount > 0 && attempts.size + timeoutCount >= MAX_SLOW_GATEWAYS;
        for (const gateway of untried.splice(0, isConcurrent ? Infinity : 1)) this.startAttempt(gateway, false);
        startCount++;
      }
      const result = await this.waitForOutcome(session.silenceTimeoutMs / 4);
      if (result) return result;
      if (session.gateways.length > 1) this.markSilentAttempts();
    }
    return undefined;
  }

  private startAttempt(gateway: Gateway, isOverdue: boolean): void {
    const deadline = new Deadline(ARCHIVE_TIMEOUT_FACTOR * this.session.silenceTimeoutMs, this.deadline.signal);
    const startTimeMs = performance.now();
    const outcome = waitUnlessAborted(this.request(gateway, deadline.signal, deadline), deadline.signal).then(
      (result) => ({ gateway, result }),
      (error: unknown) => ({ gateway, error }),
    );
    this.attempts.set(gateway, { deadline, startTimeMs, outcome, isOverdue });
  }

  /** Returns the result of the next attempt that ends within timeoutMs, or records its failure. */
  private async waitForOutcome(timeoutMs: number): Promise<T | undefined> {
    const outcomes = [...this.attempts.values()].map(({ outcome }) => outcome);
    const outcome = await waitForFirst(outcomes, timeoutMs, this.deadline.signal);
    if (!outcome) return undefined;
    const { gateway } = outcome;
    this.attempts.get(gateway)?.deadline.releaseResources();
    this.attempts.delete(gateway);
    if ("result" in outcome) return outcome.result;
    const failure = gateway.recordFailure(outcome.error);
    this.failures.set(gateway, failure);
    this.deadline.lastFailure = outcome.error instanceof StaleAnswerError ? outcome.error : failure;
    return undefined;
  }

  /** An answer may take long to come from a disk, so an overdue attempt ends early only if a probe gets no response either. */
  private markSilentAttempts(): void {
    const limitMs = performance.now() - this.session.silenceTimeoutMs;
    for (const [gateway, attempt] of this.attempts) {
      if (attempt.isOverdue || attempt.startTimeMs > limitMs || gateway.responseTimeMs > attempt.startTimeMs) continue;
      attempt.isOverdue = true;
      void gateway.probeResponse().then(() => {
        if (gateway.responseTimeMs < attempt.startTimeMs) attempt.deadline.expireNow();
      });
    }
  }

  /** Later calls avoid the gateways that were overtaken, or that have used up the time of this call. */
  private closeAttempts(): void {
    const { signal } = this.deadline;
    const hasTimedOut = signal.aborted && signal.reason instanceof TimeoutError;
    for (const [gateway, { deadline, isOverdue }] of this.attempts) {
      deadline.releaseResources();
      if (isOverdue || hasTimedOut) gateway.recordFailure(new TimeoutError("no answer before the end of the call"));
    }
  }
}
