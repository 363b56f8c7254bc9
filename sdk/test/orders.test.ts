import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import * as sdk from "../src/index.js";
import { launchBrowser } from "./browser.js";
import { FORGING_GATEWAY, startDevnet, submitOperation, waitUntilIndexed } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const browser = await launchBrowser();
after(() => browser.close());
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([FORGING_GATEWAY, 1]);
const HOUR_MS = 3_600_000;

async function executeOperation(account: number, operation: sdk.Operation): Promise<sdk.LedgerEvent> {
  const receipt = await submitOperation(client, account, operation);
  assert.equal(receipt.code, "");
  await waitUntilIndexed(client, receipt.height);
  return client.storefront.getTransaction(receipt.transactionId);
}

async function waitUntil(isReached: () => Promise<boolean>): Promise<void> {
  while (!(await isReached())) await setTimeout(100);
}

test("offers are listed by price, and end by a sale, a cancellation or their time", async (context) => {
  const [seller, endTimeMs] = [10, Date.now() + HOUR_MS];
  const offer = { op: "make_offer", offer: 1, drop: 0, endTimeMs } as const;
  assert.deepEqual((await executeOperation(11, { ...offer, price: 50 })).escrow, { account: 11n, amount: 50n });
  await executeOperation(12, { ...offer, price: 70, serial: seller });
  await executeOperation(13, { ...offer, price: 60, serial: 0 });
  await executeOperation(14, { ...offer, price: 90, endTimeMs: Date.now() + 4000 });
  await waitUntil(async () => (await client.getOffer(14, 1)).value?.status === "ended");

  const listPrices = (page: sdk.Page<sdk.OfferRow>) => page.rows.map(({ price }) => price);
  const first = await client.storefront.listOffers(0, { limit: 2 });
  const second = await client.storefront.listOffers(0, { cursor: first.nextCursor });
  assert.deepEqual([...listPrices(first), ...listPrices(second), second.nextCursor], [70n, 60n, 50n, undefined]);
  assert.deepEqual(listPrices(await client.storefront.listOffers(0, { serial: seller })), [70n, 50n]);

  const explorer = await ExplorerPage.openTestTab(context, browser, requireValue(devnet.gateways[1]));
  await explorer.openRoute(`item/0/${seller}`, "Offers by price");
  const offerCells = (await explorer.getRows("Offers by price", 2)).map((cells) => cells.slice(0, 3));
  assert.deepEqual(offerCells, [
    ["Item 0/10", "70", "12"],
    ["Any item of drop 0", "50", "11"],
  ]);
  await explorer.openRoute("account/14", "Offer 1");
  assert.equal((await explorer.getRows("Orders", 1))[0]?.[4], "Ended");

  const acceptance = { op: "accept_offer", buyer: 12, offer: 1, drop: 0, serial: seller, minPrice: 70 } as const;
  const { sale } = await executeOperation(seller, acceptance);
  assert.deepEqual(
    [sale?.buyer, sale?.seller, sale?.price, (await client.getOffer(12, 1)).value],
    [12n, 10n, 70n, null],
  );
  await executeOperation(seller, { op: "cancel_offer", buyer: 14, offer: 1 });
  const history = await client.storefront.listTransactions(14);
  assert.deepEqual([history.rows[0]?.escrow, history.isComplete], [{ account: 14n, amount: 90n }, true]);
  assert.deepEqual((await client.storefront.listOrders(14)).rows, []);
});

