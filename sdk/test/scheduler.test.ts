import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { TimeoutError } from "../src/errors.js";
import { Batcher } from "../src/network/batcher.js";
import { yieldIfBusy, yieldToRunningCalls } from "../src/network/scheduler.js";
import { Session, type CallOptions } from "../src/network/session.js";
import { waitForDelay } from "../src/network/timing.js";
import { genesis } from "./vectors.js";

/** The mock clock. A time slice can outlast its test, so all tests share it. */
let timeMs = 0;

/** Calls onIteration in each iteration of the event loop, which polls for I/O and runs the due timers. */
function observeEventLoop(context: TestContext, onIteration: () => unknown): void {
  const runIteration = () => {
    onIteration();
    immediate = setImmediate(runIteration);
  };
  let immediate = setImmediate(runIteration);
  context.after(() => {
    clearImmediate(immediate);
  });
}

test("a burst starts in order, lets the event loop run, and finishes running calls first", async (context) => {
  let [tickTimeMs, maxPauseMs, runningCount, maxRunningCount] = [timeMs, 0, 0, 0];
  context.mock.method(performance, "now", () => timeMs);
  observeEventLoop(context, () => (tickTimeMs = timeMs));
  const started: number[] = [];
  const runCall = async (_: unknown, index: number) => {
    await yieldToRunningCalls();
    started.push(index);
    maxRunningCount = Math.max(maxRunningCount, ++runningCount);
    for (let step = 0; step < 3; step++) {
      maxPauseMs = Math.max(maxPauseMs, ++timeMs - tickTimeMs);
      await yieldIfBusy();
    }
    runningCount--;
  };
  await Promise.all(Array.from({ length: 300 }, runCall));
  assert.deepEqual(started, [...Array(300).keys()]);
  assert.ok(maxPauseMs <= 50, `maxPauseMs=${maxPauseMs}`);
  assert.ok(maxRunningCount <= 10, `maxRunningCount=${maxRunningCount}`);
});

test("I/O runs between the time slices of calls that start timers", async (context) => {
  let [blockingCount, maxBlockingCount] = [0, 0];
  context.mock.method(performance, "now", () => timeMs);
  observeEventLoop(context, () => (blockingCount = 0));
  const session = new Session(genesis, { gateways: ["http://127.0.0.1"] });
  const blockEventLoop = () => {
    // A timer from the start of the time slice is due afterwards.
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2);
    [timeMs, maxBlockingCount] = [timeMs + 11, Math.max(maxBlockingCount, ++blockingCount)];
    return waitForDelay(500, new AbortController().signal);
  };
  await Promise.all(Array.from({ length: 60 }, () => session.runCall({}, blockEventLoop)));
  assert.ok(maxBlockingCount <= 3, `maxBlockingCount=${maxBlockingCount}`);
});

test("the signal and the timeoutMs of a call end it while it is queued behind a burst", async (context) => {
  let finishedCount = 0;
  context.mock.method(performance, "now", () => timeMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const session = new Session(genesis, { gateways: ["http://127.0.0.1"] });
  const startCall = (options: CallOptions) =>
    session.runCall(options, () => {
      timeMs += 11; // Uses up the time slice.
      return Promise.resolve(++finishedCount);
    });
  const burst = Array.from({ length: 100 }, () => startCall({}));
  const [controller, reason] = [new AbortController(), new Error("cancelled")];
  const reusedOptions: CallOptions = { signal: controller.signal };
  const rejections = [
    assert.rejects(startCall({ signal: AbortSignal.abort(reason) }), reason),
    assert.rejects(startCall(reusedOptions), reason),
    assert.rejects(startCall({ signal: controller.signal, timeoutMs: 100_000 }), reason),
    assert.rejects(startCall({ timeoutMs: 1 }), TimeoutError),
  ];
  reusedOptions.signal = undefined;
  await burst[0];
  controller.abort(reason);
  context.mock.timers.tick(1);
  await Promise.all(rejections);
  assert.ok(finishedCount < burst.length, "the calls ended only after the burst");
  assert.equal(await startCall({}), burst.length + 1);
});

test("the calls of a burst share requests across time slices", async (context) => {
  context.mock.method(performance, "now", () => timeMs);
  let requestCount = 0;
  const batcher = new Batcher<number, number>(64, (entries) => {
    requestCount++;
    for (const entry of entries) entry.resolve(entry.input);
    return Promise.resolve();
  });
  const runCall = async (_: unknown, index: number) => {
    await yieldToRunningCalls();
    // The timer of the batcher is due after each time slice.
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1);
    timeMs += 4;
    return batcher.addEntry(index, new AbortController().signal);
  };
  assert.deepEqual(await Promise.all(Array.from({ length: 300 }, runCall)), [...Array(300).keys()]);
  // The burst has about 100 time slices, and lasts 6 times MAX_BURST_DELAY_MS.
  assert.ok(requestCount >= 5 && requestCount <= 20, `requestCount=${requestCount}`);
});
