// The explorer's marketplace pages, and its behaviour under outages, stalls, forgeries and on a narrow screen.
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { p256 } from "@noble/curves/nist.js";
import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { GetHeightResponseSchema, ListDecisionsResponseSchema } from "../src/generated/remint/v1/explorer_pb.js";
import { GetStatusResponseSchema } from "../src/generated/remint/v1/ledger_pb.js";
import { ListTransactionsResponseSchema } from "../src/generated/remint/v1/storefront_pb.js";
import * as sdk from "../src/index.js";
import { ProvenChain } from "../src/protocol/ancestry.js";
import { launchBrowser } from "./browser.js";
import { FORGING_GATEWAY, startDevnet, submitOperation, waitUntilIndexed } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const PHONE_WIDTH = 390;
const MAX_STALENESS_MS = 30_000;
const TRUNCATED_NAME = `${"x".repeat(59)}👩‍👩‍👧`;
const TIME_PATTERN = /^\d{4}-\d\d-\d\d [\d:.]+ UTC$/;
const [ISSUER, MARKETPLACE, CREATOR, SELLER, BUYER, PAYER] = [1, 2, 3, 4, 5, 6];

const browser = await launchBrowser();
after(() => browser.close());
const devnet = await startDevnet(
  ...`--issuer ${ISSUER} --marketplace-account ${MARKETPLACE} --marketplace-fee-bps 200`.split(" "),
);
after(() => devnet.stopNetwork());
const client = devnet.createClient([1]);
const deriveKey = (account: number) => sdk.deriveDevelopmentKey(client.genesis, account);

const metadata = JSON.stringify({ name: `${TRUNCATED_NAME} suffix` });
await submitOperation(client, CREATOR, { op: "create_drop", drop: 1, supply: 1, price: 25, royaltyBps: 500, metadata });
await submitOperation(client, SELLER, { op: "buy_drop", drop: 1, maxPrice: 30 });
await submitOperation(client, SELLER, { op: "list_item", drop: 1, serial: 0, price: 1000 });
const failure = await submitOperation(client, BUYER, { op: "buy_item", drop: 1, serial: 0, maxPrice: 1 });
const resale = await submitOperation(client, BUYER, { op: "buy_item", drop: 1, serial: 0, maxPrice: 2000 });
await Promise.all(
  Array.from({ length: 12 }, () => submitOperation(client, PAYER, { op: "transfer", to: 7, amount: 1 })),
);
const listing = await submitOperation(client, BUYER, { op: "list_item", drop: 1, serial: 0, price: 3000 });
await waitUntilIndexed(client, listing.height);

const openExplorer = (context: TestContext, width?: number) =>
  ExplorerPage.openTestTab(context, browser, requireValue(devnet.gateways[1]), width);

/** Overwrites the signature of seal in body with the valid signature of another height. */
function replaceSignature(body: Buffer, seal: sdk.Seal): void {
  body.write(failure.seal.signature, body.indexOf(seal.signature, 0, "hex"), "hex");
}

test("listings, accounts and transactions link to the item, whose history has prices and times", async (context) => {
  const explorer = await openExplorer(context);
  const cards = {
    "drop/1": "Listings",
    [`account/${BUYER}`]: "Items",
    [`transaction/${resale.transactionId}`]: "Receipt",
  };
  for (const [route, title] of Object.entries(cards)) {
    await explorer.openRoute(route, title);
    await explorer.locateCard(title).getByRole("link", { name: "Item 1/0" }).click();
    assert.deepEqual(await explorer.getFields("Owner", "Listed for"), ["5", "3,000"]);
  }
  const rows = await explorer.getRows("History");
  assert.deepEqual(
    rows.map((cells) => [cells[0], cells[2], cells[3]].join("|")),
    ["List item||3,000", "Buy item|5|1,000", "List item||1,000", "Buy drop|4|25"],
  );
  for (const cells of rows) assert.match(requireValue(cells[5]), TIME_PATTERN);
});

