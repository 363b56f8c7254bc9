// The explorer says what has happened to an item, and what limits its owner.
import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { launchBrowser } from "./browser.js";
import { startDevnet, submitOperation } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const browser = await launchBrowser();
after(() => browser.close());
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([1]);
const openExplorer = (context: TestContext) =>
  ExplorerPage.openTestTab(context, browser, requireValue(devnet.gateways[1]));

test("burned, frozen and unminted items differ, and another height keeps the selected drop", async (context) => {
  const drop = 10;
  await submitOperation(client, 10, { op: "create_drop", drop, supply: 3, price: 1, authority: 10 });
  await submitOperation(client, 10, { op: "mint_item", drop, to: 10 });
  await submitOperation(client, 10, { op: "mint_item", drop, to: 10 });
  await submitOperation(client, 10, { op: "burn_item", drop, serial: 0 });
  const { height } = await submitOperation(client, 10, { op: "freeze_item", drop, serial: 1 });
  const explorer = await openExplorer(context);
  await explorer.openRoute("item/10/0", "This item was burned");
  await explorer.openRoute(`item/10/0/at/${height}`, "This item was burned");
  await explorer.openRoute("item/10/2", "This item does not exist");

  await explorer.openRoute("account/10/drop/10", "Items of drop 10");
  assert.deepEqual(await explorer.getRows("Items"), [["Item 10/1", "Frozen", "All drops"]]);
  await explorer.page.getByLabel("Height").fill(String(height));
  await explorer.page.keyboard.press("Enter");
  await explorer.page.waitForURL(new RegExp(`account/10/drop/10/at/${height}$`));
});

test("a pack shows the terms of its contents, and no likely edition as certain", async (context) => {
  const edition = { op: "create_drop", supply: 9, price: 0, pack: 20 } as const;
  await submitOperation(client, 20, { ...edition, drop: 21, odds: [{ slot: 0, weight: 250_000 }], authority: 20 });
  await submitOperation(client, 20, { ...edition, drop: 22, odds: [{ slot: 0, weight: 1 }], saleOnly: true });
  await submitOperation(client, 20, { op: "create_drop", drop: 20, supply: 2, price: 1, slots: 1, saleOnly: true });
  const explorer = await openExplorer(context);
  await explorer.openRoute("drop/20", "Odds of the next pack");
  const [common, rare] = (await explorer.getRows("Odds", 2)).map((cells) => cells.join(" "));
  assert.match(requireValue(common), /Over 99\.99%.*Can freeze and take items/);
  assert.match(requireValue(rare), /0\.0004%.*Sale only/);
});
