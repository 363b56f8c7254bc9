import assert from "node:assert/strict";
import { test } from "node:test";
import { LedgerClock, readInstant } from "../src/network/clock.js";

const LEDGER_TIME_MS = 2e12;

test("the correction of a slow clock is no elapsed time", (context) => {
  let wallMs = LEDGER_TIME_MS - 86_400_000;
  context.mock.method(Date, "now", () => wallMs);
  context.mock.method(performance, "now", () => 0);
  const clock = new LedgerClock(30_000);
  clock.recordProof(LEDGER_TIME_MS, readInstant());
  assert.equal(clock.getTime(), LEDGER_TIME_MS);
  wallMs = LEDGER_TIME_MS;
  assert.equal(clock.getTime(), LEDGER_TIME_MS);
});
