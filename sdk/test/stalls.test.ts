import assert from "node:assert/strict";
import { test } from "node:test";
import { StallDetector, TICK_INTERVAL_MS } from "../src/network/stalls.js";

const FAULT_TIME_MS = 1000;

/**
 * Follows one stream while the ledger seals at every tick, until fault begins and lasts for durationMs. Returns the
 * detector's failure with its time after FAULT_TIME_MS, and the number of probes.
 */
function runScenario(fault: "none" | "silent" | "cut off" | "stalled ledger" | "lost link", durationMs = Infinity) {
  const detector = new StallDetector({ silenceMs: 300, lagMs: 300, maxProbeIntervalMs: 3000 });
  let [verifiedHeight, probeCount] = [0n, 0];
  for (let nowMs = 0; nowMs < 20_000; nowMs += TICK_INTERVAL_MS) {
    const active = nowMs > FAULT_TIME_MS && nowMs <= FAULT_TIME_MS + durationMs ? fault : "none";
    const ledgerHeight = BigInt(1 + (active === "stalled ledger" ? FAULT_TIME_MS : nowMs));
    const verdict = detector.advanceClock(verifiedHeight);
    if (verdict instanceof Error) return { failure: verdict.message, elapsedMs: nowMs - FAULT_TIME_MS, probeCount };
    if (verdict) probeCount++;
    if (active === "lost link") continue;
    if (active !== "silent" && (verdict || nowMs % 500 === 0))
      detector.recordMessage(active === "cut off" ? BigInt(1 + FAULT_TIME_MS) : ledgerHeight);
    if (verdict) {
      verifiedHeight = ledgerHeight;
      detector.recordWitness();
    }
  }
  return { failure: undefined, elapsedMs: Infinity, probeCount };
}

test("a silent or cut-off gateway fails soon after its next keep-alive", () => {
  for (const [fault, expected] of [
    ["silent", /silent while another answers/],
    ["cut off", /stands still/],
  ] as const) {
    const { failure, elapsedMs } = runScenario(fault);
    assert.match(failure ?? "", expected);
    assert.ok(elapsedMs <= 1200, `elapsedMs=${elapsedMs}`);
  }
});

test("a stalled ledger, a lost link and a short pause fail no gateway, and cause few probes", () => {
  for (const [{ failure, probeCount }, maxProbeCount] of [
    [runScenario("none"), 0],
    [runScenario("silent", 450), 0],
    [runScenario("stalled ledger", 10_000), 7],
    [runScenario("lost link", 10_000), 7],
  ] as const) {
    assert.equal(failure, undefined);
    assert.ok(probeCount <= maxProbeCount, `probeCount=${probeCount}, expected at most ${maxProbeCount}`);
  }
});
