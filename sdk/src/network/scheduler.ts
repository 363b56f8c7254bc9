// Divides the signing and verification of all clients into time slices, between which timers and I/O run.
import { initialLoading } from "../protocol/webassembly.js";
import { addAbortCallback, removeAbortCallback } from "./timing.js";

/** The length of a time slice. One step, such as a pairing, cannot be divided and may extend it. */
const TIME_SLICE_MS = 10;
/** A burst has this many calls that wait for processor time. A few long lists or streams are none. */
const MIN_BURST_CALLS = 16;

/** A FIFO queue. Array.shift takes linear time for a large array. */
class WaitQueue {
  private incoming: (() => void)[] = [];
  private outgoing: (() => void)[] = [];

  get length(): number {
    return this.incoming.length + this.outgoing.length;
  }

  /** The promise also resolves once signal aborts. */
  addWaiter(signal?: AbortSignal): Promise<void> {
    return new Promise((resolve) => {
      const resume = () => {
        if (signal) removeAbortCallback(signal, resume);
        resolve();
      };
      if (signal) addAbortCallback(signal, resume);
      this.incoming.push(resume);
      if (signal?.aborted) resume();
    });
  }

  /** Reports whether there was a waiter. */
  resumeFirst(): boolean {
    if (this.outgoing.length === 0) [this.outgoing, this.incoming] = [this.incoming.reverse(), this.outgoing];
    const resume = this.outgoing.pop();
    resume?.();
    return resume !== undefined;
  }
}

const [runningCalls, newCalls] = [new WaitQueue(), new WaitQueue()];
/** The start of the current time slice, and the promise of the task that follows it. */
let timeSlice: { startTimeMs: number; end: Promise<undefined> } | undefined;
let isDispatching = false;

/** A timer would not do: Node.js can run it without polling for I/O, a hidden tab delays it, and a test may mock it. */
function waitForMessage(): Promise<void> {
  const { port1: receiver, port2: sender } = new MessageChannel();
  return new Promise((resolve) => {
    receiver.onmessage = () => {
      receiver.close();
      resolve();
    };
    sender.postMessage(null);
  });
}

function startTimeSlice(): NonNullable<typeof timeSlice> {
  // One new call starts in each time slice, so that a busy stream cannot starve it.
  newCalls.resumeFirst();
  // The first message may arrive in the present iteration of the event loop, so only the second follows a whole one.
  const end = waitForMessage()
    .then(waitForMessage)
    .then(() => (timeSlice = undefined));
  return { startTimeMs: performance.now(), end };
}

function hasTimeLeft(): boolean {
  return timeSlice !== undefined && performance.now() - timeSlice.startTimeMs <= TIME_SLICE_MS;
}

export function isInBurst(): boolean {
  return runningCalls.length + newCalls.length >= MIN_BURST_CALLS;
}

/** Resumes one waiter for each microtask, so that the clock includes the work of the earlier ones. */
async function dispatchWaiters(): Promise<void> {
  isDispatching = true;
  do {
    await initialLoading;
    if (timeSlice && !hasTimeLeft()) await timeSlice.end;
    timeSlice ??= startTimeSlice();
  } while (runningCalls.resumeFirst() || newCalls.resumeFirst());
  isDispatching = false;
}

function waitInQueue(queue: WaitQueue, signal?: AbortSignal): Promise<void> {
  const turn = queue.addWaiter(signal);
  if (!isDispatching) void dispatchWaiters();
  return turn;
}

/** Precedes a step of a running call. It lets timers and I/O run first if the time slice is used up. */
export function yieldIfBusy(): Promise<void> {
  return waitInQueue(runningCalls);
}

/** Maps rows as one step of a running call for each time slice. signal is checked before each step. */
export async function mapInTimeSlices<Row, Result>(
  rows: readonly Row[],
  convert: (row: Row) => Result,
  signal?: AbortSignal,
): Promise<Result[]> {
  const results = [];
  for (const row of rows) {
    if (results.length === 0 || !hasTimeLeft()) {
      await yieldIfBusy();
      signal?.throwIfAborted();
    }
    results.push(convert(row));
  }
  return results;
}

/** Precedes a call, so a burst starts only as fast as the running calls leave processor time. signal ends the wait. */
export function yieldToRunningCalls(signal?: AbortSignal): Promise<void> {
  return waitInQueue(newCalls, signal);
}
