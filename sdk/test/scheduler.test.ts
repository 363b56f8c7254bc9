import assert from "node:assert/strict";
import { test } from "node:test";
import { yieldIfBusy, yieldToRunningCalls } from "../src/network/scheduler.js";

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
