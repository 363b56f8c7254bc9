import { describeError, TimeoutError } from "../errors.js";

const MIN_RETRY_DELAY_MS = 25;
export const MAX_RETRY_DELAY_MS = 1000;
const MAX_TIMER_MS = 2 ** 31 - 1;

/** Returns durationMs, or throws a RangeError that includes name if a timer cannot represent it. */
export function checkDuration(name: string, durationMs: number): number {
  if (durationMs > 0 && durationMs <= MAX_TIMER_MS) return durationMs;
  throw new RangeError(`${name}=${durationMs}, expected more than 0 and at most ${MAX_TIMER_MS}`);
}

/** Returns the delay after roundCount failed rounds over the gateways: exponential, with jitter. */
export function computeRetryDelay(roundCount: number): number {
  return Math.min(MIN_RETRY_DELAY_MS * 2 ** roundCount, MAX_RETRY_DELAY_MS) * (0.5 + Math.random() / 2);
}

/** The callbacks of each signal share one listener, because Node.js warns about more than 10. */
const abortCallbacks = new WeakMap<AbortSignal, Set<() => void>>();

function runAbortCallbacks(this: AbortSignal): void {
  for (const callback of abortCallbacks.get(this) ?? []) callback();
}

export function addAbortCallback(signal: AbortSignal, callback: () => void): void {
  abortCallbacks.set(signal, (abortCallbacks.get(signal) ?? new Set()).add(callback));
  signal.addEventListener("abort", runAbortCallbacks);
}

export function removeAbortCallback(signal: AbortSignal, callback: () => void): void {
  const callbacks = abortCallbacks.get(signal);
  if (callbacks?.delete(callback) && callbacks.size === 0) signal.removeEventListener("abort", runAbortCallbacks);
}

/** Returns the first result among promises, or undefined after timeoutMs. Throws the reason of signal. */
export async function waitForFirst<T>(
  promises: Iterable<Promise<T>>,
  timeoutMs: number,
  signal: AbortSignal,
): Promise<T | undefined> {
  signal.throwIfAborted();
  let timer: ReturnType<typeof setTimeout> | undefined;
  let interrupt!: () => void;
  const interruption = new Promise<undefined>((resolve) => {
    interrupt = () => {
      resolve(undefined);
    };
    timer = setTimeout(interrupt, Math.min(timeoutMs, MAX_TIMER_MS));
  });
  addAbortCallback(signal, interrupt);
  try {
    const result = await Promise.race([...promises, interruption]);
    signal.throwIfAborted();
    return result;
  } finally {
    clearTimeout(timer);
    removeAbortCallback(signal, interrupt);
  }
}

export async function waitForDelay(delayMs: number, signal: AbortSignal): Promise<void> {
  await waitForFirst([], delayMs, signal);
}

/** An abort signal that follows its parent signals and a restartable timer. */
export class Deadline {
  /** The latest reason for a retry, which the TimeoutError reports. */
  lastFailure: unknown;
  /** Restarts the timer at its expiry, if it returns true. */
  checkProgress: (() => boolean) | undefined;
  private readonly controller = new AbortController();
  readonly signal = this.controller.signal;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private expiryTimeMs = 0;
  private readonly parents: AbortSignal[] = [];
  private readonly followParents = () => {
    this.controller.abort(this.parents.find((parent) => parent.aborted)?.reason);
  };

  constructor(
    private readonly timeoutMs: number,
    parent?: AbortSignal,
  ) {
    if (parent) this.addParent(parent);
    this.restartTimer();
  }

  /** Makes the signal abort with the reason of parent. */
  addParent(parent: AbortSignal): void {
    this.parents.push(parent);
    if (parent.aborted) this.followParents();
    addAbortCallback(parent, this.followParents);
  }

  restartTimer(delayMs = this.timeoutMs): void {
    this.stopTimer();
    if (this.signal.aborted) return;
    this.expiryTimeMs = performance.now() + delayMs;
    this.timer = setTimeout(() => {
      if (this.checkProgress?.()) this.restartTimer();
      else this.expireNow();
    }, delayMs);
  }

  stopTimer(): void {
    clearTimeout(this.timer);
  }

  /** Returns the result of task, whose time does not count. */
  async pauseDuring<T>(task: () => Promise<T>): Promise<T> {
    const remainingMs = Math.max(this.expiryTimeMs - performance.now(), 0);
    this.stopTimer();
    try {
      return await task();
    } finally {
      this.restartTimer(remainingMs);
    }
  }

  expireNow(): void {
    const suffix = this.lastFailure === undefined ? "" : ` (last failure: ${describeError(this.lastFailure)})`;
    this.controller.abort(
      new TimeoutError(`no verified answer within ${this.timeoutMs} ms${suffix}`, { cause: this.lastFailure }),
    );
  }

  /** Aborts the remaining work and releases the timer and the listener. */
  releaseResources(): void {
    this.stopTimer();
    for (const parent of this.parents) removeAbortCallback(parent, this.followParents);
    this.controller.abort(null);
  }
}

/** Returns the result of promise, or throws the reason of signal as soon as that aborts. */
export async function waitUnlessAborted<T extends object>(promise: Promise<T>, signal: AbortSignal): Promise<T> {
  // An aborted wait must not leave a later rejection unhandled.
  promise.catch(() => undefined);
  for (;;) {
    const result = await waitForFirst([promise], Infinity, signal);
    if (result) return result;
  }
}

/** Runs task under a new Deadline. */
export async function runWithDeadline<T>(
  timeoutMs: number,
  parent: AbortSignal | undefined,
  task: (deadline: Deadline) => Promise<T>,
): Promise<T> {
  const deadline = new Deadline(timeoutMs, parent);
  try {
    return await task(deadline);
  } finally {
    deadline.releaseResources();
  }
}

/** Yields the messages of a stream, and aborts it after timeoutMs of silence. The consumer's time does not count. */
export async function* receiveMessages<T>(
  timeoutMs: number,
  parent: AbortSignal | undefined,
  openStream: (signal: AbortSignal) => AsyncIterable<T>,
  checkProgress?: () => boolean,
): AsyncGenerator<T, void, undefined> {
  const deadline = new Deadline(timeoutMs, parent);
  deadline.checkProgress = checkProgress;
  try {
    for await (const message of openStream(deadline.signal)) {
      deadline.stopTimer();
      yield message;
      deadline.restartTimer();
    }
  } finally {
    deadline.releaseResources();
  }
}
