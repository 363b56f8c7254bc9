import {
  Code,
  ConnectError,
  createClient,
  createContextValues,
  type Client,
  type Transport,
} from "@connectrpc/connect";
import { describeError, InvalidProofError, TimeoutError } from "../errors.js";
import { ExplorerService } from "../generated/remint/v1/explorer_pb.js";
import {
  LedgerService,
  ReadResponseSchema,
  SubmitResponseSchema,
  type TransactionUpdate,
} from "../generated/remint/v1/ledger_pb.js";
import { StorefrontService } from "../generated/remint/v1/storefront_pb.js";
import { IS_BROWSER } from "../platform.js";
import { Batcher, type BatchEntry } from "./batcher.js";
import { BehindError, type Freshness, type Progress } from "./freshness.js";
import type { ResponseLimiter } from "./limits.js";
import { monitorStream } from "./monitor.js";
import type { Prober, WatchedStream } from "./probes.js";
import {
  BatchRejectionError,
  claimReads,
  groupReads,
  mayConcernOneQuery,
  rejectReads,
  releaseReads,
  resolveReads,
  type ReadEntry,
  type ReadInput,
  type UnverifiedAnswer,
} from "./read-batch.js";
import { receiveMessages, runWithDeadline } from "./timing.js";
import type { Transfer, TransferMonitor } from "./transfers.js";
import { createGatewayTransport, RECORD_BYTES, RECORD_LIMITER, USES_GET } from "./transport.js";
import type { GatewayUrl } from "./url.js";

export const FAILURE_BACKOFF_MS = 2000;
export const FORGERY_BACKOFF_MS = 60_000;
/** How long a failure stays recent after its backoff. */
const RECENT_FAILURE_MS = 30_000;
const MAX_SUBMIT_REQUESTS = IS_BROWSER ? 3 : 64;
const MAX_READ_REQUESTS = IS_BROWSER ? 1 : 16;
/** The connections that close in each FAILURE_BACKOFF_MS while single reads are open: those of both read queues. */
const MAX_BURST_CLOSES = 2 * MAX_READ_REQUESTS;
/** An overloaded gateway admits a request with this header before the others of its address. */
const RETRY_AGE_HEADER = "Remint-Retry-Age";
/** Scales the silence timeout for an answer that comes from a gateway's disk. */
export const ARCHIVE_TIMEOUT_FACTOR = 4;

/** Code.Unimplemented is no rejection, because it also stands for the HTTP 404 of a load balancer without a route. */
const REJECTION_CODES = [Code.InvalidArgument, Code.NotFound, Code.OutOfRange, Code.FailedPrecondition];

/** Reports whether error is a gateway's claim that it cannot serve this particular request. */
export function isRejection(error: unknown): boolean {
  return error instanceof ConnectError && REJECTION_CODES.includes(error.code);
}

/** Reports whether error is the rejection of a gateway that has pruned a height or not backfilled it yet. */
export function isMissingHistory(error: unknown): boolean {
  return error instanceof ConnectError && error.code === Code.FailedPrecondition;
}

/** Reports whether error is a timeout. Connect reports that of its own request as a cancellation. */
export function isTimeout(error: unknown): boolean {
  return error instanceof TimeoutError || (error instanceof ConnectError && error.code === Code.Canceled);
}

/** A wrong count on a later page of an inventory, which proves nothing against that page's gateway. */
export class CountMismatchError extends InvalidProofError {}

/**
 * The targets that many clients may ask for at once. A read of one player's own records would only miss a cache, or be
 * older than what another of that player's clients has seen.
 */
const POPULAR_TARGETS: unknown[] = ["drop", "item", "auction", "raffle", "pack"];

interface SubmitInput {
  bytes: Uint8Array;
  /** The time of performance.now at which the submission began. */
  startTimeMs: number;
  /** Whether an earlier copy may have been ordered without an answer. */
  isInDoubt: boolean;
}

function makeSubmitHeaders(inputs: SubmitInput[]): Record<string, string> {
  const startTimesMs = inputs.filter((input) => input.isInDoubt).map((input) => input.startTimeMs);
  if (startTimesMs.length === 0) return {};
  const ageMs = Math.ceil(performance.now() - Math.min(...startTimesMs));
  return { [RETRY_AGE_HEADER]: String(ageMs) };
}

interface UnverifiedUpdate {
  update: TransactionUpdate["update"];
  progress: Progress | undefined;
}

/** One untrusted endpoint with its request queues and health. It verifies nothing. */
export class Gateway {
  readonly ledger: Client<typeof LedgerService>;
  readonly explorer: Client<typeof ExplorerService>;
  readonly storefront: Client<typeof StorefrontService>;
  readonly submissions = new Batcher<SubmitInput, UnverifiedUpdate>(MAX_SUBMIT_REQUESTS, (entries) =>
    this.sendSubmissions(entries),
  );
  readonly reads = new Batcher<ReadInput, UnverifiedAnswer>(MAX_READ_REQUESTS, (entries) => this.sendReads(entries));
  private readonly singleReads = new Batcher<ReadInput, UnverifiedAnswer>(
    MAX_READ_REQUESTS,
    (entries) => this.sendReads(entries),
    1,
  );
  /** The time of performance.now until which other gateways take precedence. */
  avoidedUntilMs = 0;
  /** When the latest part of any response arrived. With another transport than fetch, only a unary response counts. */
  responseTimeMs = -Infinity;
  private readProgressTimeMs = -Infinity;
  private reconnectUntilMs = 0;
  private closeWindow = { endTimeMs: 0, closeCount: 0 };
  private probe: Promise<unknown> | undefined;

