import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { FORGING_GATEWAY, runCommand, startDevnet, submitOperation } from "./devnet.js";

const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([FORGING_GATEWAY, 1, 2]);
const getKey = (account: number) => sdk.deriveDevelopmentKey(client.genesis, account);
const listRange = (first: number, count: number) => Array.from({ length: count }, (_, index) => first + index);
const readSpending = async (account: number) => 1_000_000n - ((await client.getAccount(account)).value?.balance ?? 0n);
const AUTHORITY = 9;

/** Creates drop as the account of that number, which lists one item at each of prices. */
async function createListings(drop: number, prices: number[]): Promise<void> {
  await submitOperation(client, drop, { op: "create_drop", drop, supply: 999, price: 1, authority: AUTHORITY });
  await Promise.all(prices.map(() => submitOperation(client, drop, { op: "mint_item", drop, to: drop })));
  await Promise.all(
    prices.map((price, serial) => submitOperation(client, drop, { op: "list_item", drop, serial, price })),
  );
}

test("simultaneous buyers get the cheapest listings, for two fees at most", async () => {
  await createListings(1, listRange(1, 120));
  const [buyers, order] = [listRange(100, 100), { drop: 1, maxPrice: 105, acceptTerms: true, idempotencyKey: "a" }];
  const purchases = await Promise.all(buyers.map((account) => client.buyFloor(account, getKey(account), order)));
  assert.ok(purchases.filter(({ receipt }) => receipt.status === "ok").length >= 95);
  for (const [index, { price, receipt }] of purchases.entries()) {
    const fees = (await readSpending(100 + index)) - (receipt.status === "ok" ? price : 0n);
    assert.ok(price <= 105n && fees <= 2n * client.genesis.fee, `price=${price}, fees=${fees}`);
  }
});

test("the floor excludes own, frozen and expired listings, and passes acceptTerms on", async () => {
  await createListings(2, [1, 2, 3, 4]);
  const buy = (order: Partial<sdk.FloorOrder>) =>
    client.buyFloor(20, getKey(20), { drop: 2, maxPrice: 4, acceptTerms: true, idempotencyKey: "a", ...order });
  await submitOperation(client, AUTHORITY, { op: "freeze_item", drop: 2, serial: 0 });
  await submitOperation(client, 2, { op: "transfer_item", drop: 2, serial: 1, to: 20 });
  await submitOperation(client, 20, { op: "list_item", drop: 2, serial: 1, price: 2 });
  await submitOperation(client, 2, {
    op: "list_item",
    drop: 2,
    serial: 2,
    price: 3,
    endTimeMs: client.getTime() + 5000,
  });
  while ((await client.getItem(2, 2)).value?.price !== null) await submitOperation(client, 2, { op: "revoke" });
  await assert.rejects(buy({ maxPrice: 3 }), sdk.NoListingError);
  assert.equal((await buy({ acceptTerms: false, idempotencyKey: "b" })).receipt.code, "terms_not_accepted");
  const { serial, price, receipt } = await buy({});
  assert.deepEqual([serial, price, receipt.status], [3n, 4n, "ok"]);
  await assert.rejects(buy({ drop: 1 }), sdk.IdempotencyConflictError);
});

test("an order buys once, although its interrupted attempts arrive late", async () => {
  await createListings(3, [1, 2, 3, 4]);
  const order = { drop: 3, maxPrice: 9, acceptTerms: true, idempotencyKey: "a" };
  const signAttempt = async () => {
    const signed: sdk.Transaction[] = [];
    const onSigned = (transaction: sdk.Transaction) => {
      signed.push(transaction);
      throw new Error("crash");
    };
    await assert.rejects(client.buyFloor(30, getKey(30), order, { onSigned }), /crash/);
    return signed[0] ?? assert.fail();
  };
  const first = await signAttempt();
  await client.buyFloor(31, getKey(31), order);
  assert.equal((await client.submitTransaction(first)).code, "not_listed");
  const retry = await signAttempt();
  await client.buyFloor(32, getKey(32), order);
  const results = await Promise.all(
    [1, 2].map((index) => devnet.createClient([index]).buyFloor(30, getKey(30), order)),
  );
  await assert.rejects(client.submitTransaction(retry), sdk.NonceUsedError);
  assert.deepEqual([results[0]?.receipt.status, results[0]?.serial], ["ok", results[1]?.serial]);
  assert.equal(await readSpending(30), (results[0]?.price ?? 0n) + 2n * client.genesis.fee);
});

test("an airdrop reaches each player once, across a failed mint, a crash and concurrent calls", async () => {
  const airdrop = { drop: 4, players: listRange(200, 300) };
  const run = (options?: sdk.SubmitOptions) =>
    devnet.createClient([FORGING_GATEWAY, 1]).runAirdrop(4, getKey(4), airdrop, options);
  const endTimeMs = client.getTime() + 3_600_000;
  await submitOperation(client, 4, { op: "create_raffle", drop: 4, supply: 999, price: 1, endTimeMs });
  await assert.rejects(client.runAirdrop(4, getKey(4), { drop: 4, players: [5, 77777] }), /unknown_recipient.*77777/);
  await assert.rejects(client.runAirdrop(4, getKey(4), { drop: 4, players: listRange(0, 1000) }), /sold_out/);
  await assert.rejects(run(), /not_drawn/);
  await submitOperation(client, 4, { op: "end_drop", drop: 4 });
  let signedCount = 0;
  const onSigned = () => {
    if (++signedCount > 100) throw new Error("crash");
  };
  await assert.rejects(run({ onSigned }), /crash/);
  const [gifts, others] = await Promise.all([run(), run()]);
  assert.deepEqual(
    gifts.map(({ serial }) => serial),
    others.map(({ serial }) => serial),
  );
  const owners = await Promise.all(
    gifts.map(async ({ serial }) => Number((await client.getItem(4, serial)).value?.owner)),
  );
  assert.deepEqual(owners, airdrop.players);
  assert.equal(await readSpending(4), 303n * client.genesis.fee);
});

test("the wallet continues an order and an airdrop of the SDK", async () => {
  const runWallet = async (line: string, input = "") => {
    const command = runCommand(devnet.binary, ["wallet", ...line.split(" "), "--dir", devnet.directory]);
    command.child.stdin?.end(input);
    return (await command).stdout;
  };
  const { serial } = await client.buyFloor(30, getKey(30), { drop: 3, maxPrice: 9, idempotencyKey: "a" });
  const purchase = await runWallet("buy-floor --dev-account 30 --drop 3 --max-price 9 --idempotency-key a");
  assert.match(purchase, new RegExp(`^ok: buy_item account=30 drop=3 serial=${serial} `));
  assert.match(
    await runWallet("airdrop - --dev-account 4 --drop 4", "200\n499\n500\n"),
    /minted_count=1 earlier_count=2/,
  );
});
