import type { Transport } from "@connectrpc/connect";
import { InvalidProofError, NotFoundError, StaleAnswerError, TimeoutError } from "../errors.js";
import type { Genesis } from "../protocol/genesis.js";
import { deferDecoding, type Query } from "../protocol/query.js";
import { Verifier, type Answer } from "../verifier.js";
import { BehindError, Freshness } from "./freshness.js";
import { ARCHIVE_TIMEOUT_FACTOR, Gateway, isMissingHistory, isRejection } from "./gateway.js";
import { HedgePolicy } from "./hedging.js";
import {
  checkDuration,
  computeRetryDelay,
  runWithDeadline,
  waitForDelay,
  waitForFirst,
  type Deadline,
} from "./timing.js";
import { checkStreamSupport } from "./transport.js";

export interface NetworkOptions {
  /** Base URLs in order of preference, such as http://127.0.0.1:9000. */
  gateways: readonly string[];
  /** The default of CallOptions.timeoutMs. The default is 30 s. */
  timeoutMs?: number;
  /** The greatest age, by Client.getTime, of the block behind a latest-height answer. The default is 30 s. */
  maxStalenessMs?: number;
  /**
   * Never concludes that the local clock is fast. maxStalenessMs then holds even if all reachable gateways replay old
   * seals to a new Client. It is off because a fast clock then fails every latest-height call; set it on a machine
   * with a synchronized clock (journal/client-freshness.md).
   */
  trustLocalClock?: boolean;
  /** The time without any response after which a request moves to another gateway. The default is 3 s. */
  silenceTimeoutMs?: number;
  /**
   * How long a gateway may lack a verified seal before its submissions and streams move on, and the time without an
   * outcome after which a transaction may also go to another gateway. The default is 3 s.
   */
  hedgeDelayMs?: number;
  /** Replaces the transport over fetch, for example with HTTP/2 from @connectrpc/connect-node. */
  createTransport?: (url: string) => Transport;
}

export interface CallOptions {
  /** The time after which the call throws TimeoutError. */
  timeoutMs?: number;
  /** Makes the call throw the signal's reason. */
  signal?: AbortSignal;
}

/** The gateways and the verifier of a Client, with the failover that all of its calls share. */
export class Session {
  readonly verifier: Verifier;
  readonly freshness: Freshness;
  readonly silenceTimeoutMs: number;
  readonly hedging: HedgePolicy;
  readonly gateways: readonly Gateway[];
  private readonly timeoutMs: number;
  private readonly usesFetch: boolean;
  private nextProbeTimeMs = 0;
  private probeCount = 0;

  constructor(genesis: Genesis, options: NetworkOptions) {
    this.verifier = new Verifier(genesis, (seal) => {
      this.freshness.recordSeal(seal);
    });
    this.usesFetch = !options.createTransport;
    this.timeoutMs = checkDuration("timeoutMs", options.timeoutMs ?? 30_000);
    this.silenceTimeoutMs = checkDuration("silenceTimeoutMs", options.silenceTimeoutMs ?? 3000);
    this.hedging = new HedgePolicy(checkDuration("hedgeDelayMs", options.hedgeDelayMs ?? 3000));
    const limits = {
      maxStalenessMs: checkDuration("maxStalenessMs", options.maxStalenessMs ?? 30_000),
      maxLagMs: this.hedging.delayMs,
      trustLocalClock: options.trustLocalClock ?? false,
    };
    this.freshness = new Freshness(limits, () => this.pollSeals());
    if (options.gateways.length === 0) throw new RangeError("gateways is empty, expected at least one URL");
    this.gateways = options.gateways.map((url) => {
      if (!/^https?:\/\/[^/\s]/.test(url))
        throw new RangeError(`gateway "${url}", expected a URL such as http://127.0.0.1:9000`);
      return new Gateway(url, options.createTransport?.(url), this.silenceTimeoutMs, this.freshness, (stalled) => {
        this.probeElsewhere(stalled);
      });
    });
  }

  /** Returns the healthy gateways in order of preference, and then the avoided ones. */
  rankGateways(): Gateway[] {
    const now = performance.now();
    return [...this.gateways].sort((a, b) => Math.max(a.avoidedUntilMs, now) - Math.max(b.avoidedUntilMs, now));
  }

  async runCall<T>(options: CallOptions, task: (deadline: Deadline) => Promise<T>): Promise<T> {
    try {
      return await runWithDeadline(
        checkDuration("timeoutMs", options.timeoutMs ?? this.timeoutMs),
        options.signal,
        task,
      );
    } catch (error) {
      if (!(error instanceof TimeoutError) || error.cause || !this.freshness.isSynchronizing()) throw error;
      const cause = new StaleAnswerError("the latest seal disagrees with the local clock");
      throw new TimeoutError(`${error.message} (${cause.message})`, { cause });
    }
  }