test("a resale shows its shares, and each party's history has its own amount", async (context) => {
  const explorer = await openExplorer(context);
  await explorer.openRoute(`transaction/${resale.transactionId}`, "Receipt");
  assert.deepEqual(await explorer.getFields("Price paid", "Royalty", "Marketplace fee"), [
    "1,000",
    "50 to account 3",
    "20 to account 2",
  ]);
  const amounts = {
    [MARKETPLACE]: ["+20"],
    [CREATOR]: ["+50", "+25", ""],
    [SELLER]: ["+930", "", "-25"],
    [BUYER]: ["", "-1,000", ""],
  };
  for (const [account, expected] of Object.entries(amounts)) {
    await explorer.openRoute(`account/${account}`, "History");
    assert.deepEqual(
      (await explorer.getRows("History")).map((cells) => cells[3]),
      expected,
    );
  }
});

test("a repeated search loads the page again", async (context) => {
  const explorer = await openExplorer(context);
  await explorer.openRoute("account/20", "1,000,000");
  await submitOperation(client, 21, { op: "transfer", to: 20, amount: 7 });
  await explorer.submitSearch("account 20", "1,000,007");
});

test("a transaction appears once it is sealed", async (context) => {
  const explorer = await openExplorer(context);
  const transaction = client.signOperation(22, deriveKey(22), { op: "transfer", to: 23, amount: 1 });
  await explorer.openRoute(`transaction/${transaction.id}`, "has not executed");
  await client.submitTransaction(transaction);
  assert.equal(await explorer.getField("Outcome"), "ok");
});

test("a number finds its account, drop and height, and a mistyped ID is no outage", async (context) => {
  const explorer = await openExplorer(context);
  await explorer.openRoute("drops", "Drops by ID");
  await explorer.submitSearch("1", "Matches");
  assert.deepEqual(
    (await explorer.getRows("Matches")).map(([name]) => name),
    ["Account 1", "Drop 1", "Height 1"],
  );
  await explorer.submitSearch("99,999,999", "No account, drop or sealed height");
  for (const [query, message, title] of [
    [resale.transactionId.slice(1), "has 63 digits", "Invalid input"],
    [`o${resale.transactionId.slice(1)}`, 'contains "o"', "Invalid input"],
    ["ab".repeat(32), "no executed transaction", "Not found"],
  ] as const) {
    await explorer.submitSearch(query, message);
    assert.equal(await explorer.page.locator("main h2").textContent(), title);
  }
});

test("an ID is found in quotes, after a name and in a line of output", async (context) => {
  const explorer = await openExplorer(context);
  const id = resale.transactionId;
  for (const query of [
    `id=${id}`,
    `"${id}"`,
    `{"id":"${id}",`,
    `ok: add_key key=${"ab".repeat(32)} height=5 id=${id}`,
  ]) {
    await explorer.openRoute("funds", "Fee pool");
    await explorer.submitSearch(query, "Price paid");
  }
  await explorer.submitSearch(`account=${BUYER}`, `Account ${BUYER}`);
  await explorer.openRoute(`tx/${id}`, "unknown page");
});

