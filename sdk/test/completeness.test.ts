// Histories and inventories from a gateway whose real answers are altered.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  ListItemHistoryResponseSchema,
  ListItemsResponseSchema,
  ListPayoutsResponseSchema,
  ListSalesResponseSchema,
  ListTransactionsResponseSchema,
  type ListItemHistoryResponse,
  type ListSalesResponse,
} from "../src/generated/remint/v1/storefront_pb.js";
import * as sdk from "../src/index.js";
import { DEFINITIONS } from "../src/protocol/definitions.generated.js";
import { createAlteredClient } from "./altered-client.js";
import { launchBrowser } from "./browser.js";
import { startDevnet, submitOperation, waitUntilIndexed } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const [CREATOR, BUYER, OTHER, DROP, PURCHASE_COUNT] = [1, 2, 3, 7, 7];
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([1]);
await submitOperation(client, CREATOR, { op: "create_drop", drop: DROP, supply: 100, price: 1, royaltyBps: 5000 });
const purchase = { op: "buy_drop", drop: DROP, maxPrice: 1 } as const;
const { proof: signedReceipt } = await submitOperation(client, BUYER, purchase);
await Promise.all(Array.from({ length: PURCHASE_COUNT - 1 }, () => submitOperation(client, BUYER, purchase)));
await submitOperation(client, BUYER, { op: "list_item", drop: DROP, serial: 0, price: 10 });
const resale = await submitOperation(client, OTHER, { op: "buy_item", drop: DROP, serial: 0, maxPrice: 10 });

type List = (reader: sdk.Client, options: sdk.PageOptions) => Promise<sdk.Page<unknown>>;

/** Returns the pages of list, of at most limit rows each. */
async function collectPages(reader: sdk.Client, list: List, limit: number): Promise<sdk.Page<unknown>[]> {
  const pages = [await list(reader, { limit })];
  for (let cursor; (cursor = pages.at(-1)?.nextCursor);) pages.push(await list(reader, { cursor, limit }));
  return pages;
}

const countRows = (pages: sdk.Page<unknown>[]) => pages.flatMap(({ rows }) => rows).length;

const listEarnings: List = ({ storefront }, options) =>
  storefront.listTransactions(CREATOR, { ...options, withEarnings: true });
const listItemHistory: List = ({ storefront }, options) => storefront.listItemHistory(DROP, 0, options);
const listItems: List = ({ storefront }, options) => storefront.listItems(BUYER, options);

test("honest histories are complete on every page", async () => {
  const lists: [List, number][] = [
    [listEarnings, PURCHASE_COUNT + 2],
    [({ storefront }, options) => storefront.listTransactions(CREATOR, options), 1],
    [({ storefront }, options) => storefront.listTransactions(900, options), 0],
    [listItemHistory, 3],
    [({ storefront }, options) => storefront.listItemHistory(DROP, 1, options), 1],
    [({ storefront }, options) => storefront.listItemHistory(DROP, 99, options), 0],
    [({ storefront }, options) => storefront.listItemHistory(0, 5, options), 0],
  ];
  for (const [list, rowCount] of lists) {
    for (const limit of [1, 2, 50]) {
      const pages = await collectPages(client, list, limit);
      assert.equal(countRows(pages), rowCount);
      assert.ok(pages.every(({ isComplete, rows }) => isComplete && rows.length <= limit));
    }
  }
});

test("the proofs of a page verify alone", async () => {
  const { rows } = await client.storefront.listItemHistory(DROP, 0);
  assert.ok(rows.some(({ receipt }) => receipt.seal.signature === ""));
  for (const { transaction, receipt, amountsProof, sale } of rows) {
    const verifier = new sdk.Verifier(client.genesis);
    assert.deepEqual(verifier.verifyReceipt(transaction.id, receipt.proof), receipt);
    if (amountsProof) assert.deepEqual(verifier.verifyAmounts(transaction, receipt, amountsProof).sale, sale);
  }
});

