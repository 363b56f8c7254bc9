import assert from "node:assert/strict";
import { after, test } from "node:test";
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
const deriveKey = (account: number) => sdk.deriveDevelopmentKey(client.genesis, account);
const listNames = (events: readonly sdk.LedgerEvent[]) => events.map(({ transaction }) => transaction.operation.op);

test("five items are crafted into one in a single transaction", async (context) => {
  const [creator, player, drop, serials] = [10, 11, 1, [0, 1, 2, 3, 4]];
  await submitOperation(client, creator, { op: "create_drop", drop, supply: 6, price: 100, limit: 1 });
  const mint = { op: "mint_item", drop, to: player } as const;
  const mints = await Promise.all(serials.map(() => submitOperation(client, creator, mint)));
  assert.deepEqual(mints.map(({ allocated }) => Number(allocated)).sort(), serials);
  const listing = await submitOperation(client, player, { op: "list_item", drop, serial: 0, price: 7 });

  let draft = await client.createDraft(
    [creator, player].map((account) => ({ account, publicKeys: [deriveKey(account).publicKey] })),
    [
      ...serials.map((serial) => ({ account: player, operation: { op: "burn_item", drop, serial } as const })),
      { account: creator, operation: mint },
    ],
  );
  for (const account of [creator, player]) draft = await sdk.signDraft(draft, deriveKey(account));
  const receipt = await client.submitTransaction(sdk.completeDraft(draft));
  assert.equal(receipt.status, "ok");
  await waitUntilIndexed(client, receipt.height);

  assert.equal((await client.getItem(drop, 0)).value, null);
  assert.equal((await client.getItem(drop, 0, { height: listing.height })).value?.price, 7n);
  assert.equal((await submitOperation(client, creator, mint)).code, "sold_out");
  const items = await client.storefront.listItems(player);
  assert.deepEqual([items.rows.map(({ serial }) => Number(serial)), items.isComplete], [[player, 5], true]);
  assert.deepEqual((await client.storefront.listListings(drop)).rows, []);
  const history = await client.storefront.listItemHistory(drop, 0);
  assert.deepEqual([listNames(history.rows), history.isComplete], [["atomic", "list_item", "mint_item"], true]);
  assert.deepEqual(listNames((await client.storefront.listItemHistory(drop, 5)).rows), ["atomic"]);
  const transactions = await client.storefront.listTransactions(player);
  assert.deepEqual([transactions.rows.length, transactions.isComplete], [7, true]);

  const explorer = await ExplorerPage.openTestTab(context, browser, requireValue(devnet.gateways[1]));
  await explorer.openRoute(`item/${drop}/0`, "This item was burned");
  assert.deepEqual(
    (await explorer.getRows("History", 3)).map(([name, , owner]) => [name, owner]),
    [
      ["Burn item (atomic)", ""],
      ["List item", ""],
      ["Mint item", String(player)],
    ],
  );
  const firstMint = requireValue(mints[0]);
  await explorer.openRoute(`transaction/${firstMint.transactionId}`, "Minted serial");
  assert.deepEqual(await explorer.getFields("To", "Minted serial"), [String(player), String(firstMint.allocated)]);
});

test("account 0 does not own a burned item", async () => {
  const receipt = await submitOperation(client, 0, { op: "burn_item", drop: 0, serial: 0 });
  await waitUntilIndexed(client, receipt.height);
  const items = await client.storefront.listItems(0);
  assert.deepEqual([items.rows, items.isComplete], [[], true]);
  const history = await client.storefront.listItemHistory(0, 0);
  assert.deepEqual([listNames(history.rows), history.isComplete], [["burn_item"], true]);
});
