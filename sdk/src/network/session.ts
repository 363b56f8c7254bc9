import type { Transport } from "@connectrpc/connect";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { describeError, InvalidProofError, StaleAnswerError, TimeoutError } from "../errors.js";
import type { Genesis } from "../protocol/genesis.js";
import { deferDecoding, isDependent, type Query } from "../protocol/query.js";
import type { Seal } from "../protocol/seal-fields.js";
import { Verifier, type Answer } from "../verifier.js";
import { TIME_TOLERANCE_MS } from "./clock.js";
import { Failover, type GatewayRequest } from "./failover.js";
import { Freshness } from "./freshness.js";
import { Gateway } from "./gateway.js";
import { HedgePolicy } from "./hedging.js";
import { Prober } from "./probes.js";
import { MAX_FAILED_ROUNDS, type RejectionLog } from "./rejections.js";
import { yieldIfBusy, yieldToRunningCalls } from "./scheduler.js";
import { checkDuration, runWithDeadline, type Deadline } from "./timing.js";
import { TransferMonitor } from "./transfers.js";
import { checkStreamSupport } from "./transport.js";
import { parseGatewayUrl } from "./url.js";

/** Covers two batches of a gateway. */
const CHALLENGE_TIMEOUT_MS = 2 * TIME_TOLERANCE_MS + 1000;

export interface NetworkOptions {
  /**
   * Base URLs in order of preference, such as http://127.0.0.1:9000. Each request has the path prefix, the query and the
   * credentials of its URL.
   */
  gateways: readonly string[];
  /** The default of CallOptions.timeoutMs, which starts once a call leaves the queue of a burst. The default is 30 s. */
  timeoutMs?: number;
  /** The greatest age, by Client.getTime, of the block behind a latest-height answer. The default is 30 s. */
  maxStalenessMs?: number;
  /**
   * Never asks for a time proof, and so saves its round trip before the first latest-height answer. It is off because a
   * fast clock then fails every latest-height call, and a slow one accepts replayed answers. Set it only on a machine with
   * a synchronized clock (journal/time-proofs.md).
   */
  trustLocalClock?: boolean;
  /**
   * The time without any response after which a request moves to another gateway. The default is 3 s. All submissions
   * move after a fifth of it if another gateway answers.
   */
  silenceTimeoutMs?: number;
  /**
   * How long a gateway may lack a verified seal before its submissions and streams move on, and the time without an
   * outcome after which a transaction may also go to another gateway. The default is 3 s. All submissions move
   * after a fifth of it if the gateway's seal stands still meanwhile.
   */
  hedgeDelayMs?: number;
  /** Replaces the transport over fetch, for example with HTTP/2 from @connectrpc/connect-node. */
  createTransport?: (url: string) => Transport;
}

export const NETWORK_OPTIONS = [
  "gateways",
  "timeoutMs",
  "maxStalenessMs",
  "trustLocalClock",
  "silenceTimeoutMs",
  "hedgeDelayMs",
  "createTransport",
] as const;

export interface CallOptions {
  /** The time after which the whole call throws TimeoutError. */
  timeoutMs?: number | undefined;
  /** Makes the call throw the signal's reason. */
  signal?: AbortSignal | undefined;
}