test("more rows have the latest order, and Back returns to them and to the scroll offset", async (context) => {
  const [drop, owner, serials] = [35, 35, [...Array(25).keys()]];
  await submitOperation(client, owner, { op: "create_drop", drop, supply: serials.length, price: 1 });
  await Promise.all(serials.map(() => submitOperation(client, owner, { op: "buy_drop", drop, maxPrice: 1 })));
  const setPrice = async (serial: number, price: number) => {
    await waitUntilIndexed(
      client,
      (await submitOperation(client, owner, { op: "list_item", drop, serial, price })).height,
    );
  };
  await Promise.all(serials.map((serial) => setPrice(serial, 100 + serial)));
  const explorer = await openExplorer(context);
  const { page } = explorer;
  await explorer.openRoute(`drop/${drop}`, "Show more");
  await Promise.all([setPrice(0, 500), setPrice(22, 600)]);
  await explorer.locateCard("Listings").getByRole("button", { name: "Show more" }).click();
  const prices = [
    ...serials.filter((serial) => ![0, 22].includes(serial)).map((serial) => [serial, 100 + serial]),
    [0, 500],
    [22, 600],
  ];
  const expected = prices.map(([serial, price]) => [`Item ${drop}/${String(serial)}`, String(price), String(owner)]);
  assert.deepEqual(await explorer.getRows("Listings", serials.length), expected);

  const link = explorer.locateCard("Listings").getByRole("link", { name: `Item ${drop}/24` });
  await link.scrollIntoViewIfNeeded();
  const offset = await page.evaluate("scrollY");
  assert.ok(Number(offset) > 0);
  await link.click();
  await explorer.waitForText("Owner");
  assert.equal(await page.evaluate("scrollY"), 0);
  await page.goBack();
  assert.deepEqual(await explorer.getRows("Listings", serials.length), expected);
  assert.equal(await page.evaluate("scrollY"), offset);
  // A link to the current page and a reload fetch the latest state.
  for (const loadAgain of [
    () =>
      page.evaluate(
        `document.querySelector("header input").value = "drop ${drop}"; document.querySelector("header form").requestSubmit()`,
      ),
    () => page.reload(),
  ]) {
    await loadAgain();
    await explorer.locateCard("Listings").getByRole("button", { name: "Show more" }).waitFor();
    assert.equal(await page.evaluate("scrollY"), offset);
  }
});

test("a sponsor's history has the fees that it paid", async (context) => {
  const sponsor: sdk.Sponsor = (request) => sdk.approveSponsorship(request, 32, deriveKey(32));
  const operation = { op: "transfer", to: 34, amount: 5 } as const;
  await waitUntilIndexed(client, (await client.submitOperation(33, deriveKey(33), operation, { sponsor })).height);
  assert.deepEqual((await client.storefront.listTransactions(32, { withEarnings: true })).rows, []);
  const explorer = await openExplorer(context);
  for (const [account, expected] of Object.entries({ 32: ["0", "-1"], 33: ["-5", ""] })) {
    await explorer.openRoute(`account/${account}`, "History");
    assert.deepEqual(
      (await explorer.getRows("History")).map((cells) => cells.slice(3, 5)),
      [expected],
    );
  }
  assert.equal(await explorer.locateCard("Fee payouts").isVisible(), false);
});

test("a lying gateway keeps running after the drops page", async (context) => {
  const explorer = await ExplorerPage.openTab(browser, requireValue(devnet.gateways[FORGING_GATEWAY]));
  context.after(() => explorer.page.close());
  for (const route of ["drops", "drop/1/at/1", `drop/1/at/${listing.height}`])
    await explorer.openRoute(route, /Verification failed|State at height/);
  assert.equal((await fetch(`${requireValue(devnet.gateways[FORGING_GATEWAY])}/explorer/`)).status, 200);
});

test("every page recovers after an outage of the gateway", async (context) => {
  const checkRecovery = async ([method, route, expectedText]: readonly [string, string, string]) => {
    const explorer = await openExplorer(context);
    await explorer.failRequests(method);
    await explorer.openRoute(route, "Request failed");
    await explorer.restoreResponses();
    await explorer.waitForText(expectedText);
  };
  const cases = [
    ["GetGenesis", "drops", "1 of 1"],
    ["GetHeight", "height/1", "Sealed result"],
    ["ListHeights", "heights", "UTC"],
    ["Read", "account/30", "1,000,000"],
  ] as const;
  await Promise.all(cases.map(checkRecovery));
});

test("a failed request for more rows keeps the loaded ones", async (context) => {
  const explorer = await openExplorer(context);
  await waitUntilIndexed(client, 26n);
  await explorer.openRoute("heights", "UTC");
  const firstPage = await explorer.getRows("Sealed heights");
  await explorer.failRequests("ListHeights");
  await explorer.page.getByRole("button", { name: "Show more" }).click();
  await explorer.waitForText("Request failed");
  assert.deepEqual(await explorer.getRows("Sealed heights"), firstPage);
  await explorer.restoreResponses();
  assert.deepEqual((await explorer.getRows("Sealed heights", 26)).slice(0, 25), firstPage);
});