test("an altered history is an error", async (context) => {
  const alterations: Record<string, (response: Omit<ListItemHistoryResponse, "$typeName">) => unknown> = {
    "no newest event": ({ events }) => events.shift(),
    "no oldest event": ({ events }) => events.pop(),
    "no middle event": ({ events }) => events.splice(1, 1),
    "a repeated event": ({ events }) => events.splice(1, 1, ...events.slice(0, 1)),
    "ascending order": ({ events }) => events.reverse(),
    "an early end": (response) => Object.assign(response, { events: [], nextCursor: "" }),
    "an empty page": (response) => Object.assign(response, { events: [], nextCursor: "1" }),
    "no ancestry": (response) => (response.ancestry = undefined),
    "a receipt with its own seal": ({ events }) =>
      Object.assign(events.at(-1)?.outcome ?? {}, { receipt: signedReceipt }),
    "no proof": (response) => (response.completeness = undefined),
    "an old upper proof": ({ completeness, events }) => {
      events.length = 0;
      if (completeness) completeness.upper = completeness.lower;
    },
  };
  for (const [name, alter] of Object.entries(alterations)) {
    const earnings = createAlteredClient(context, devnet, "ListTransactions", ListTransactionsResponseSchema, alter);
    await assert.rejects(collectPages(earnings, listEarnings, 50), sdk.UnavailableError, name);
    const item = createAlteredClient(context, devnet, "ListItemHistory", ListItemHistoryResponseSchema, alter);
    await assert.rejects(collectPages(item, listItemHistory, 50), sdk.UnavailableError, name);
  }
});

test("an inventory has every item of one height, or ends with an error", async (context) => {
  const first = await listItems(client, { limit: 2 });
  assert.deepEqual([first.isComplete, first.totalCount], [false, BigInt(PURCHASE_COUNT)]);
  await submitOperation(client, BUYER, { op: "transfer_item", drop: DROP, serial: 5, to: OTHER });
  const rest = await listItems(client, { cursor: first.nextCursor });
  assert.deepEqual([rest.isComplete, rest.nextCursor, countRows([first, rest])], [true, undefined, PURCHASE_COUNT]);

  for (const limit of [3, 50]) {
    const omitting = createAlteredClient(context, devnet, "ListItems", ListItemsResponseSchema, ({ items }) =>
      items.shift(),
    );
    await assert.rejects(collectPages(omitting, listItems, limit), /the list has \d items/);
  }
  const ending = createAlteredClient(
    context,
    devnet,
    "ListItems",
    ListItemsResponseSchema,
    (page) => (page.nextCursor = ""),
  );
  await assert.rejects(listItems(ending, { limit: 2 }), /the list has 2 items/);
});

const listSales: List = ({ storefront }, options) => storefront.listSales(DROP, options);

test("the sales of a drop are newest first, and claim no completeness", async () => {
  const { rows } = await client.storefront.listSales(DROP);
  assert.deepEqual(
    rows.map(({ sale }) => sale?.price),
    [10n, ...Array<bigint>(PURCHASE_COUNT).fill(1n)],
  );
  for (const limit of [1, 3]) {
    const pages = await collectPages(client, listSales, limit);
    const cursors = pages.flatMap((page) => (page.rows as sdk.LedgerEvent[]).map(({ cursor }) => cursor));
    assert.deepEqual(
      cursors,
      rows.map(({ cursor }) => cursor),
    );
    assert.ok(pages.every(({ isComplete }) => !isComplete));
  }
  assert.equal((await listSales(client, { cursor: String(resale.height - 1n) })).rows.length, PURCHASE_COUNT);
  assert.deepEqual((await client.storefront.listSales(0)).rows, []);
});

test("an operation of later rules neither ends nor shortens a history", async (context) => {
  const alterations: ((response: Omit<ListItemHistoryResponse, "$typeName">) => unknown)[] = [
    ({ events }) => events.shift(),
    ({ events }) => events.splice(1, 1),
    ({ events }) => events.pop(),
    (response) => Object.assign(response, { events: response.events.slice(1, 2), nextCursor: "" }),
  ];
  // The history has a buy_drop, which is its mint, a list_item and a buy_item.
  for (const op of ["buy_drop", "list_item", "buy_item"] as const) {
    const { layouts } = DEFINITIONS[op];
    for (const { prefix } of layouts) prefix.unshift(0xff);
    try {
      context.mock.restoreAll();
      for (const [list, rowCount] of [
        [listItemHistory, 3],
        [listEarnings, PURCHASE_COUNT + 2],
      ] as const)
        for (const limit of [1, 2, 50]) assert.equal(countRows(await collectPages(client, list, limit)), rowCount, op);
      assert.equal((await listItemHistory(client, {})).isComplete, false);
      for (const alter of alterations) {
        const reader = createAlteredClient(context, devnet, "ListItemHistory", ListItemHistoryResponseSchema, alter);
        await assert.rejects(
          collectPages(reader, listItemHistory, 50),
          sdk.UnavailableError,
          `${op}: ${String(alter)}`,
        );
      }
    } finally {
      for (const { prefix } of layouts) prefix.shift();
    }
  }
});

