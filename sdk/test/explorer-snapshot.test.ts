// Each page of the explorer shows one height, and only rows that concern its subject.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { ListItemsResponseSchema } from "../src/generated/remint/v1/storefront_pb.js";
import * as sdk from "../src/index.js";
import { launchBrowser } from "./browser.js";
import { startDevnet, submitOperation } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const browser = await launchBrowser();
after(() => browser.close());
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([1]);
const origin = requireValue(devnet.gateways[1]);
const deriveKey = (account: number) => sdk.deriveDevelopmentKey(client.genesis, account);
const openExplorer = (context: TestContext) => ExplorerPage.openTestTab(context, browser, origin);
const listIndexes = (count: number) => [...Array(count).keys()];

/** Creates the drop with the ID owner, who buys and lists itemCount items. The price of each is 100 plus its serial. */
async function createListings(owner: number, itemCount: number): Promise<void> {
  const [drop, serials] = [owner, listIndexes(itemCount)];
  await submitOperation(client, owner, { op: "create_drop", drop, supply: itemCount, price: 1 });
  await Promise.all(serials.map(() => submitOperation(client, owner, { op: "buy_drop", drop, maxPrice: 1 })));
  await Promise.all(
    serials.map((serial) => submitOperation(client, owner, { op: "list_item", drop, serial, price: 100 + serial })),
  );
}

async function getSingleHeight(explorer: ExplorerPage): Promise<bigint> {
  const heights = await explorer.getHeights();
  assert.equal(heights.length, 1, `the page shows the heights ${heights.join(", ")}`);
  return requireValue(heights[0]);
}

async function getPrices(explorer: ExplorerPage, minRowCount: number): Promise<number[]> {
  return (await explorer.getRows("Listings", minRowCount)).map((cells) => Number(cells[1]));
}

test("behind a path prefix, the root URL keeps the prefix and the expected genesis", async (context) => {
  const proxy = createServer((incoming, outgoing) => {
    const path = /^\/ledger(\/.*)$/.exec(incoming.url ?? "")?.[1];
    if (path === undefined) return void outgoing.writeHead(404).end();
    const forwarded = request(origin + path, { method: incoming.method, headers: incoming.headers }, (response) => {
      response.pipe(outgoing.writeHead(response.statusCode ?? 502, response.headers));
    });
    incoming.pipe(forwarded);
  }).listen(0, "127.0.0.1");
  context.after(() => proxy.close());
  await once(proxy, "listening");
  const root = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}/ledger/`;
  const explorer = await openExplorer(context);
  await explorer.page.goto(`${root}?genesis=${"00".repeat(32)}#/account/1`);
  await explorer.waitForText("Verification failed");
  await explorer.page.goto(`${root}?genesis=${client.genesis.hash}#/account/1`);
  await explorer.waitForText("Balance");
  await explorer.clickLink("Pipeline");
  await explorer.waitForText(/Seal [\d,]+ verified/);
  assert.equal(explorer.page.url(), `${root}explorer/?genesis=${client.genesis.hash}#/`);
});

test("a history has only the operations of an atomic transaction that concern its account", async (context) => {
  const [sender, payee, recipient] = [10, 11, 12];
  await createListings(sender, 1);
  const transaction = await client.signAtomic(sender, deriveKey(sender), [
    { op: "transfer", to: payee, amount: 5 },
    { op: "transfer_item", drop: sender, serial: 0, to: recipient },
  ]);
  assert.equal((await client.submitTransaction(transaction)).status, "ok");
  const explorer = await openExplorer(context);
  for (const [account, expected] of Object.entries({
    [payee]: ["Transfer (atomic)", "ok", "", "+5", "", "10", "11"],
    [recipient]: ["Transfer item (atomic)", "ok", "Item 10/0", "", "", "10", "12"],
  })) {
    await explorer.openRoute(`account/${account}`, "History");
    assert.deepEqual(
      (await explorer.getRows("History")).map((cells) => cells.slice(0, -1)),
      [expected],
    );
  }
});

test("more listings move the whole page to a height without the sold ones and with the cheaper ones", async (context) => {
  const drop = 20;
  await createListings(drop, 130);
  const explorer = await openExplorer(context);
  await explorer.openRoute(`drop/${drop}`, "Show more");
  await Promise.all([
    submitOperation(client, 21, { op: "buy_item", drop, serial: 0, maxPrice: 100 }),
    submitOperation(client, drop, { op: "cancel_listing", drop, serial: 1 }),
    submitOperation(client, drop, { op: "list_item", drop, serial: 129, price: 7 }),
  ]);
  const prices = [7, ...listIndexes(127).map((index) => 102 + index)];
  await explorer.clickButton("Listings");
  const firstPrices = await getPrices(explorer, 21);
  assert.deepEqual(firstPrices, prices.slice(0, firstPrices.length));
  assert.ok((await getSingleHeight(explorer)) >= client.verifier.sealedHeight);
  assert.equal(await explorer.page.evaluate("document.activeElement.textContent"), "Show the next rows");

  const { height } = await submitOperation(client, 21, { op: "buy_item", drop, serial: 128, maxPrice: 300 });
  await explorer.clickButton("Listings");
  await explorer.waitForText("These rows follow");
  assert.deepEqual(await getPrices(explorer, 1), prices.slice(firstPrices.length, -1));
  assert.ok((await getSingleHeight(explorer)) >= height);
});