test("a list with a forged page is not labelled as verified", async (context) => {
  const explorer = await openExplorer(context);
  await explorer.openRoute(`account/${PAYER}`, "Transfer");
  const badges = explorer.page.locator("section:has(button:visible)").getByText("Verified in this browser");
  assert.equal(await badges.count(), 1);
  await explorer.forgeResponses("ListTransactions", (body) => {
    const { anchor } = requireValue(fromBinary(ListTransactionsResponseSchema, body).ancestry);
    replaceSignature(body, client.verifier.verifySeal(new ProvenChain(anchor).seal));
  });
  await explorer.page.getByRole("button", { name: "Show more" }).click();
  await explorer.waitForText("A page failed verification");
  assert.equal(await badges.count(), 0);
  assert.equal((await explorer.getRows("History")).length, 10);
  await explorer.restoreResponses();
  await explorer.page.getByRole("button", { name: "Retry" }).click();
  assert.equal((await explorer.getRows("History", 11)).length, 12);
});

test("the height page and the pipeline page reject a forged seal", async (context) => {
  const explorer = await openExplorer(context);
  await explorer.openRoute("", /Seal [\d,]+ verified/);
  assert.match(
    String(await explorer.locateCard("Pipeline").textContent()),
    /^PipelineReported by the gateway.*Sealed height[^✓]*$/,
  );
  for (const [method, schema] of Object.entries({
    GetStatus: GetStatusResponseSchema,
    GetHeight: GetHeightResponseSchema,
  })) {
    await explorer.forgeResponses(method, (body) => {
      replaceSignature(body, client.verifier.verifySeal(fromBinary(schema, body).seal));
    });
  }
  await explorer.waitForText("Verification failed");
  assert.equal(await explorer.page.getByText("✓").count(), 0);
  await explorer.openRoute(`height/${resale.height}`, "Verification failed");
  assert.equal(await explorer.page.getByText("✓").count(), 0);
});

test("no cell is outside a phone's screen, and truncation keeps an emoji whole", async (context) => {
  const explorer = await openExplorer(context, PHONE_WIDTH);
  for (const [route, expectedText] of Object.entries({
    drops: `${TRUNCATED_NAME}…`,
    [`account/${BUYER}`]: "failed: over_max_price",
    [`height/${failure.height}/chunk/${failure.chunkIndex}`]: "failed: over_max_price",
    [`transaction/${failure.transactionId}`]: "failed: over_max_price",
    "": "UTC",
  })) {
    await explorer.openRoute(route, expectedText);
    const rightEdges = await explorer.page
      .locator("td, dd, .badge, nav a")
      .evaluateAll((elements) => elements.map((element) => element.getBoundingClientRect().right));
    assert.deepEqual(
      rightEdges.filter((edge) => edge > PHONE_WIDTH),
      [],
      `route "${route}" overflows`,
    );
  }
});

test("a refresh keeps the focus and the scroll offset", async (context) => {
  const explorer = await openExplorer(context, PHONE_WIDTH);
  await explorer.openRoute("", "UTC");
  const table = explorer.locateCard("Latest sealed heights").locator(".table");
  const firstHeight = await table.evaluate((element) => {
    element.querySelector("a")?.focus();
    element.querySelector("table")?.animate({ width: ["900px", "900px"] }, { fill: "forwards" }); // Forces an overflow.
    element.scrollLeft = 40;
    return document.activeElement?.textContent;
  });
  await table.locator(`tbody tr:first-child a:not(:text-is("${requireValue(firstHeight)}"))`).waitFor();
  assert.deepEqual(await table.evaluate((element) => [element.contains(document.activeElement), element.scrollLeft]), [
    true,
    40,
  ]);
});