test("a payout of an epoch that has not begun is an error", async (context) => {
  const reader = createAlteredClient(context, devnet, "ListPayouts", ListPayoutsResponseSchema, (response) => {
    const payout = { $typeName: "remint.v1.Payout", epoch: 2n ** 63n, height: 1n, timeMs: 1n, amount: 1n };
    const proofs = { poolProof: new Uint8Array(), accountProof: new Uint8Array() };
    Object.assign(response, { payouts: [{ ...payout, ...proofs }], nextCursor: String(payout.epoch - 1n) });
  });
  await assert.rejects(reader.storefront.listPayouts(CREATOR), sdk.UnavailableError);
});

test("an altered list of sales is an error", async (context) => {
  const alterations: Record<string, (response: ListSalesResponse) => unknown> = {
    "a repeated event": ({ events }) => events.splice(1, 1, ...events.slice(0, 1)),
    "ascending order": ({ events }) => events.reverse(),
    "an empty page": (response) => Object.assign(response, { events: [], nextCursor: "1" }),
    "no amounts": ({ events }) => Object.assign(events[0] ?? {}, { amountsProof: new Uint8Array() }),
  };
  for (const [name, alter] of Object.entries(alterations)) {
    const reader = createAlteredClient(context, devnet, "ListSales", ListSalesResponseSchema, alter);
    await assert.rejects(listSales(reader, {}), sdk.UnavailableError, name);
  }
  let genuine: ListSalesResponse | undefined;
  const replaying = createAlteredClient(context, devnet, "ListSales", ListSalesResponseSchema, (response) =>
    Object.assign(response, (genuine ??= response)),
  );
  await listSales(replaying, {});
  await assert.rejects(replaying.storefront.listSales(0), sdk.UnavailableError);
});

test("an inventory can select a drop and a past height", async () => {
  const listIds = async (selection: sdk.ItemOptions) => {
    const list: List = ({ storefront }, options) => storefront.listItems(BUYER, { ...options, ...selection });
    const pages = await collectPages(client, list, 2);
    const ids = pages.flatMap(({ rows }) => (rows as sdk.ItemRow[]).map(({ drop, serial }) => `${drop}/${serial}`));
    return [ids.join(" "), pages.at(-1)?.isComplete];
  };
  const height = resale.height - 1n;
  assert.deepEqual(await listIds({ height }), ["0/2 7/0 7/1 7/2 7/3 7/4 7/5 7/6", true]);
  assert.deepEqual(await listIds({ height: 0 }), ["0/2", true]);
  assert.deepEqual(await listIds({ height: resale.height, drop: DROP }), ["7/1 7/2 7/3 7/4 7/5 7/6", false]);
  assert.deepEqual(await listIds({ drop: 0 }), ["0/2", false]);
  assert.deepEqual(await listIds({ drop: 3 }), ["", false]);
  await assert.rejects(listIds({ height: 1_000_000_000 }), sdk.NotFoundError);
  await assert.rejects(listIds({ height, cursor: "7.1.1" }), /has height 1/);
  await assert.rejects(listIds({ drop: 0, cursor: "7.1" }), /not within drop 0/);
});

test("the explorer shows sales, and an inventory by drop at a past height", async (context) => {
  await waitUntilIndexed(client, resale.height);
  const browser = await launchBrowser();
  const explorer = await ExplorerPage.openTestTab(context, browser, requireValue(devnet.gateways[1]));
  context.after(() => browser.close());
  await explorer.openRoute(`drop/${DROP}`, "Sales at height");
  const [newest] = await explorer.getRows("Sales", PURCHASE_COUNT + 1);
  assert.deepEqual(newest?.slice(2, 6), ["Item 7/0", "10", `${BUYER}`, `${OTHER}`]);
  await explorer.openRoute(`account/${OTHER}/at/${resale.height}`, `Items at height ${resale.height}`);
  assert.equal((await explorer.getRows("Items")).length, 2);
  await explorer.clickLink("Only this drop");
  assert.deepEqual(await explorer.getRows(`Items of drop 0 at height ${resale.height}`), [
    ["Item 0/3", "–", "All drops"],
  ]);
});

test("a queued call signs the operation that it was given", async () => {
  const [operation, key] = [
    { op: "transfer" as const, to: 50, amount: 1 },
    sdk.deriveDevelopmentKey(client.genesis, 51),
  ];
  const pending = client.submitOperation(51, key, operation);
  operation.to = 52;
  const { transaction } = await client.storefront.getTransaction((await pending).transactionId);
  assert.deepEqual(transaction.operation, { op: "transfer", to: 50n, amount: 1n });
});
