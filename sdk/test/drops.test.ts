import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import * as sdk from "../src/index.js";
import { decodeOperation, encodeOperation } from "../src/protocol/operation.js";
import { FORGING_GATEWAY, startDevnet, submitOperation } from "./devnet.js";
import { requireValue } from "./vectors.js";

const vectors = JSON.parse(readFileSync(new URL("../testdata/drop_vectors.json", import.meta.url), "utf8")) as {
  genesis: unknown;
  genesisHash: string;
  operations: Record<string, Record<string, number | string>>;
  ranks: { seed: string; entryCount: string; entry: string; rank: string }[];
};
const [ISSUER, MARKETPLACE] = [1, 2];
const devnet = await startDevnet(
  ...`--issuer ${ISSUER} --marketplace-account ${MARKETPLACE} --marketplace-fee-bps 250`.split(" "),
);
after(() => devnet.stopNetwork());
const client = devnet.createClient([FORGING_GATEWAY, 1]);
const deriveKey = (account: number) => sdk.deriveDevelopmentKey(client.genesis, account);
const getCode = async (account: number, operation: sdk.Operation) =>
  (await submitOperation(client, account, operation)).code;

test("the genesis hash, the operations and the shuffle match Go", () => {
  assert.equal(sdk.parseGenesis(JSON.stringify(vectors.genesis)).hash, vectors.genesisHash);
  for (const [payload, fields] of Object.entries(vectors.operations)) {
    const entries = Object.entries(fields).map(([name, value]) => [
      name.replace(/_./g, (match) => match.charAt(1).toUpperCase()),
      typeof value === "number" ? BigInt(value) : value,
    ]);
    const operation = Object.fromEntries(entries) as sdk.Operation;
    assert.deepEqual(decodeOperation(hexToBytes(payload)), operation);
    assert.equal(bytesToHex(encodeOperation(operation)), payload);
  }
  for (const { seed, entryCount, entry, rank } of vectors.ranks) {
    const draw = { seed, entryCount: BigInt(entryCount), supply: BigInt(rank) + 1n };
    assert.equal(sdk.findSerial(draw, BigInt(entry)), BigInt(rank));
    assert.equal(sdk.findWinner(draw, BigInt(rank)), BigInt(entry));
    assert.equal(sdk.findSerial({ ...draw, supply: BigInt(rank) }, BigInt(entry)), null);
  }
  assert.throws(() => sdk.queryPayment("é".repeat(65)), /reference has 130 bytes/);
});

test("a repeated issue pays once, and the supply follows", async () => {
  const issue = { op: "issue", to: 10, amount: 500, reference: "card-1" } as const;
  assert.equal((await client.getFunds()).value.supply, client.genesis.supply);
  assert.equal(await getCode(10, issue), "not_issuer");
  assert.deepEqual((await Promise.all([getCode(ISSUER, issue), getCode(ISSUER, issue)])).sort(), [
    "",
    "reference_used",
  ]);
  assert.equal(await getCode(ISSUER, { op: "redeem", amount: 200, reference: "wire-1" }), "");
  assert.deepEqual((await client.getFunds()).value, { supply: 1_000_000_300n, feePool: 4n });
  assert.deepEqual((await client.getPayment("card-1")).value, { isRedemption: false, account: 10n, amount: 500n });
  assert.equal((await client.getPayment("card-2")).value, null);
});