test("a public key finds its account, which shows all keys and a pending recovery", async (context) => {
  const [key, recoveryKey] = [new sdk.PrivateKey(), new sdk.PrivateKey()];
  const passkey = Buffer.from(p256.keygen().publicKey).toString("hex");
  const openAccount = (publicKey: string) => client.findOrOpenAccount(40, deriveKey(40), publicKey);
  const [account, passkeyAccount] = await Promise.all([openAccount(key.publicKey), openAccount(passkey)]);
  const sponsor: sdk.Sponsor = (request) => sdk.approveSponsorship(request, 40, deriveKey(40));
  await client.submitOperation(
    account,
    key,
    { op: "set_recovery", key: recoveryKey.publicKey, delayMs: 3_750_000 },
    { sponsor },
  );
  const { transactionId } = await client.submitOperation(account, recoveryKey, { op: "start_recovery" }, { sponsor });

  const explorer = await openExplorer(context);
  await explorer.openRoute(`transaction/${transactionId}`, "Receipt");
  assert.equal(await explorer.getField("Sponsor"), "40");
  await explorer.submitSearch(key.publicKey, `Account ${account}`);
  assert.deepEqual(await explorer.getFields("Keys", "Recovery key", "Recovery delay"), [
    key.publicKey,
    recoveryKey.publicKey,
    "1 h 2 min 30 s",
  ]);
  assert.match(String(await explorer.getField("Recovery")), /^Pending until/);
  await explorer.submitSearch(passkey, `Account ${passkeyAccount}`);
  assert.equal(await explorer.getField("Keys"), `${passkey} Passkey`);
  await explorer.submitSearch(`key ${recoveryKey.publicKey}`, "This key finds no account");
});

test("a public key is found although the gateway lacks old heights", async (context) => {
  const { publicKey } = new sdk.PrivateKey();
  const account = await client.findOrOpenAccount(40, deriveKey(40), publicKey);
  const explorer = await openExplorer(context);
  await explorer.openRoute("funds", "Fee pool");
  await explorer.page.route("**/remint.v1.*/GetTransaction", (route) =>
    route.fulfill({ status: 400, json: { code: "failed_precondition", message: "the height is pruned" } }),
  );
  await explorer.submitSearch(publicKey, `Account ${account}`);
  await explorer.submitSearch("ab".repeat(32), "Request rejected");
});

test("the supply, the fee pool, a payment and a paused drop are shown", async (context) => {
  await submitOperation(client, 50, { op: "create_drop", drop: 50, supply: 1, price: 1, cosigner: 40 });
  await submitOperation(client, 50, { op: "pause_drop", drop: 50 });
  const { height } = await submitOperation(client, ISSUER, { op: "issue", to: 50, amount: 123, reference: "Card 7/%" });
  const { feePool } = (await client.getFunds({ height })).value;
  const explorer = await openExplorer(context);
  await explorer.openRoute(`funds/at/${height}`, "Fee pool");
  assert.deepEqual(await explorer.getFields("Total supply", "Fee pool"), ["1,000,000,123", String(feePool)]);
  await explorer.submitSearch("payment Card 7/%", "Reference");
  assert.deepEqual(await explorer.getFields("Account", "Amount"), ["50", "123"]);
  await explorer.submitSearch("drop 50", "Paused");
  assert.equal(await explorer.getField("Cosigner"), "40");
});

/**
 * Returns the ID of a raffle with one item and two entries. It doubles the window until both fit in it. Each attempt has
 * new accounts, whose histories thus show only the returned raffle.
 */
async function createRaffleWithEntries(): Promise<number> {
  for (let windowMs = 3000, firstAccount = 161; ; windowMs *= 2, firstAccount += 2) {
    const accounts = [firstAccount, firstAccount + 1];
    const [drop, endTimeMs] = [windowMs, Date.now() + windowMs];
    await submitOperation(client, 60, { op: "create_raffle", drop, supply: 1, price: 10, endTimeMs });
    const receipts = await Promise.all(
      accounts.map((account) => submitOperation(client, account, { op: "enter_raffle", drop, maxPrice: 10 })),
    );
    if (receipts.some(({ code }) => code === "raffle_closed" || code === "unknown_drop")) continue;
    while (client.getTime() < endTimeMs) await setTimeout(100);
    return drop;
  }
}

