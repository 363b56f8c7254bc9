// Histories and inventories from a gateway whose real answers are altered.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  ListItemHistoryResponseSchema,
  ListItemsResponseSchema,
  ListTransactionsResponseSchema,
  type ListItemHistoryResponse,
} from "../src/generated/remint/v1/storefront_pb.js";
import * as sdk from "../src/index.js";
import { createAlteredClient } from "./altered-client.js";
import { startDevnet, submitOperation } from "./devnet.js";

const [CREATOR, BUYER, OTHER, DROP, PURCHASE_COUNT] = [1, 2, 3, 7, 7];
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([1]);
await submitOperation(client, CREATOR, { op: "create_drop", drop: DROP, supply: 100, price: 1, royaltyBps: 5000 });
const purchase = { op: "buy_drop", drop: DROP, maxPrice: 1 } as const;
const { proof: signedReceipt } = await submitOperation(client, BUYER, purchase);
await Promise.all(Array.from({ length: PURCHASE_COUNT - 1 }, () => submitOperation(client, BUYER, purchase)));
await submitOperation(client, BUYER, { op: "list_item", drop: DROP, serial: 0, price: 10 });
await submitOperation(client, OTHER, { op: "buy_item", drop: DROP, serial: 0, maxPrice: 10 });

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
