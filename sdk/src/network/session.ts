import type { Transport } from "@connectrpc/connect";
import { InvalidProofError, NotFoundError, StaleAnswerError } from "../errors.js";
import type { Genesis } from "../protocol/genesis.js";
import type { Query } from "../protocol/query.js";
import type { Seal } from "../protocol/seal.js";
import { Verifier, type Answer } from "../verifier.js";
import { ARCHIVE_TIMEOUT_FACTOR, Gateway, isRejection } from "./gateway.js";
import { HedgePolicy } from "./hedging.js";
import {
  checkDuration,
  computeRetryDelay,
  runWithDeadline,
  waitForDelay,
  waitForFirst,
  type Deadline,
} from "./timing.js";
import { createGatewayTransport } from "./transport.js";

export interface NetworkOptions {
  /** Base URLs in order of preference, such as http://127.0.0.1:9000. */
  gateways: readonly string[];
  /** The default of CallOptions.timeoutMs. The default is 30 s. */
  timeoutMs?: number;
  /** The greatest age, by the local clock, of the block behind a latest-height answer. The default is 30 s. */
  maxStalenessMs?: number;
  /** The time without any response after which a request moves to another gateway. The default is 3 s. */
  silenceTimeoutMs?: number;
  /** The time without an outcome after which a transaction may also go to another gateway. The default is 3 s. */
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
  readonly maxStalenessMs: number;
  readonly silenceTimeoutMs: number;
  readonly hedging: HedgePolicy;
  private readonly timeoutMs: number;
  private readonly gateways: Gateway[];

  constructor(genesis: Genesis, options: NetworkOptions) {
    this.verifier = new Verifier(genesis);
    this.timeoutMs = checkDuration("timeoutMs", options.timeoutMs ?? 30_000);
    this.maxStalenessMs = checkDuration("maxStalenessMs", options.maxStalenessMs ?? 30_000);
    this.silenceTimeoutMs = checkDuration("silenceTimeoutMs", options.silenceTimeoutMs ?? 3000);
    this.hedging = new HedgePolicy(checkDuration("hedgeDelayMs", options.hedgeDelayMs ?? 3000));
    if (options.gateways.length === 0) throw new RangeError("gateways is empty, expected at least one URL");
    this.gateways = options.gateways.map((url) => {
      if (!/^https?:\/\/[^/\s]/.test(url))
        throw new RangeError(`gateway "${url}", expected a URL such as http://127.0.0.1:9000`);
      return new Gateway(url, (options.createTransport ?? createGatewayTransport)(url), this.silenceTimeoutMs);
    });
  }

  /** Returns the healthy gateways in order of preference, and then the avoided ones. */
  rankGateways(): Gateway[] {
    const now = Date.now();
    return [...this.gateways].sort((a, b) => Math.max(a.avoidedUntilMs, now) - Math.max(b.avoidedUntilMs, now));
  }

  runCall<T>(options: CallOptions, task: (deadline: Deadline) => Promise<T>): Promise<T> {
    return runWithDeadline(checkDuration("timeoutMs", options.timeoutMs ?? this.timeoutMs), options.signal, task);
  }

  /**
   * Returns the first result that request obtains from a gateway. It repeats rounds over the gateways until the
   * deadline, and throws NotFoundError after a round in which they all rejected the request or forged an answer,
   * or after three rounds in which some did so and the others were unreachable.
   */
  async requestWithFailover<T extends object>(
    deadline: Deadline,
    request: (gateway: Gateway, signal: AbortSignal) => Promise<T>,
  ): Promise<T> {
    const timeoutMs = ARCHIVE_TIMEOUT_FACTOR * this.silenceTimeoutMs;
    for (let roundCount = 1; ; roundCount++) {
      const rejections: Error[] = [];
      let isStale = false;
      for (const gateway of this.rankGateways()) {
        try {
          const result = await runWithDeadline(timeoutMs, deadline.signal, ({ signal }) =>
            waitForFirst([request(gateway, signal)], Infinity, signal),
          );
          if (result) return result;
        } catch (error) {
          deadline.signal.throwIfAborted();
          const failure = gateway.recordFailure(error);
          if (isRejection(error) || error instanceof InvalidProofError) rejections.push(failure);
          isStale ||= error instanceof StaleAnswerError;
          deadline.lastFailure = error instanceof StaleAnswerError ? error : failure;
        }
      }
      if (rejections.length === this.gateways.length || (rejections.length > 0 && roundCount >= 3 && !isStale)) {
        throw new NotFoundError(rejections.map((failure) => failure.message).join("; "), {
          cause: rejections[0]?.cause,
        });
      }
      await waitForDelay(computeRetryDelay(roundCount), deadline.signal);
    }
  }

  /** Throws unless seal is the seal of height, is recent, and height is at least minHeight. */
  checkFreshness(seal: Seal, height: bigint, minHeight: bigint): void {
    // A later seal would give an old value a recent timestamp.
    if (seal.height !== height)
      throw new InvalidProofError(`the latest answer has a seal at height ${seal.height}, expected ${height}`);
    if (height < minHeight)
      throw new StaleAnswerError(`the answer has height ${height}, expected at least ${minHeight}`);
    const ageMs = Date.now() - Number(seal.timeMs);
    if (ageMs > this.maxStalenessMs) {
      throw new StaleAnswerError(
        `height ${height} is ${ageMs} ms old by the local clock, expected at most maxStalenessMs=${this.maxStalenessMs}`,
      );
    }
  }

  /** Reads query at height, or at a recent height no lower than any verified before the call. */
  readValue<T>(deadline: Deadline, query: Query<T>, height?: bigint): Promise<Answer<T>> {
    const minHeight = this.verifier.sealedHeight;
    return this.requestWithFailover(deadline, async (gateway, signal) => {
      const response = await gateway.reads.addEntry({ query, height }, signal);
      const answer = this.verifier.verifyAnswer(query, response.height, response.proofs);
      if (height === undefined) this.checkFreshness(answer.seal, answer.height, minHeight);
      return answer;
    });
  }
}
