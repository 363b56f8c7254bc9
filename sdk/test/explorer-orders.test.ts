// The explorer shows no outdated order as current.
import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { launchBrowser } from "./browser.js";
import { startDevnet, submitOperation } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const HOUR_MS = 3_600_000;

const browser = await launchBrowser();
after(() => browser.close());
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([1]);
const openExplorer = (context: TestContext) =>
  ExplorerPage.openTestTab(context, browser, requireValue(devnet.gateways[1]));

/** Creates the drop with the ID owner, who gets its only item. */
async function createItem(owner: number): Promise<void> {
  await submitOperation(client, owner, { op: "create_drop", drop: owner, supply: 1, price: 1 });
  await submitOperation(client, owner, { op: "buy_drop", drop: owner, maxPrice: 1 });
}

async function makeOffer(buyer: number, drop: number, price: number): Promise<bigint> {
  const endTimeMs = Date.now() + HOUR_MS;
  const receipt = await submitOperation(client, buyer, { op: "make_offer", offer: price, drop, price, endTimeMs });
  assert.equal(receipt.status, "ok");
  return receipt.height;
}

test("an open auction page, and one reached by Back, shows the latest bid", async (context) => {
  const item = { drop: 10, serial: 0 };
  await createItem(item.drop);
  await submitOperation(client, 10, { op: "create_auction", ...item, price: 5, endTimeMs: Date.now() + HOUR_MS });
  const explorer = await openExplorer(context);
  await explorer.openRoute("item/10/0", /^Auction at height \d+$/);
  await submitOperation(client, 11, { op: "place_bid", ...item, amount: 6 });
  await explorer.waitForText("6 by account 11");

  await explorer.clickLink("Drops");
  await explorer.waitForText("Drops by ID");
  await submitOperation(client, 12, { op: "place_bid", ...item, amount: 7 });
  await explorer.page.goBack();
  await explorer.waitForText("7 by account 12");
  assert.equal((await explorer.getHeights()).length, 1);
});

test("an open auction page shows the end, which writes no state", async (context) => {
  const explorer = await openExplorer(context);
  let status;
  // The duration doubles until the page has loaded within it.
  for (let drop = 20, durationMs = 3000; status !== "Open"; drop++, durationMs *= 2) {
    await createItem(drop);
    const endTimeMs = Date.now() + durationMs;
    const receipt = await submitOperation(client, drop, { op: "create_auction", drop, serial: 0, price: 5, endTimeMs });
    if (receipt.status !== "ok") continue;
    await explorer.openRoute(`item/${drop}/0`, "Highest bid");
    status = await explorer.getField("Status");
  }
  await explorer.waitForText(/^Ended$/);
});

test("open pages lose a canceled listing", async (context) => {
  const item = { drop: 40, serial: 0 };
  await createItem(item.drop);
  await submitOperation(client, 40, { op: "list_item", ...item, price: 777 });
  for (const [route, title] of Object.entries({
    "item/40/0": "State",
    "drop/40": "Listings",
    "account/40": "Orders",
  })) {
    const explorer = await openExplorer(context);
    const price = explorer.locateCard(title).getByText(/^777$/);
    await explorer.openRoute(route, title);
    await price.waitFor();
    await submitOperation(client, 40, { op: "cancel_listing", ...item });
    await price.waitFor({ state: "detached" });
    await submitOperation(client, 40, { op: "list_item", ...item, price: 777 });
  }
});

test("more offers begin with the best one, and lack the canceled ones", async (context) => {
  const [drop, buyer] = [50, 51];
  const prices = Array.from({ length: 25 }, (_, index) => 125 - index);
  await createItem(drop);
  await Promise.all(prices.map((price) => makeOffer(buyer, drop, price)));
  const explorer = await openExplorer(context);
  await explorer.openRoute(`drop/${drop}`, "Offers by price");
  await explorer.getRows("Offers", 20);
  // A hidden tab does not poll, so only the button can load the changes.
  await explorer.page.evaluate('Object.defineProperty(document, "hidden", { value: true })');
  await submitOperation(client, buyer, { op: "cancel_offer", buyer, offer: 125 });
  const height = await makeOffer(buyer, drop, 200);
  await explorer.clickButton("Offers");
  const shownPrices = (await explorer.getRows("Offers", prices.length)).map((cells) => Number(cells[1]));
  assert.deepEqual(shownPrices, [200, ...prices.slice(1)]);

  await explorer.openRoute(`item/${drop}/0/at/${height}`, "the offers by price");
});

test("a full page of offers gets its button once another follows", async (context) => {
  const [drop, buyer] = [55, 56];
  await createItem(drop);
  await Promise.all(Array.from({ length: 20 }, (_, index) => makeOffer(buyer, drop, 100 + index)));
  const explorer = await openExplorer(context);
  await explorer.openRoute(`drop/${drop}`, "Offers by price");
  await explorer.getRows("Offers", 20);
  await makeOffer(buyer, drop, 1);
  await explorer.clickButton("Offers");
  assert.equal((await explorer.getRows("Offers", 21))[20]?.[1], "1");
});

test("the next listings continue the list, and begin in view", async (context) => {
  const [drop, serials] = [60, [...Array(260).keys()]];
  await submitOperation(client, drop, { op: "create_drop", drop, supply: serials.length, price: 1 });
  await Promise.all(serials.map(() => submitOperation(client, drop, { op: "buy_drop", drop, maxPrice: 1 })));
  await Promise.all(
    serials.map((serial) => submitOperation(client, drop, { op: "list_item", drop, serial, price: 1 + serial })),
  );
  const explorer = await openExplorer(context);
  await explorer.openRoute(`drop/${drop}`, "Show more");
  await explorer.clickButton("Listings");
  const firstRows = await explorer.getRows("Listings", 21);
  await explorer.clickButton("Listings");
  await explorer.waitForText("These rows follow");
  assert.equal((await explorer.getRows("Listings"))[0]?.[1], String(firstRows.length + 1));
  const box = await explorer.locateCard("Listings").locator("tbody tr").first().boundingBox();
  assert.ok(requireValue(box ?? undefined).y >= 0, "the first row is above the window");
});