test("a history ends at the page's height, and keeps its length when the page moves", async (context) => {
  const account = 30;
  await createListings(account, 21);
  const explorer = await openExplorer(context);
  // The transfer is sealed after the balance is read, and before the history is.
  await explorer.page.route(
    "**/ListTransactions",
    async (route) => {
      await submitOperation(client, 31, { op: "transfer", to: account, amount: 777 });
      await route.continue();
    },
    { times: 1 },
  );
  await explorer.openRoute(`account/${account}`, "List item");
  const [height, balance] = [await getSingleHeight(explorer), await explorer.getField("Balance")];
  await explorer.clickButton("History");
  assert.equal((await explorer.getRows("History", 20))[0]?.[0], "List item");
  assert.deepEqual([await getSingleHeight(explorer), await explorer.getField("Balance")], [height, balance]);

  await explorer.clickButton("Items");
  await explorer.getRows("Items", 21);
  const rows = await explorer.getRows("History");
  assert.deepEqual([rows.length, rows[0]?.[3]], [20, "+777"]);
  const expected = await client.getAccount(account, { height: await getSingleHeight(explorer) });
  assert.equal(await explorer.getField("Balance"), expected.value?.balance.toLocaleString("en-US"));

  await explorer.openRoute(`account/${account}/at/${height}`, "List item");
  assert.equal((await explorer.getRows("History"))[0]?.[0], "List item");
  assert.equal(
    await explorer.locateCard("History").locator('a:not([href*="/at/"], [href^="#/transaction"])').count(),
    0,
  );
  await explorer.openRoute(`account/${account}/at/0`, "No transactions.");
  // The counters prove an empty history, but nothing proves that a drop has no listing.
  assert.equal(await explorer.locateCard("History").getByText("Verified in this browser").count(), 1);
  await explorer.openRoute("drop/0", "No item is listed.");
  assert.equal(await explorer.locateCard("Listings").getByText("✓").count(), 0);
});

test("a failed list of items leaves the other cards, and its recovery moves them", async (context) => {
  const account = 40;
  await createListings(account, 21);
  const explorer = await openExplorer(context);
  await explorer.failRequests("ListItems");
  await explorer.openRoute(`account/${account}`, "Request failed");
  await explorer.getRows("History");
  const { height } = await submitOperation(client, account, { op: "cancel_listing", drop: account, serial: 0 });
  await explorer.restoreResponses();
  const rows = await explorer.getRows("Items", 20);
  assert.ok((await getSingleHeight(explorer)) >= height);
  assert.equal((await explorer.getRows("History"))[0]?.[0], "Cancel listing");

  await explorer.page.route("**/ListItems", (route) =>
    route.fulfill({ status: 400, json: { code: "invalid_argument", message: "the page is rejected" } }),
  );
  await explorer.clickButton("Items");
  await explorer.waitForText("Request rejected");
  assert.deepEqual(await explorer.getRows("Items"), rows);
  await explorer.restoreResponses();
  await explorer.clickButton("Items");
  await explorer.getRows("Items", 21);
});

test("a gateway cannot date a proven empty list of items to a height at which it had a row", async (context) => {
  const account = 45;
  const explorer = await openExplorer(context);
  let transfer: Promise<sdk.Receipt> | undefined;
  await explorer.page.route("**/ListItems", async (route) => {
    transfer ??= submitOperation(client, account, { op: "transfer_item", drop: 0, serial: account, to: 46 });
    const { height } = await transfer;
    const response = fromBinary(ListItemsResponseSchema, await (await route.fetch()).body());
    const body = Buffer.from(toBinary(ListItemsResponseSchema, { ...response, indexedHeight: height - 1n }));
    await route.fulfill({ body, contentType: "application/proto" });
  });
  await explorer.openRoute(`account/${account}`, "No items.");
  const [shownHeight, { height }] = [await getSingleHeight(explorer), await requireValue(transfer)];
  assert.ok(shownHeight >= height, `no items at height ${shownHeight}, but the transfer has height ${height}`);
});

test("each further page of an account's items has one height", async (context) => {
  const account = 47;
  await createListings(account, 130);
  const explorer = await openExplorer(context);
  await explorer.openRoute(`account/${account}`, "Show more");
  await explorer.clickButton("Items");
  const firstRowCount = (await explorer.getRows("Items", 21)).length;
  const firstHeight = await getSingleHeight(explorer);
  await submitOperation(client, account, { op: "transfer_item", drop: account, serial: 129, to: 46 });
  await explorer.clickButton("Items");
  await explorer.waitForText("These rows follow");
  const rows = await explorer.getRows("Items");
  assert.equal(await getSingleHeight(explorer), firstHeight);
  assert.equal(firstRowCount + rows.length, 131);
});

