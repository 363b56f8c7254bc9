import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { ListTransactionsResponseSchema } from "../src/generated/remint/v1/storefront_pb.js";
import * as sdk from "../src/index.js";
import { createAlteredClient } from "./altered-client.js";
import { startDevnet, submitOperation } from "./devnet.js";

const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([1]);
const getKey = (account: number) => sdk.deriveDevelopmentKey(client.genesis, account);
const transfer = { op: "transfer", to: 9, amount: 1 } as const;

/** Adds 8 pages to the history of account, at 8 or more heights. Their nonces are expiring ones. */
async function extendHistory(account: number): Promise<void> {
  await client.getStatus();
  for (let index = 0; index < 8; index++)
    await Promise.all(Array.from({ length: 50 }, () => submitOperation(client, account, transfer)));
}

async function countPages(context: TestContext, call: (client: sdk.Client) => Promise<void>): Promise<number> {
  let pageCount = 0;
  await call(
    createAlteredClient(context, devnet, "ListTransactions", ListTransactionsResponseSchema, () => pageCount++),
  );
  return pageCount;
}

test("the retry of an idempotency key reads no later history", async (context) => {
  const pay = (client: sdk.Client) => client.submitOperation(1, getKey(1), transfer, { idempotencyKey: "order-1" });
  const first = await pay(client);
  await extendHistory(1);
  const pageCount = await countPages(context, async (client) => {
    assert.equal((await pay(client)).transactionId, first.transactionId);
  });
  assert.equal(pageCount, 1);
});

test("a repeated airdrop skips the history between its runs", async (context) => {
  const runAirdrop = (client: sdk.Client, players: number[]) => client.runAirdrop(2, getKey(2), { drop: 7, players });
  await submitOperation(client, 2, { op: "create_drop", drop: 7, supply: 9, price: 0 });
  const expected: sdk.Gift[] = [];
  for (const player of [3, 4]) {
    await runAirdrop(client, [player]);
    expected.push({ account: BigInt(player), serial: BigInt(expected.length), isEarlier: true });
    await extendHistory(2);
  }
  // The mint of player 4 has written the same entry of the state as that of player 3.
  for (const players of [[3, 4], [3]]) {
    const pageCount = await countPages(context, async (client) => {
      assert.deepEqual(await runAirdrop(client, players), expected.slice(0, players.length));
    });
    assert.ok(pageCount >= 1 && pageCount <= 3, `pageCount=${pageCount}`);
  }
});
