// The SDK shares its process with an application, whose libraries and timers must not affect it.
import { hexToBytes } from "@noble/hashes/utils.js";
import mcl from "mcl-wasm";
import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { yieldToRunningCalls } from "../src/network/scheduler.js";
import { genesis, requireValue, vectors } from "./vectors.js";

test("the SDK and the application have separate instances of mcl-wasm", async () => {
  assert.throws(() => mcl.getMemory(), TypeError, "the import of the SDK has initialized mcl-wasm");
  const { id, receipt } = requireValue(vectors.transactions[0]);
  for (const curve of [mcl.BLS12_381, mcl.BN_SNARK1]) {
    await mcl.init(curve);
    assert.equal(new sdk.Verifier(genesis).verifyReceipt(id, hexToBytes(receipt)).transactionId, id);
  }
});

test("a call starts after the application has discarded its mock timers", async (context) => {
  let timeMs = 0;
  context.mock.method(performance, "now", () => timeMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  await yieldToRunningCalls();
  context.mock.timers.reset();
  timeMs += 1000;
  // If the promise stays pending, the event loop becomes empty and the test runner fails this test.
  await assert.doesNotReject(yieldToRunningCalls());
});