test("an open raffle page settles with its winners, and histories name the result", async (context) => {
  const [creator, supply, entrants] = [50, 25, listIndexes(26).map((index) => 100 + index)];
  let drop = 0;
  // The window doubles until all entries fit in it.
  for (let windowMs = 3000; drop === 0; windowMs *= 2) {
    const endTimeMs = Date.now() + windowMs;
    await submitOperation(client, creator, { op: "create_raffle", drop: windowMs, supply, price: 10, endTimeMs });
    const entry = { op: "enter_raffle", drop: windowMs, maxPrice: 10 } as const;
    const receipts = await Promise.all(entrants.map((account) => submitOperation(client, account, entry)));
    if (receipts.every(({ status }) => status === "ok")) drop = windowMs;
    while ((await client.getStatus()).seal.timeMs < endTimeMs) await setTimeout(100);
  }
  const { height } = await submitOperation(client, creator, { op: "close_raffle", drop });
  await submitOperation(client, creator, { op: "draw_raffle", drop, seal: (await client.getSeal(height)).encoding });
  const explorer = await openExplorer(context);
  const getStatuses = async () => (await explorer.getRows("Winners", supply)).map((cells) => cells[3]);
  await explorer.openRoute(`drop/${drop}`, "Show more");
  await explorer.clickButton("Winners");
  assert.deepEqual(await getStatuses(), Array(supply).fill("Pending"));
  await explorer.page.getByLabel("Height").fill("12");

  const raffle = await new sdk.Settler(client, creator, deriveKey(creator)).settleRaffle(drop);
  await explorer.waitForText(/^Settled$/);
  assert.deepEqual(await getStatuses(), Array(supply).fill("Awarded"));
  assert.equal(await explorer.getField("Minted"), "25 of 25");
  await getSingleHeight(explorer);
  assert.equal(await explorer.page.locator("main input:focus").inputValue(), "12");

  const loser = requireValue(listIndexes(entrants.length).find((index) => sdk.findSerial(raffle, index) === null));
  for (const [entry, result] of [
    [loser, "Lost"],
    [Number(sdk.findWinner(raffle, 0)), `Won Item ${drop}/0`],
  ] as const) {
    const account = String((await client.getEntry(drop, entry)).value?.account);
    await explorer.openRoute(`account/${account}`, "History");
    const subject = `Entry ${drop}/${entry}: ${result}`;
    assert.deepEqual(
      (await explorer.getRows("History")).slice(0, 2).map((cells) => [cells[2], cells[6]]),
      [
        [subject, account],
        [subject, ""],
      ],
    );
  }
});

test("a height may have separators, an ID may have capitals, and each tab has its own title", async (context) => {
  const { transactionId } = await submitOperation(client, 60, { op: "transfer", to: 61, amount: 1 });
  const explorer = await openExplorer(context);
  for (const [route, expectedText, title] of [
    [`Transaction/${transactionId.toUpperCase()}`, "Receipt", `Transaction ${transactionId.slice(0, 12)}…`],
    ["", "Sealed height", "Pipeline"],
    ["payment/A,000", "absence", 'Payment "A,000"'],
    ["account/1,000/at/0", "absence", "Account 1000 at height 0"],
  ] as const) {
    await explorer.openRoute(route, expectedText);
    assert.equal(await explorer.page.title(), `${title} · Remint explorer`);
  }
  await explorer.page.getByLabel("Height").fill("1,000");
  await explorer.page.keyboard.press("Enter");
  await explorer.page.waitForURL(/account\/1000\/at\/1000$/);
});

test("a name with line breaks takes one line", async (context) => {
  await submitOperation(client, 70, { op: "create_drop", drop: 1, supply: 1, price: 1, metadata: "a\n".repeat(30) });
  const explorer = await openExplorer(context);
  await explorer.openRoute("drops", "0 of 1");
  const name = explorer.page.getByText(/^a\sa/);
  assert.equal(await name.textContent(), "a ".repeat(30).trim());
  assert.ok(Number((await name.boundingBox())?.height) < 50);
});

test("a stall of ordering is no failure of the gateway, and a new tab shows the last state", async (context) => {
  const [pipelineTab, accountTab] = [await openExplorer(context), await openExplorer(context)];
  await pipelineTab.openRoute("", /Seal [\d,]+ verified/);
  devnet.signalRole("consensus", "SIGSTOP");
  try {
    await pipelineTab.waitForText(/No answer from the gateway|No current answer|No new seals/);
    assert.equal(await pipelineTab.page.getByText("No answer from the gateway").count(), 0);
    await pipelineTab.waitForText("No new seals");
    await accountTab.openRoute("account/80", /Request failed|1,000,000/);
    assert.equal(await accountTab.getField("Balance"), "1,000,000");
    await accountTab.waitForText("No new seals");
    assert.equal(await pipelineTab.page.getByText("Request failed").count(), 0);
  } finally {
    devnet.signalRole("consensus", "SIGCONT");
  }
  await accountTab.page.locator(".alerts").waitFor({ state: "hidden" });
  await accountTab.waitForText("No transactions.");
});
