import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import * as sdk from "../src/index.js";
import { SettlementPlan } from "../src/settlement-plan.js";
import { genesisText } from "./vectors.js";

const EXPIRY_MS = 1000n + 30n * 24n * 3600n * 1000n;

test("a settler needs no seal for an expired or a drawn raffle", async (context) => {
  const listSentOperations = async (timeMs: bigint, seed: string | null) => {
    const counts = { supply: 1n, entryCount: 1n, settledCount: 0n };
    const raffle = { ...counts, drop: 1n, endTimeMs: 1000n, closeHeight: 5n, seed, isCanceled: false };
    const client = new sdk.Client({ genesis: genesisText, gateways: ["http://127.0.0.1/unused"] });
    const operations: string[] = [];
    context.mock.method(client, "readValue", () => Promise.resolve({ value: raffle, seal: { timeMs } }));
    context.mock.method(client, "getSeal", () => Promise.reject(new sdk.NotFoundError("height 5 is pruned")));
    context.mock.method(client, "submitOperation", (_account: number, _signer: sdk.Signer, { op }: sdk.Operation) => {
      operations.push(op);
      raffle.isCanceled ||= op === "end_drop";
      return Promise.resolve({ status: "ok" });
    });
    await new sdk.Settler(client, 2, new sdk.PrivateKey()).settleRaffle(raffle.drop);
    return operations;
  };
  await assert.rejects(listSentOperations(EXPIRY_MS - 1n, null), sdk.NotFoundError);
  assert.deepEqual(await listSentOperations(EXPIRY_MS, null), ["end_drop", "refund_entry"]);
  assert.deepEqual(await listSentOperations(EXPIRY_MS, "01".repeat(32)), ["award_entry"]);
});

test("the first batch of a small raffle leaves most entries to other settlers", () => {
  assert.equal(new SettlementPlan(40n, 512).takeBatch().length, 1);
  assert.equal(new SettlementPlan(10_000n, 512).takeBatch().length, 16);
});

test("settlers that start together pay only the necessary fees", async (context) => {
  const [settlerCount, entryCount] = [10, 40];
  const counts = { supply: 1n, entryCount: BigInt(entryCount), settledCount: 0n };
  const steps = { closeHeight: null as bigint | null, seed: null as string | null, isCanceled: false };
  const raffle = { ...counts, ...steps, drop: 1n, endTimeMs: 1000n };
  const client = new sdk.Client({ genesis: genesisText, gateways: ["http://127.0.0.1/unused"] });
  const doneSteps = new Set<string>();
  let feeCount = 0;
  context.mock.method(client, "readValue", () => Promise.resolve({ value: { ...raffle }, seal: { timeMs: 1000n } }));
  context.mock.method(client, "getSeal", () => Promise.resolve({ encoding: new Uint8Array() }));
  context.mock.method(client, "getEntry", (_drop: bigint, entry: bigint) =>
    Promise.resolve({ value: { status: doneSteps.has(`${entry}`) ? "refunded" : "pending" } }),
  );
  type Parameters = [number, sdk.Signer, sdk.Operation, { isConditional?: boolean }];
  context.mock.method(client, "submitOperation", async (...[, , step, options]: Parameters) => {
    await setTimeout(10);
    const name = "entry" in step ? `${step.entry}` : step.op;
    if (doneSteps.has(name) && options.isConditional) throw new sdk.RefusalError("already_done", 1n, name);
    feeCount++;
    doneSteps.add(name);
    if (name === "close_raffle") raffle.closeHeight = 5n;
    else if (name === "draw_raffle") raffle.seed = "01".repeat(32);
    else raffle.settledCount++;
    return { status: "ok" };
  });
  const settleRaffle = () => new sdk.Settler(client, 2, new sdk.PrivateKey()).settleRaffle(raffle.drop);
  for (const { settledCount } of await Promise.all(Array.from({ length: settlerCount }, settleRaffle)))
    assert.equal(settledCount, raffle.entryCount);
  assert.equal(feeCount, 2 + entryCount);
});