test("a raffle shows its verified draw, its winner and the result of each entry", async (context) => {
  const drop = await createRaffleWithEntries();
  const explorer = await openExplorer(context);
  await explorer.openRoute(`drop/${drop}`, "Escrow");
  assert.deepEqual(await explorer.getFields("Entries", "Escrow"), ["2", "20"]);
  const entryTab = await openExplorer(context);
  await entryTab.openRoute(`entry/${drop}/0`, "Not drawn yet");
  const raffle = await new sdk.Settler(client, 60, deriveKey(60)).settleRaffle(drop);
  await Promise.all([entryTab.waitForText(/^(Awarded|Refunded)$/), explorer.waitForText("Winners")]);
  await explorer.page.getByText("Settled", { exact: true }).waitFor();
  assert.deepEqual(await explorer.getFields("Settled entries", "Escrow"), ["2", "0"]);
  await entryTab.openRoute(`drop/${drop}/at/${String(raffle.closeHeight)}`, "shows the listings");
  assert.deepEqual(await entryTab.getFields("Settled entries", "Escrow"), ["0", "20"]);
  const [winner, owner] = [Number(sdk.findWinner(raffle, 0)), (await client.getItem(drop, 0)).value?.owner];
  await explorer.submitSearch(`drop ${drop}`, "Recomputed from the verified seal");
  assert.deepEqual(await explorer.getRows("Winners"), [
    [`Item ${drop}/0`, `Entry ${drop}/${winner}`, String(owner), "Awarded"],
  ]);
  await explorer.clickLink(`Entry ${drop}/${winner}`);
  assert.equal(await explorer.getField("Result"), `Won Item ${drop}/0`);
  await explorer.submitSearch(`entry ${drop} ${1 - winner}`, "Refunded");
  assert.equal(await explorer.getField("Result"), "Lost");
  await waitUntilIndexed(client, client.verifier.sealedHeight);
  await explorer.openRoute(`account/${String(owner)}`, "Award entry");
  assert.deepEqual(
    (await explorer.getRows("History")).map((cells) => cells[3]),
    ["0", "-10"],
  );
});

test("a raffle at a past height has the phase of that height", async (context) => {
  const drop = 99;
  let endTimeMs = 0;
  let height: bigint | undefined;
  // The creation succeeds only in a block before the end time.
  for (let windowMs = 1000; height === undefined; windowMs *= 2) {
    endTimeMs = Date.now() + windowMs;
    const receipt = await submitOperation(client, 60, { op: "create_raffle", drop, supply: 1, price: 10, endTimeMs });
    if (receipt.status === "ok") height = receipt.height;
  }
  while ((await client.getStatus()).seal.timeMs < endTimeMs) await setTimeout(100);
  const explorer = await openExplorer(context);
  await explorer.openRoute(`drop/${drop}/at/${height}`, "Escrow");
  assert.equal(await explorer.getField("Phase"), "Before the end time");
});

test("a page at a past height says what it omits, and its links keep that height", async (context) => {
  const explorer = await openExplorer(context);
  await explorer.openRoute(`item/1/0/at/${failure.height}`, "History at height");
  await explorer.clickLink(String(SELLER));
  await explorer.waitForText("shows the orders");
  await explorer.waitForText(`Items at height ${failure.height}`);
  await explorer.waitForText(`State at height ${failure.height}`);
});

test("a payment is found by its reference in quotes", async (context) => {
  const reference = 'PAY-"001"';
  await submitOperation(client, ISSUER, { op: "issue", to: 70, amount: 12, reference });
  for (const query of [
    `payment ${JSON.stringify(reference)}`,
    `reference=${JSON.stringify(reference)}`,
    `payment ${reference}`,
  ]) {
    const explorer = await openExplorer(context);
    await explorer.openRoute("funds", "Fee pool");
    await explorer.submitSearch(query, "Amount");
    assert.equal(await explorer.getField("Reference"), reference);
  }
});