test("an outbid bidder's history proves its refund, and the highest bid wins", async (context) => {
  const item = { drop: 0, serial: 20 };
  await executeOperation(20, {
    op: "create_auction",
    ...item,
    price: 5,
    endTimeMs: Date.now() + 6000,
    extensionMs: 6000,
  });
  const { endTimeMs } = requireValue((await client.getAuction(0, 20)).value ?? undefined);
  const signed: sdk.Transaction[] = [];
  for (let count = 0; count < 2; count++) {
    const options = { idempotencyKey: "bid", onSigned: (transaction: sdk.Transaction) => signed.push(transaction) };
    const key = sdk.deriveDevelopmentKey(client.genesis, 21);
    assert.equal(
      (await client.submitOperation(21, key, { op: "place_bid", ...item, amount: 5 }, options)).status,
      "ok",
    );
  }
  assert.deepEqual(
    signed.map(({ operation }) => "endTimeMs" in operation && operation.endTimeMs),
    [endTimeMs],
  );
  const { receipt } = await executeOperation(22, { op: "place_bid", ...item, amount: 8, endTimeMs });
  const auction = requireValue((await client.getAuction(0, 20, { height: receipt.height })).value ?? undefined);
  assert.deepEqual(
    [auction.status, auction.bidder, auction.minBid, auction.endTimeMs],
    ["open", 22n, 9n, receipt.seal.timeMs + 6000n],
  );
  assert.equal((await client.getItem(0, 20)).value?.lock, "auction");
  const history = await client.storefront.listTransactions(21);
  const escrow = { account: 22n, amount: 8n, seller: 20n, outbid: { account: 21n, amount: 5n } };
  assert.deepEqual([history.rows[0]?.escrow, history.rows.length, history.isComplete], [escrow, 2, true]);
  const listKinds = async (account: number) =>
    (await client.storefront.listOrders(account)).rows.map(({ kind }) => kind);
  assert.deepEqual(await Promise.all([20, 21, 22].map(listKinds)), [["auction"], [], ["bid"]]);

  const explorer = await ExplorerPage.openTestTab(context, browser, requireValue(devnet.gateways[1]));
  await explorer.openRoute("item/0/20", "Highest bid");
  assert.deepEqual(await explorer.getFields("Lock", "Highest bid"), ["In an auction", "8 by account 22"]);
  await explorer.openRoute("account/21", "Place bid");
  assert.deepEqual(
    (await explorer.getRows("History", 2)).map((cells) => cells[3]),
    ["+5", "-5"],
  );

  await waitUntil(async () => (await client.getAuction(0, 20)).value?.status === "ended");
  const { sale } = await executeOperation(23, { op: "settle_auction", ...item });
  assert.deepEqual(
    [sale?.buyer, sale?.price, (await client.getItem(0, 20)).value],
    [22n, 8n, { owner: 22n, price: null }],
  );
  const itemHistory = await client.storefront.listItemHistory(0, 20);
  assert.deepEqual([itemHistory.rows.length, itemHistory.isComplete], [4, true]);
});

test("a listing and an auction without a bid expire", async () => {
  const endTimeMs = Date.now() + 5000;
  await executeOperation(30, { op: "list_item", drop: 0, serial: 30, price: 9, endTimeMs });
  assert.deepEqual((await client.getItem(0, 30)).value, { owner: 30n, price: 9n, endTimeMs: BigInt(endTimeMs) });
  assert.equal((await client.storefront.listOrders(30)).rows[0]?.kind, "listing");
  await executeOperation(31, { op: "create_auction", drop: 0, serial: 31, price: 9, endTimeMs });
  await waitUntil(async () => (await client.getItem(0, 30)).value?.price === null);
  assert.deepEqual((await client.storefront.listOrders(30)).rows, []);
  const { escrow } = await executeOperation(30, { op: "settle_auction", drop: 0, serial: 31 });
  assert.deepEqual(escrow, { account: 31n, amount: 0n, seller: 31n });
  assert.equal((await client.storefront.listTransactions(31)).rows.length, 2);
});

test("the sales of a drop include accepted offers and won auctions, and no bid or refund", async () => {
  const last = await executeOperation(99, { op: "transfer", to: 98, amount: 1 });
  const expected: { cursor: string; op: string; drop: bigint }[] = [];
  for await (const event of client.storefront.streamEvents({ cursor: "0" })) {
    if (event.cursor === last.cursor) break;
    const { operation } = event.transaction;
    if (event.sale && "drop" in operation) expected.unshift({ cursor: event.cursor, ...operation });
  }
  for (const op of ["accept_offer", "settle_auction"])
    assert.ok(
      expected.some((sale) => sale.op === op),
      op,
    );
  for (const drop of new Set(expected.map((sale) => sale.drop))) {
    const { rows } = await client.storefront.listSales(drop);
    const cursors = expected.filter((sale) => sale.drop === drop).map(({ cursor }) => cursor);
    assert.deepEqual(
      rows.map(({ cursor }) => cursor),
      cursors,
    );
  }
});
