import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { Deadline, runWithDeadline, waitForDelay } from "../src/network/timing.js";

test("concurrent waits share one listener of their signal, and all end when it aborts", async () => {
  const controller = new AbortController();
  const waits = Array.from({ length: 20 }, () => [
    waitForDelay(60_000, controller.signal),
    runWithDeadline(60_000, controller.signal, ({ signal }) => waitForDelay(60_000, signal)),
  ]).flat();
  await waitForDelay(1, controller.signal);
  const listenerCount = getEventListeners(controller.signal, "abort").length;
  controller.abort(new RangeError("aborted"));
  await Promise.all(waits.map((wait) => assert.rejects(wait, RangeError)));
  assert.deepEqual([listenerCount, getEventListeners(controller.signal, "abort").length], [1, 0]);
});

test("a deadline keeps the time that was used before a pause", async (context) => {
  let nowMs = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => nowMs);
  const advanceClock = (durationMs: number) => {
    nowMs += durationMs;
    context.mock.timers.tick(durationMs);
    return Promise.resolve();
  };
  const deadline = new Deadline(1000);
  await advanceClock(600);
  await deadline.pauseDuring(() => advanceClock(5000));
  await advanceClock(399);
  assert.equal(deadline.signal.aborted, false);
  await advanceClock(1);
  assert.equal(deadline.signal.aborted, true);
});