  /**
   * Returns the first result that request obtains from a gateway. It repeats rounds over the gateways until the
   * deadline, and throws NotFoundError after a round in which they all rejected the request or forged an answer,
   * or after three rounds in which some did so and the others were unreachable or stale. A stale gateway's
   * claim that data does not exist is no rejection. Missing history also takes three rounds, because another gateway
   * behind the same URL may have it.
   */
  async requestWithFailover<T extends object>(
    deadline: Deadline,
    request: (gateway: Gateway, signal: AbortSignal) => Promise<T>,
  ): Promise<T> {
    const timeoutMs = ARCHIVE_TIMEOUT_FACTOR * this.silenceTimeoutMs;
    const minHeight = this.verifier.sealedHeight;
    const checkAbsence = (error: unknown) => this.freshness.checkAbsence(error, minHeight);
    for (let roundCount = 1; ; roundCount++) {
      const rejections: Error[] = [];
      // A gateway that is only just behind may be the honest one, so another's rejection does not overrule it.
      let isBehind = false;
      for (const gateway of this.rankGateways()) {
        try {
          const result = await runWithDeadline(timeoutMs, deadline.signal, ({ signal }) =>
            waitForFirst([request(gateway, signal).catch(checkAbsence)], Infinity, signal),
          );
          if (result) return result;
        } catch (error) {
          deadline.signal.throwIfAborted();
          const failure = gateway.recordFailure(error);
          if (isRejection(error) || error instanceof InvalidProofError) rejections.push(failure);
          isBehind ||= error instanceof BehindError;
          deadline.lastFailure = error instanceof StaleAnswerError ? error : failure;
        }
      }
      const isFinal = rejections.filter(({ cause }) => !isMissingHistory(cause)).length === this.gateways.length;
      if (isFinal || (rejections.length > 0 && roundCount >= 3 && !isBehind)) {
        throw new NotFoundError(rejections.map((failure) => failure.message).join("; "), {
          cause: rejections[0]?.cause,
        });
      }
      await waitForDelay(computeRetryDelay(roundCount), deadline.signal);
    }
  }

  /** Throws TypeError if a streaming call would send its request and then be unable to read the response. */
  checkStreamSupport(): void {
    if (this.usesFetch) checkStreamSupport();
  }

  /** Yields the highest verified height of the ready gateways, asking again each time. It drops silent ones. */
  private async *pollSeals(): AsyncGenerator<bigint> {
    for (const responsive = new Set(this.gateways); ;) {
      const pollGateway = async (gateway: Gateway) => {
        const height = await this.probeGateway(gateway);
        if (height === undefined && responsive.size > 1) responsive.delete(gateway);
        return height ?? 0n;
      };
      yield (await Promise.all([...responsive].map(pollGateway))).reduce((a, b) => (a > b ? a : b));
    }
  }

  /** Returns the verified height of gateway, 0 if it is unready or fails, or undefined if it is silent. */
  private async probeGateway(gateway: Gateway): Promise<bigint | undefined> {
    gateway.reconnect();
    return runWithDeadline(this.silenceTimeoutMs, undefined, async ({ signal }) => {
      try {
        const status = await gateway.ledger.getStatus({}, { signal });
        const { height } = this.verifier.verifySeal(status.seal);
        return status.ready ? height : 0n;
      } catch {
        return signal.aborted ? undefined : 0n;
      }
    });
  }

  /** Asks a gateway other than stalled for its seal. A sole URL is asked itself, since it may balance several. */
  private probeElsewhere(stalled: Gateway): void {
    if (performance.now() < this.nextProbeTimeMs) return;
    this.nextProbeTimeMs = performance.now() + this.hedging.delayMs / 4;
    const others = this.gateways.filter((gateway) => gateway !== stalled);
    void this.probeGateway(others[this.probeCount++ % others.length] ?? stalled);
  }

  /** Reads query at height, or at a recent height no lower than any verified before the call. */
  async readValue<T>(deadline: Deadline, query: Query<T>, height?: bigint): Promise<Answer<T>> {
    const minHeight = this.verifier.sealedHeight;
    const verified = await this.requestWithFailover(deadline, async (gateway, signal) => {
      const response = await gateway.reads.addEntry({ query, height }, signal);
      const answer = this.verifier.verifyAnswer(deferDecoding(query), response.height, response.proofs);
      if (height === undefined) await this.freshness.checkLatest(answer, minHeight);
      return answer;
    });
    return { ...verified, value: verified.value() };
  }
}