  constructor(
    readonly url: GatewayUrl,
    customTransport: Transport | undefined,
    private readonly silenceTimeoutMs: number,
    private readonly freshness: Freshness,
    private readonly prober: Prober,
    private readonly transfers: TransferMonitor,
  ) {
    const recordResponse = () => void (this.responseTimeMs = performance.now());
    const inner = customTransport ?? createGatewayTransport(url, () => this.allowClose(), recordResponse);
    const transport: Transport = {
      unary: (method, ...parameters) =>
        inner.unary(method, ...parameters).then((response) => (recordResponse(), response)),
      stream: (method, ...parameters) => inner.stream(method, ...parameters),
    };
    this.ledger = createClient(LedgerService, transport);
    this.explorer = createClient(ExplorerService, transport);
    this.storefront = createClient(StorefrontService, transport);
  }

  /** Avoids the gateway, unless error concerns only one request. Returns error with the gateway's URL. */
  recordFailure(error: unknown): Error {
    if (isMissingHistory(error) || error instanceof CountMismatchError || error instanceof BatchRejectionError)
      this.reconnect();
    else if (!isRejection(error) && !(error instanceof BehindError))
      this.avoidFor(
        error instanceof InvalidProofError ? FORGERY_BACKOFF_MS : FAILURE_BACKOFF_MS + this.silenceTimeoutMs,
      );
    if (isTimeout(error)) void this.prober.avoidSilentGateways();
    return new Error(`gateway ${this.url.name}: ${describeError(error)}`, { cause: error });
  }

  avoidFor(durationMs: number): void {
    this.reconnect();
    this.avoidedUntilMs = Math.max(this.avoidedUntilMs, performance.now() + durationMs);
  }

  /** Asks for any response, which sets responseTimeMs. It ends within the silence timeout, and never throws. */
  probeResponse(): Promise<unknown> {
    return (this.probe ??= runWithDeadline(this.silenceTimeoutMs, undefined, ({ signal }) =>
      this.ledger.getStatus({}, { signal }),
    )
      .catch(() => undefined)
      .finally(() => (this.probe = undefined)));
  }

  /** Sends input in a batch, or alone if that must show whether input has caused the rejection of its batch. */
  requestRead(input: ReadInput, signal: AbortSignal): Promise<UnverifiedAnswer> {
    return (input.rejections?.get(this) === "batch" ? this.singleReads : this.reads).addEntry(input, signal);
  }

  /** Reports whether a request of reads has recently been answered or is still arriving, and no gateway may be faster. */
  isDeliveringReads(): boolean {
    const isRecent = performance.now() - this.readProgressTimeMs < ARCHIVE_TIMEOUT_FACTOR * this.silenceTimeoutMs;
    return isRecent && !this.transfers.hasAlternative(this);
  }

  isAvoided(): boolean {
    return performance.now() < this.avoidedUntilMs;
  }

  hasFailedRecently(): boolean {
    return this.avoidedUntilMs > 0 && performance.now() < this.avoidedUntilMs + RECENT_FAILURE_MS;
  }

  /** Avoids the gateway, and fails the calls that wait for a request to it with error. */
  abandonQueues(error: Error): void {
    this.recordFailure(error);
    this.submissions.rejectQueued(error);
    this.reads.rejectQueued(error);
    this.singleReads.rejectQueued(error);
  }

  /** Closes the connections of the next requests, because a TCP load balancer keeps each on the same backend. */
  reconnect(): void {
    this.reconnectUntilMs = performance.now() + FAILURE_BACKOFF_MS;
  }

  /** Yields the messages of a stream, and throws if the gateway lags or is silent for timeoutMs. */
  receiveStream<T extends { progress?: Progress | undefined }>(
    timeoutMs: number,
    parent: AbortSignal | undefined,
    openStream: (signal: AbortSignal) => AsyncIterable<T>,
    checkProgress?: () => boolean,
  ): AsyncIterable<T> {
    return monitorStream(this.freshness, receiveMessages(timeoutMs, parent, openStream, checkProgress), () => {
      this.prober.probeElsewhere(this);
    });
  }

  /** Decides whether the next request closes its connection. Each rejected single read would otherwise cost a handshake. */
  private allowClose(): boolean {
    const nowMs = performance.now();
    if (nowMs >= this.reconnectUntilMs) return false;
    if (!this.singleReads.hasOpenRequest()) return true;
    if (nowMs >= this.closeWindow.endTimeMs)
      this.closeWindow = { endTimeMs: nowMs + FAILURE_BACKOFF_MS, closeCount: 0 };
    return this.closeWindow.closeCount++ < MAX_BURST_CLOSES;
  }

