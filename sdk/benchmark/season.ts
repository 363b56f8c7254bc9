// Times buyFloor and runAirdrop against a development network. `npx tsx benchmark/season.ts [PLAYER_COUNT]` runs it.
// All buyers share one thread, which a real storefront's players do not.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { deriveDevelopmentKey } from "../src/index.js";
import { runCommand, startDevnet, submitOperation } from "../test/devnet.js";

const ITEM_COUNT = 100_000;
const PLAYER_COUNT = Number(process.argv[2] ?? ITEM_COUNT);
const BUYER_COUNT = 1000;
const listRange = (first: number, count: number) => Array.from({ length: count }, (_, index) => first + index);

async function measureTime<T>(name: string, run: () => Promise<T>): Promise<T> {
  const startTimeMs = performance.now();
  const result = await run();
  console.log(`${name}: ${((performance.now() - startTimeMs) / 1000).toFixed(1)} s`);
  return result;
}

const devnet = await startDevnet("--accounts", String(ITEM_COUNT + 2 * BUYER_COUNT));
try {
  const client = devnet.createClient([1, 2, 3]);
  const getKey = (account: number) => deriveDevelopmentKey(client.genesis, account);
  const tracePath = join(devnet.directory, "listings.jsonl");
  const makeLine = (serial: number) =>
    JSON.stringify({ at_ms: serial / 4, account: serial, op: "list_item", drop: 0, serial, price: serial + 1 });
  await writeFile(tracePath, listRange(0, ITEM_COUNT).map(makeLine).join("\n"));
  const { stdout } = await runCommand(devnet.binary, ["load", "--dir", devnet.directory, "--trace", tracePath]);
  console.log(stdout);

  // After the first group, about the cheapest 1,000 items are sold.
  for (const [group, maxPrice] of [ITEM_COUNT, 2 * BUYER_COUNT + 20].entries()) {
    const buyers = listRange(ITEM_COUNT + group * BUYER_COUNT, BUYER_COUNT).map(
      (account) => [account, getKey(account)] as const,
    );
    const order = { drop: 0, maxPrice, idempotencyKey: "order" };
    const results = await measureTime(`floor with maxPrice=${maxPrice}`, () =>
      Promise.allSettled(buyers.map(([account, key]) => client.buyFloor(account, key, order))),
    );
    const prices = results.flatMap((result) =>
      result.status === "fulfilled" && result.value.receipt.status === "ok" ? [Number(result.value.price)] : [],
    );
    console.log(`  ${prices.length} of ${BUYER_COUNT} bought, at ${Math.min(...prices)} to ${Math.max(...prices)}`);
  }

  await submitOperation(client, 1, { op: "create_drop", drop: 1, supply: 2 * ITEM_COUNT, price: 1 });
  for (const name of ["airdrop", "repeated airdrop"]) {
    await measureTime(name, () => client.runAirdrop(1, getKey(1), { drop: 1, players: listRange(0, PLAYER_COUNT) }));
    assert.equal((await client.getDrop(1)).value?.minted, BigInt(PLAYER_COUNT));
  }
} finally {
  await devnet.stopNetwork();
}