/** The gateways and the verifier of a Client, with the failover that all of its calls share. */
export class Session {
  readonly verifier: Verifier;
  readonly freshness: Freshness;
  readonly silenceTimeoutMs: number;
  readonly hedging: HedgePolicy;
  readonly prober: Prober;
  readonly gateways: readonly Gateway[];
  private readonly timeoutMs: number;
  private readonly usesFetch: boolean;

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
    this.freshness = new Freshness(limits, () => this.challengeGateways());
    const transfers = new TransferMonitor(() => this.gateways);
    this.prober = new Prober(this.verifier, () => this.gateways, this.silenceTimeoutMs, this.hedging.delayMs);
    if (options.gateways.length === 0) throw new RangeError("gateways is empty, expected at least one URL");
    this.gateways = options.gateways.map((text, index) => {
      const url = parseGatewayUrl(`gateways[${index}]`, text, this.usesFetch);
      return new Gateway(
        url,
        options.createTransport?.(text),
        this.silenceTimeoutMs,
        this.freshness,
        this.prober,
        transfers,
      );
    });
  }

  /** Returns the healthy gateways in order of preference, and then the avoided ones. */
  rankGateways(): Gateway[] {
    const now = performance.now();
    return [...this.gateways].sort((a, b) => Math.max(a.avoidedUntilMs, now) - Math.max(b.avoidedUntilMs, now));
  }

  async runCall<T>(options: CallOptions, task: (deadline: Deadline) => Promise<T>): Promise<T> {
    const { forkSignal } = this.verifier;
    forkSignal.throwIfAborted();
    try {
      const timeoutMs = checkDuration("timeoutMs", options.timeoutMs ?? this.timeoutMs);
      // The default timeout is for the network, so it excludes the wait behind a burst of other calls.
      const [hasDefaultTimeout, signal] = [options.timeoutMs === undefined, options.signal];
      if (hasDefaultTimeout) await yieldToRunningCalls(signal);
      const result = await runWithDeadline(timeoutMs, signal, async (deadline) => {
        deadline.addParent(forkSignal);
        if (!hasDefaultTimeout) await yieldToRunningCalls(deadline.signal);
        deadline.signal.throwIfAborted();
        return task(deadline);
      });
      forkSignal.throwIfAborted();
      return result;
    } catch (error) {
      forkSignal.throwIfAborted();
      if (!(error instanceof TimeoutError) || error.cause || !this.freshness.isChallengePending()) throw error;
      const cause = new StaleAnswerError("no gateway has proven the time yet");
      throw new TimeoutError(`${error.message} (${cause.message})`, { cause });
    }
  }

  /**
   * Returns the first result that request obtains from a gateway. It repeats rounds over the gateways until the
   * deadline, and throws NotFoundError after a round in which they all denied the data or rejected the request, or after
   * three rounds in which some did so. A stale gateway's denial does not count. Forged answers and missing history take
   * three rounds, because another gateway behind the same URL may answer, and give UnavailableError if no gateway denies
   * the data. If rejectionLog is given, only that throws these errors. first begins each round unless it is avoided.
   */
  requestWithFailover<T extends object>(
    deadline: Deadline,
    request: GatewayRequest<T>,
    rejectionLog?: RejectionLog,
    first?: Gateway,
  ): Promise<T> {
    const minHeight = this.verifier.sealedHeight;
    const checkAbsence = (error: unknown) => this.freshness.checkAbsence(error, minHeight);
    return new Failover(
      this,
      deadline,
      (gateway, signal, attempt) => request(gateway, signal, attempt).catch(checkAbsence),
      first,
    ).findResult(rejectionLog);
  }

  /** Throws TypeError if a streaming call would send its request and then be unable to read the response. */
  checkStreamSupport(): void {
    if (this.usesFetch) checkStreamSupport();
  }

  /** Returns the time of the first valid proof. Each gateway is asked, because any may be the one that replays. */
  private challengeGateways(): Promise<bigint> {
    const challenge = randomBytes();
    // A failed request is repeated on a new connection, because a URL may balance several gateways.
    const obtainTime = async (gateway: Gateway, signal: AbortSignal, attemptCount = 1): Promise<bigint> => {
      try {
        const { proof } = await gateway.ledger.proveTime({ challenge }, { signal });
        signal.throwIfAborted();
        return this.verifier.verifyTimeProof(challenge, proof);
      } catch (error) {
        if (signal.aborted || attemptCount === MAX_FAILED_ROUNDS) throw error;
        gateway.reconnect();
        return obtainTime(gateway, signal, attemptCount + 1);
      }
    };
    return runWithDeadline(CHALLENGE_TIMEOUT_MS, undefined, async ({ signal }) => {
      try {
        return await Promise.any(this.gateways.map((gateway) => obtainTime(gateway, signal)));
      } catch (error) {
        throw new Error((error as AggregateError).errors.map(describeError).join("; "), { cause: error });
      }
    });
  }

  /** Reads query at height, or at a recent height no lower than any verified before the call. */
  async readValue<T>(deadline: Deadline, query: Query<T>, height?: bigint): Promise<Answer<T>> {
    const minHeight = this.verifier.sealedHeight;
    const input = { query, height, minHeight };
    const verified = await this.requestWithFailover(deadline, async (gateway, signal, attempt) => {
      // The request has its own timeout, so the read may wait in the queue while earlier ones arrive.
      attempt.checkProgress = () => gateway.isDeliveringReads();
      const response = await gateway.requestRead(input, signal);
      await yieldIfBusy();
      const answer = this.verifier.verifyAnswer(deferDecoding(query), response.height, response.proofs);
      if (height === undefined) await this.freshness.checkLatest(answer, minHeight);
      return answer;
    });
    return this.applyTime(deadline, query, { ...verified, value: verified.value() });
  }

  /** Completes an answer whose seal is later than its height, and so does not show the time of that height. */
  async applyTime<T>(deadline: Deadline, query: Query<T>, answer: Answer<T>): Promise<Answer<T>> {
    if (!isDependent(query) || query.applyTime(answer.value, answer.seal.timeMs) === answer.value) return answer;
    return { ...answer, value: query.applyTime(answer.value, (await this.fetchSeal(deadline, answer.height)).timeMs) };
  }

  fetchSeal(deadline: Deadline, height: bigint): Promise<Seal & { encoding: string }> {
    return this.requestWithFailover(deadline, async (gateway, signal) => {
      const response = await gateway.explorer.getHeight({ height, sealSuffices: true }, { signal });
      const seal = this.verifier.verifySeal(response.seal);
      // The seed of a raffle follows from the signature.
      if (seal.signature === "") throw new InvalidProofError(`the seal of height ${seal.height} has no signature`);
      if (seal.height === height) return { ...seal, encoding: bytesToHex(response.seal) };
      throw new InvalidProofError(`the seal has height ${seal.height}, expected ${height}`);
    });
  }
}