test("counts name their unit and epoch, and a change of the epoch is no conviction", async (context) => {
  const explorer = await openExplorer(context);
  const decisions = [{ height: 5n, kind: "end_epoch" }];
  const body = Buffer.from(toBinary(ListDecisionsResponseSchema, create(ListDecisionsResponseSchema, { decisions })));
  await explorer.page.route("**/ListDecisions", (route) => route.fulfill({ body, contentType: "application/proto" }));
  await explorer.openRoute("decisions", "An approved change");
  assert.equal(await explorer.page.locator("main .badge.error").count(), 0);
  await explorer.waitForText("was launched with");
  await explorer.openRoute(`height/${resale.height}`, "each operation of an atomic one");
});

test("the decisions on the draw budget are named, and are no convictions", async (context) => {
  const explorer = await openExplorer(context);
  const decisions = [
    { height: 9n, kind: "renew_draws", index: 1 },
    { height: 5n, kind: "settle_draws", index: 2, subjectHeight: 4n },
  ];
  const body = Buffer.from(toBinary(ListDecisionsResponseSchema, create(ListDecisionsResponseSchema, { decisions })));
  await explorer.page.route("**/ListDecisions", (route) => route.fulfill({ body, contentType: "application/proto" }));
  await explorer.openRoute("decisions", "Draw budget 1");
  await explorer.waitForText("Draws of 2 heights, for the voids at height 4");
  assert.equal(await explorer.page.locator("main .badge.error, main .badge.warning").count(), 0);
});

test("seals that are 10 s apart are no stall, whatever the local clock", async (context) => {
  const explorer = await openExplorer(context);
  let [body, fetchTimeMs, fetchCount]: [Promise<Buffer>, number, number] = [
    Promise.resolve(Buffer.alloc(0)),
    -Infinity,
    0,
  ];
  await explorer.page.route("**/GetStatus", async (route) => {
    if (performance.now() - fetchTimeMs > 9000) {
      [body, fetchTimeMs] = [route.fetch().then((response) => response.body()), performance.now()];
      fetchCount++;
    }
    await route.fulfill({ body: await body, contentType: "application/proto" });
  });
  await explorer.page.clock.setSystemTime(Date.now() + 60_000);
  await explorer.openRoute("", /Seal [\d,]+ verified/);
  while (fetchCount < 2 && performance.now() - fetchTimeMs < 12_000) {
    assert.equal(await explorer.page.getByText("No new seals").count(), 0);
    await setTimeout(100);
  }
});

test("during a stall, the pipeline page shows its figures and the others the last sealed state", async (context) => {
  const [explorer, accountTab] = [await openExplorer(context), await openExplorer(context)];
  devnet.signalRole("executor", "SIGSTOP");
  const lastSealIsStale = setTimeout(MAX_STALENESS_MS + 2000);
  try {
    await explorer.page.clock.setSystemTime(Date.now() + 60_000);
    await explorer.openRoute("", "No new seals");
    await explorer.waitForText(/Seal [\d,]+ verified/);
    assert.equal((await explorer.getRows("Latest sealed heights")).length, 8);
    const missingNodes = (await explorer.getRows("Execution is stalled", 4)).map(([node]) => node);
    assert.deepEqual(missingNodes, ["executor-0", "executor-1", "executor-2", "executor-3"]);

    await lastSealIsStale;
    await accountTab.openRoute(`account/${BUYER}`, "No new seals");
    assert.equal((await accountTab.getRows("History")).length, 3);
    await accountTab.clickLink("Drops");
    await accountTab.waitForText(`${TRUNCATED_NAME}…`);
  } finally {
    devnet.signalRole("executor", "SIGCONT");
  }
  for (const { page } of [explorer, accountTab]) await page.locator(".alerts").waitFor({ state: "hidden" });
});
