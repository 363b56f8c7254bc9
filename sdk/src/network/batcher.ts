import { isInBurst } from "./scheduler.js";

/** The API's limit on the transactions or queries of a request. */
const MAX_BATCH_SIZE = 1024;
/** The time that a call waits for others to share its request. */
const COALESCE_DELAY_MS = 2;
/** The limit of that wait during a burst. A request, and the seal of its answer, each cost as much as several calls. */
const MAX_BURST_DELAY_MS = 200;

/** One call in a batch. Only the first of resolve and reject has an effect. */
export interface BatchEntry<Input, Output> {
  readonly input: Input;
  /** Aborted once the caller no longer needs the output. */
  readonly signal: AbortSignal;
  readonly resolve: (output: Output) => void;
  readonly reject: (error: unknown) => void;
}

/** Coalesces concurrent calls into at most maxRequestCount open requests. */
export class Batcher<Input, Output> {
  private queue: BatchEntry<Input, Output>[] = [];
  private priorityQueue: BatchEntry<Input, Output>[] = [];
  private requestCount = 0;
  private isScheduled = false;

  /** The entries that sendBatch does not settle fail with its error. */
  constructor(
    private readonly maxRequestCount: number,
    private readonly sendBatch: (entries: BatchEntry<Input, Output>[]) => Promise<void>,
    private readonly maxBatchSize = MAX_BATCH_SIZE,
  ) {}

  /** Entries with hasPriority are sent first, and share no request with the others. */
  addEntry(input: Input, signal: AbortSignal, hasPriority = false): Promise<Output> {
    return new Promise((resolve, reject) => {
      (hasPriority ? this.priorityQueue : this.queue).push({ input, signal, resolve, reject });
      if (!this.isScheduled) this.scheduleFlush(performance.now());
    });
  }

  hasOpenRequest(): boolean {
    return this.requestCount > 0;
  }

  private scheduleFlush(startTimeMs: number): void {
    this.isScheduled = true;
    setTimeout(() => {
      this.isScheduled = false;
      if (this.expectsEntries() && performance.now() - startTimeMs < MAX_BURST_DELAY_MS)
        this.scheduleFlush(startTimeMs);
      else this.flushQueue();
    }, COALESCE_DELAY_MS);
  }

  /** Reports whether the calls that wait for processor time may fill the next request. */
  private expectsEntries(): boolean {
    return isInBurst() && this.priorityQueue.length === 0 && this.queue.length < this.maxBatchSize;
  }

  /** Fails the entries that are not in a request yet. */
  rejectQueued(error: unknown): void {
    for (const entry of [...this.priorityQueue.splice(0), ...this.queue.splice(0)]) entry.reject(error);
  }

  private flushQueue(): void {
    this.priorityQueue = this.priorityQueue.filter((entry) => !entry.signal.aborted);
    this.queue = this.queue.filter((entry) => !entry.signal.aborted);
    for (const queue of [this.priorityQueue, this.queue]) {
      while (queue.length > 0 && this.requestCount < this.maxRequestCount) {
        void this.runRequest(queue.splice(0, this.maxBatchSize));
      }
    }
  }

  private async runRequest(entries: BatchEntry<Input, Output>[]): Promise<void> {
    this.requestCount++;
    let failure: unknown = new Error("the response omitted an answer");
    try {
      await this.sendBatch(entries);
    } catch (error) {
      failure = error;
    }
    for (const entry of entries) entry.reject(failure);
    this.requestCount--;
    if (!this.isScheduled) this.flushQueue();
  }
}