test("events prove the amounts of sales", async () => {
  assert.equal(
    await getCode(20, { op: "create_drop", drop: 1, supply: 5, price: 10, royaltyBps: 1000, cosigner: 21 }),
    "",
  );
  assert.equal(await getCode(22, { op: "buy_drop", drop: 1, maxPrice: 99 }), "cosigner_required");
  assert.equal(await getCode(21, { op: "buy_drop", drop: 1, maxPrice: 99 }), "");
  assert.equal(await getCode(20, { op: "pause_drop", drop: 1 }), "");
  const drop = (await client.getDrop(1)).value;
  assert.deepEqual([drop?.status, drop?.cosigner, (await client.getRaffle(1)).value], ["paused", 21n, null]);
  assert.equal(await getCode(21, { op: "list_item", drop: 1, serial: 0, price: 200 }), "");
  assert.equal(await getCode(22, { op: "buy_item", drop: 1, serial: 0, maxPrice: 999 }), "");

  const { rows } = await client.storefront.listItemHistory(1, 0);
  const [resale, purchase] = [requireValue(rows[0]), requireValue(rows[2])];
  assert.deepEqual(resale.sale, {
    buyer: 22n,
    seller: 21n,
    price: 200n,
    creator: 20n,
    royalty: 20n,
    marketplace: 2n,
    marketplaceFee: 5n,
    isProven: true,
  });
  assert.throws(
    () => client.verifier.verifyAmounts(resale.transaction, resale.receipt, requireValue(purchase.amountsProof)),
    sdk.InvalidProofError,
  );
  const laterReceipt = { ...resale.receipt, height: resale.receipt.height + 1n };
  assert.throws(
    () => client.verifier.verifyAmounts(resale.transaction, laterReceipt, requireValue(resale.amountsProof)),
    /not a write of chunk/,
  );
  const listEarnings = async (account: bigint, withEarnings: boolean) =>
    (await client.storefront.listTransactions(account, { withEarnings })).rows.flatMap(({ sale }) =>
      sale ? [sdk.sumEarnings(sale, account)] : [],
    );
  assert.deepEqual(await listEarnings(20n, true), [20n, 10n]);
  assert.deepEqual(await listEarnings(20n, false), []);
  assert.deepEqual(await listEarnings(2n, true), [5n]);
});

/** Returns a raffle of 2 items that all of accounts have entered. A window that proves too short is doubled. */
async function fillRaffle(accounts: number[]): Promise<number> {
  for (let drop = 100, windowMs = 3000; ; drop++, windowMs *= 2) {
    const endTimeMs = Date.now() + windowMs;
    await getCode(30, { op: "create_raffle", drop, supply: 2, price: 10, endTimeMs });
    const codes = await Promise.all(
      accounts.map((account) => getCode(account, { op: "enter_raffle", drop, maxPrice: 10 })),
    );
    if (codes.some((code) => code === "unknown_drop" || code === "raffle_closed")) continue;
    assert.deepEqual(new Set(codes), new Set([""]));
    while (client.getTime() < endTimeMs) await setTimeout(100);
    return drop;
  }
}

test("anyone settles a raffle, and the winners follow from its seed", async () => {
  const drop = await fillRaffle([31, 32, 33, 34, 35]);
  const settler = new sdk.Settler(client, 40, deriveKey(40));
  const drawn = await settler.drawRaffle(drop);
  assert.equal(drawn.escrow, 50n);
  await settler.settleEntry(drawn, 3);
  const [raffle] = await Promise.all([
    settler.settleRaffle(drop),
    new sdk.Settler(client, 41, deriveKey(41)).settleRaffle(drop),
  ]);
  assert.deepEqual([raffle.settledCount, raffle.escrow, (await client.getDrop(drop)).value?.minted], [5n, 0n, 2n]);
  for (let index = 0; index < 5; index++) {
    const { account, status } = requireValue((await client.getEntry(drop, index)).value ?? undefined);
    const { sale, escrow } = requireValue((await client.storefront.listTransactions(account)).rows[0]);
    const serial = sdk.findSerial(raffle, index);
    if (serial === null) assert.deepEqual([status, escrow], ["refunded", { account, amount: 10n }]);
    else
      assert.deepEqual(
        [status, sale?.price, (await client.getItem(drop, serial)).value?.owner],
        ["awarded", 10n, account],
      );
  }
});

test("a conditional transaction pays no fee for what is done", async () => {
  const [creator, drop] = [77, 7700];
  await submitOperation(client, creator, { op: "create_drop", drop, supply: 1, price: 0 });
  const readBalance = async () => requireValue((await client.getAccount(creator)).value ?? undefined).balance;
  const [key, balance] = [sdk.deriveDevelopmentKey(client.genesis, creator), await readBalance()];
  const endDrop = () => client.submitOperation(creator, key, { op: "end_drop", drop }, { isConditional: true });
  assert.equal((await endDrop()).status, "ok");
  await assert.rejects(endDrop(), { name: "RefusalError", code: "already_done" });
  assert.equal(await readBalance(), balance - 1n);
  await assert.rejects(
    client.submitOperation(creator, key, { op: "revoke" }, { isConditional: true, nonce: 1 }),
    TypeError,
  );
});
