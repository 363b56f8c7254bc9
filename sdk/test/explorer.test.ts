import { build } from "esbuild";
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { deriveDevelopmentKey, ExpiredError } from "../src/index.js";
import { launchBrowser } from "./browser.js";
import { FORGING_GATEWAY, startDevnet, submitOperation, TIMEOUT_MS, waitUntilIndexed } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const METADATA = '<img src="x" onerror="document.title=1"><script>document.title=2</script>';
const browser = await launchBrowser();
after(() => browser.close());
const devnet = await startDevnet("--byzantine", "verifier:false-challenge:1");
after(() => devnet.stopNetwork());

const client = devnet.createClient([1]);
const origin = requireValue(devnet.gateways[1]);
const explorer = await ExplorerPage.openTab(browser, origin);
const { page } = explorer;

test("the pipeline page shows waits, refusals and a verified seal", async () => {
  await page.goto(origin);
  await explorer.waitForText(/Seal [\d,]+ verified/);
  await submitOperation(client, 1, { op: "create_drop", drop: 1, supply: 10, price: 25, metadata: METADATA });
  await explorer.waitForText("Arrival → receipt");
  const expired = client.signOperation(
    2,
    deriveDevelopmentKey(client.genesis, 2),
    { op: "buy_drop", drop: 1, maxPrice: 1000 },
    { expiryMs: 10 ** 12 },
  );
  await assert.rejects(client.submitTransaction(expired), ExpiredError);
  await explorer.waitForText("expired");
});

test("a purchase is found by ID, verified, and linked to its height, chunk and account", async () => {
  const receipt = await submitOperation(client, 3, { op: "buy_drop", drop: 1, maxPrice: 1000 });
  await waitUntilIndexed(
    client,
    (await submitOperation(client, 3, { op: "list_item", drop: 1, serial: 0, price: 4321 })).height,
  );
  await explorer.submitSearch(receipt.transactionId.toUpperCase(), "The signed bytes hash to the transaction ID.");
  assert.deepEqual([await explorer.getField("Outcome"), await explorer.getField("Minted serial")], ["ok", "0"]);
  await page.locator('dt:text-is("Height") + dd a').click();
  await explorer.waitForText("Approved by verifiers");
  assert.equal(await explorer.getField("State root"), receipt.seal.stateRoot);
  assert.ok((await page.locator("td .badge.sealed").count()) > 0);
  await page.getByRole("link", { name: `Chunk ${receipt.chunkIndex}` }).click();
  await explorer.waitForText(receipt.transactionId.slice(0, 12));
  await page.getByRole("link", { name: "3", exact: true }).click();
  await Promise.all([explorer.waitForText("4,321"), explorer.waitForText("List item")]);
  assert.equal(await explorer.getField("Balance"), "999,973");
  await page.getByLabel("Height").fill("0");
  await page.keyboard.press("Enter");
  await explorer.waitForText("State at height 0");
  assert.equal(await explorer.getField("Balance"), "1,000,000");
});

test("drop metadata stays text, and the policy rejects markup", async () => {
  await page.getByRole("link", { name: "Drops" }).click();
  await explorer.waitForText("1 of 10");
  await explorer.submitSearch("drop 1", "4,321");
  assert.equal(await explorer.getField("Metadata"), METADATA);
  assert.equal(await page.locator("main img, main script").count(), 0);
  assert.deepEqual(explorer.errors, []);
  await assert.rejects(page.evaluate('document.body.innerHTML = "<b></b>"'), /TrustedHTML/);
});

test("absences, unknown transactions and bad searches are explained", async () => {
  await explorer.submitSearch("account 123456", "Its absence is proven.");
  await explorer.submitSearch("ab".repeat(32), "Not found");
  await explorer.submitSearch("drop x", "unknown page");
  await explorer.submitSearch(`account ${2n ** 64n}`, "2^64-1");
  await explorer.submitSearch("height 0", "the first height is 1");
  await explorer.submitSearch(`height ${2n ** 64n}`, "2^64-1");
});

test("the conviction of a false challenger is listed", async () => {
  // The challenger acts only when it is in the sample of a chunk.
  for (let index = 0; index < 30; index++) await submitOperation(client, 4, { op: "transfer", to: 5, amount: 1 });
  await page.goto(origin);
  await explorer.waitForText("false_challenge");
  await page.getByRole("link", { name: "Challenges" }).click();
  await explorer.waitForText("A consensus quorum decides");
  await explorer.waitForText(/^Verifier \d+$/);
  // The chain does not record the height of the fault, so no cell may suggest one.
  assert.equal(await page.locator("th").first().textContent(), "Decided at height");
});

test("a forged proof and an unexpected genesis are reported", async () => {
  const titles = [];
  // The gateway leaves one proof in three intact.
  for (const account of [10, 11, 12]) {
    await page.goto(
      `${requireValue(devnet.gateways[FORGING_GATEWAY])}/explorer/?load=${account}#/account/${account}/at/0`,
    );
    titles.push(await page.locator("main h2").first().textContent());
  }
  assert.ok(titles.includes("Verification failed"), `the titles are ${titles.join(", ")}`);
  await page.goto(`${origin}/explorer/?genesis=${"00".repeat(32)}`);
  await explorer.waitForText(`the gateway has genesis ${client.genesis.hash}`);
  await page.goto(`${origin}/explorer/?genesis=${client.genesis.hash}`);
  await explorer.waitForText("which matches the URL");
});

test("a page of another origin submits concurrent transactions with the SDK", async () => {
  const entryPoints = [fileURLToPath(new URL("../src/index.ts", import.meta.url))];
  const { outputFiles } = await build({ entryPoints, bundle: true, globalName: "sdk", write: false });
  await page.goto(`${requireValue(devnet.gateways[2])}/storefront`); // A page without a Content-Security-Policy.
  await page.addScriptTag({ content: requireValue(outputFiles[0]).text });
  const options = {
    genesis: devnet.genesis,
    gateways: [devnet.gateways[FORGING_GATEWAY], origin],
    timeoutMs: TIMEOUT_MS,
  };
  const balance = await page.evaluate(`(async () => {
    const client = new sdk.Client(${JSON.stringify(options)});
    const key = sdk.deriveDevelopmentKey(client.genesis, 20);
    const submitTransfer = async (_, index) => {
      await new Promise((resolve) => setTimeout(resolve, 5 * index));
      await client.submitTransaction(client.signOperation(20, key, { op: "transfer", to: 21, amount: 1 }));
    };
    await Promise.all(Array.from({ length: 200 }, submitTransfer));
    return (await client.getAccount(21)).value.balance;
  })()`);
  assert.equal(balance, 1_000_200n);
});
