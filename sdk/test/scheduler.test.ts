import assert from "node:assert/strict";
import { test } from "node:test";
import { TimeoutError } from "../src/errors.js";
import { yieldIfBusy, yieldToRunningCalls } from "../src/network/scheduler.js";
import { Session, type CallOptions } from "../src/network/session.js";
import { genesis } from "./vectors.js";

test("a burst starts in order, lets timers run, and finishes running calls first", async (context) => {
  let [timeMs, tickTimeMs, maxPauseMs, runningCount, maxRunningCount] = [0, 0, 0, 0, 0];
  context.mock.method(performance, "now", () => timeMs);
  const timer = setInterval(() => (tickTimeMs = timeMs));
  context.after(() => {
    clearInterval(timer);
  });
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

test("the signal and the timeoutMs of a call end it while it is queued behind a burst", async (context) => {
  let [timeMs, finishedCount] = [performance.now(), 0];
  context.mock.method(performance, "now", () => timeMs);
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
  await Promise.all(rejections);
  assert.ok(finishedCount < burst.length, "the calls ended only after the burst");
  assert.equal(await startCall({}), burst.length + 1);
});