  private async sendSubmissions(entries: BatchEntry<SubmitInput, UnverifiedUpdate>[]): Promise<void> {
    const stream = this.prober.watchStream(this);
    const transfer = this.transfers.openTransfer(entries, this.silenceTimeoutMs);
    let limiter: ResponseLimiter | undefined;
    try {
      await this.receiveUpdates(entries, stream, transfer, (started) => (limiter = started));
    } catch (error) {
      // The next gateway need not send again the receipts of a message that has only begun to arrive.
      for (const { index, update } of limiter?.decodePartialMessage(SubmitResponseSchema)?.updates ?? [])
        if (update.case === "outcome") entries[index]?.resolve({ update, progress: undefined });
      throw error;
    } finally {
      transfer.closeTransfer();
      stream.closeStream();
    }
  }

  private async receiveUpdates(
    entries: BatchEntry<SubmitInput, UnverifiedUpdate>[],
    stream: WatchedStream,
    transfer: Transfer,
    recordLimiter: (limiter: ResponseLimiter) => void,
  ): Promise<void> {
    const request = { transactions: entries.map((entry) => entry.input.bytes) };
    const headers = makeSubmitHeaders(entries.map((entry) => entry.input));
    const pending = new Map(entries.entries());
    const contextValues = createContextValues()
      .set(RECORD_LIMITER, recordLimiter)
      .set(RECORD_BYTES, (byteCount) => {
        stream.recordBytes();
        transfer.recordBytes(byteCount);
      });
    const openStream = (signal: AbortSignal) => this.ledger.submit(request, { signal, headers, contextValues });
    for await (const response of this.receiveStream(
      this.silenceTimeoutMs,
      stream.signal,
      openStream,
      () => transfer.checkProgress() && !this.transfers.hasAlternative(this),
    )) {
      stream.recordMessage(response.progress?.height ?? 0n);
      for (const { index, update } of response.updates) {
        const entry = pending.get(index);
        if (!entry) throw new InvalidProofError(`update for index ${index}, which is not pending`);
        pending.delete(index);
        entry.resolve({ update, progress: response.progress });
      }
      // A complete stream is read to its end, which keeps the connection reusable.
      const isComplete = pending.size === 0 && response.updates.length > 0;
      if (!isComplete && [...pending.values()].every((entry) => entry.signal.aborted)) return;
    }
  }

  /** Makes one request for each group of entries. */
  private async sendReads(entries: ReadEntry[]): Promise<void> {
    const readAtHeight = async (group: typeof entries): Promise<void> => {
      const height = group[0]?.input.height;
      const queries = group.map((entry) => entry.input.query.message);
      // After a failure, reads bypass the cache, which may hold the answer that has failed.
      const usesGet =
        group.length === 1 && POPULAR_TARGETS.includes(queries[0]?.target?.case) && !this.hasFailedRecently();
      const request = {
        queries,
        height,
        minHeight: usesGet && height === undefined ? (group[0]?.input.minHeight ?? 0n) : 0n,
      };
      const timeoutMs = this.silenceTimeoutMs * (height === undefined ? 1 : ARCHIVE_TIMEOUT_FACTOR);
      const transfer = this.transfers.openTransfer(group, timeoutMs);
      let limiter: ResponseLimiter | undefined;
      const contextValues = createContextValues()
        .set(USES_GET, usesGet)
        .set(RECORD_BYTES, transfer.recordBytes)
        .set(RECORD_LIMITER, (started) => (limiter = started));
      try {
        const response = await runWithDeadline(timeoutMs, undefined, (deadline) => {
          deadline.checkProgress = () => {
            const hasProgress =
              transfer.checkProgress() && !this.transfers.hasAlternative(this) && claimReads(group, this);
            if (hasProgress) this.readProgressTimeMs = performance.now();
            return hasProgress;
          };
          return this.ledger.read(request, { signal: deadline.signal, contextValues });
        }).finally(() => {
          transfer.closeTransfer();
          releaseReads(group, this);
        });
        this.readProgressTimeMs = performance.now();
        resolveReads(group, response);
      } catch (error) {
        if (mayConcernOneQuery(error)) {
          rejectReads(group, this, error);
          return;
        }
        // The next gateway need not send again what has arrived.
        const prefix = isTimeout(error) ? limiter?.decodePartialMessage(ReadResponseSchema) : undefined;
        if (prefix) resolveReads(group.slice(0, prefix.answers.length), prefix);
        const isDenial = error instanceof ConnectError && [Code.NotFound, Code.OutOfRange].includes(error.code);
        const failure =
          isDenial && height === undefined
            ? new InvalidProofError(`expected a proof of the latest value or of its absence: ${error.message}`)
            : error;
        for (const entry of group) entry.reject(failure);
      }
    };
    await Promise.all(groupReads(entries, this).map(readAtHeight));
  }
}
