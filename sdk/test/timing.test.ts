import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { runWithDeadline, waitForDelay } from "../src/network/timing.js";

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
