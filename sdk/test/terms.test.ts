import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { launchBrowser } from "./browser.js";
import { FORGING_GATEWAY, startDevnet, submitOperation } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const [ISSUER, CREATOR, AUTHORITY, PAYEE, SELLER, BUYER] = [1, 2, 3, 4, 5, 6];
const devnet = await startDevnet("--issuer", String(ISSUER), "--issuer-may-hold");
after(() => devnet.stopNetwork());
const client = devnet.createClient([FORGING_GATEWAY, 1]);
const getCode = async (account: number, operation: sdk.Operation) =>
  (await submitOperation(client, account, operation)).code;

async function submitForEvent(account: number, operation: sdk.Operation): Promise<sdk.LedgerEvent> {
  const { code, transactionId } = await submitOperation(client, account, operation);
  assert.equal(code, "", operation.op);
  return client.storefront.getTransaction(transactionId);
}

const item = { drop: 1, serial: 0 };
const terms = {
  royaltyPayees: [
    { account: BigInt(PAYEE), bps: 3334n },
    { account: BigInt(CREATOR), bps: 6666n },
  ],
  saleOnly: true,
  minRoyalty: 10n,
  authority: BigInt(AUTHORITY),
  set: 0n,
} as const;
const basicTerms = { supply: 5n, price: 9n, limit: 0n, royaltyBps: 500n, metadata: "" };

test("a read proves the terms of a drop and of a raffle, also at a past height", async () => {
  const [startTimeMs, endTimeMs] = [sdk.ANY_PRICE, BigInt(Date.now() + 60_000)];
  const creation = { ...basicTerms, ...terms, startTimeMs, presalePrice: 4n };
  const { receipt } = await submitForEvent(CREATOR, { op: "create_drop", drop: 1, ...creation });
  await submitForEvent(CREATOR, { op: "create_raffle", drop: 2, ...basicTerms, ...terms, endTimeMs });
  const expected = { ...creation, creator: BigInt(CREATOR), minted: 0n, presaleStartTimeMs: 0n };
  assert.deepEqual((await client.getDrop(1)).value, expected);
  const { value, height, proofs } = await client.getDrop(1, { height: receipt.height });
  assert.deepEqual(value, expected);
  const verifier = new sdk.Verifier(client.genesis);
  assert.throws(() => verifier.verifyAnswer(sdk.queryDrop(1), height, proofs.slice(0, 2)), sdk.InvalidProofError);
  assert.equal((await client.getDrop(2)).value?.authority, terms.authority);
  assert.equal((await client.getRaffle(2)).value?.seed, null);
  assert.deepEqual((await client.getSet(0)).value, { creator: BigInt(CREATOR), drops: [1n, 2n] });
  assert.equal((await client.getSet(1)).value, null);
  assert.deepEqual((await client.storefront.listDrops()).rows, [0n, 1n, 2n]);
});

test("the allow list buys at the proven presale price", async () => {
  const purchase = { op: "buy_presale", drop: 1, maxPrice: 9 } as const;
  assert.equal(await getCode(SELLER, purchase), "not_allowed");
  assert.equal((await client.getAllowListEntry(1, SELLER)).value, false);
  await submitForEvent(CREATOR, { op: "allow_buyer", drop: 1, to: SELLER });
  assert.equal((await client.getAllowListEntry(1, SELLER)).value, true);
  assert.equal(await getCode(SELLER, purchase), "terms_not_accepted");
  const { sale } = await submitForEvent(SELLER, { ...purchase, acceptTerms: true });
  assert.deepEqual([sale?.price, sale?.seller], [4n, BigInt(CREATOR)]);
});

test("each payee's history proves its share", async () => {
  assert.equal(await getCode(SELLER, { op: "transfer_item", ...item, to: BUYER }), "sale_only");
  await submitForEvent(SELLER, { op: "list_item", ...item, price: 20 });
  await submitForEvent(BUYER, { op: "buy_item", ...item, maxPrice: 20, acceptTerms: true });
  const page = await client.storefront.listTransactions(PAYEE, { withEarnings: true });
  const sale = requireValue(page.rows[0]?.sale);
  assert.deepEqual([page.isComplete, page.rows.length], [true, 1]);
  assert.deepEqual(
    [PAYEE, CREATOR, SELLER].map((account) => sdk.sumEarnings(sale, BigInt(account))),
    [4n, 6n, 10n],
  );
});

test("the history of an owner has the freeze and the loss of its item", async () => {
  await submitForEvent(AUTHORITY, { op: "freeze_item", ...item });
  assert.equal((await client.getItem(1, 0)).value?.lock, "frozen");
  await submitForEvent(AUTHORITY, { op: "force_transfer", ...item, to: SELLER });
  const page = await client.storefront.listTransactions(BUYER);
  assert.equal(page.isComplete, true);
  assert.deepEqual(
    page.rows.slice(0, 2).map(({ transaction, owner, sale }) => [transaction.operation.op, owner, sale]),
    ["force_transfer", "freeze_item"].map((op) => [op, BigInt(BUYER), undefined]),
  );
  assert.deepEqual((await client.getItem(1, 0)).value, { owner: BigInt(SELLER), price: null });
});

test("the issuer holds and releases funds", async () => {
  assert.equal((await client.getHold(BUYER)).value, 0n);
  await submitForEvent(ISSUER, { op: "hold_funds", owner: BUYER, amount: 70, reference: "dispute-1" });
  await submitForEvent(ISSUER, { op: "release_funds", owner: BUYER, to: ISSUER, amount: 30, reference: "refund-1" });
  assert.equal((await client.getHold(BUYER)).value, 40n);
});

test("the explorer shows the terms, each payee's share, the set and the hold", async (context) => {
  const browser = await launchBrowser();
  const explorer = await ExplorerPage.openTestTab(context, browser, requireValue(devnet.gateways[1]));
  context.after(() => browser.close());
  const warning = `${AUTHORITY} Can freeze and take items`;
  await explorer.openRoute("drop/1", "Royalty payees");
  assert.deepEqual(await explorer.getFields("Authority", "Gifts", "Presale price"), [warning, "Sale only", "4"]);
  await explorer.openRoute("item/1/0", "Least royalty");
  assert.deepEqual(await explorer.getFields("Authority", "Least royalty"), [warning, "10"]);
  await explorer.openRoute("set/0", "Drops");
  assert.deepEqual(await explorer.getFields("Creator"), [String(CREATOR)]);
  const { rows } = await client.storefront.listTransactions(PAYEE, { withEarnings: true });
  await explorer.openRoute(`transaction/${requireValue(rows[0]).transaction.id}`, "Price paid");
  assert.match(String(await explorer.getFields("Royalty")), /^4 to account 4\s*6 to account 2$/);
  await explorer.openRoute(`account/${BUYER}`, "Held by the issuer");
  assert.deepEqual(await explorer.getFields("Held by the issuer"), ["40"]);
  assert.deepEqual(
    (await explorer.getRows("History", 5)).map((row) => row[3]),
    ["0", "-70", "", "", "-20"],
  );
});
