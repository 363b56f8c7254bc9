// Runs the table of faulty gateways and wrong clocks that the Go client's tests also run.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, describe, test, type TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import * as sdk from "../src/index.js";
import { openReceipt } from "../src/protocol/receipt.js";
import { runCommand, TIMEOUT_MS } from "./devnet.js";

interface Scenario {
  name: string;
  trusts_local_clock?: boolean;
  max_staleness_ms?: number;
  silence_timeout_ms?: number;
  holds_receipt?: boolean;
  expects_no_answer?: boolean;
}

interface Network {
  genesis: string;
  urls: Record<keyof typeof CALLS | "blocks", string[]>;
  marker_id: string;
  marker_height: number;
  marker_receipt: string;
  later_skip_receipt: string;
}

const checkDenial = (call: Promise<unknown>) => assert.rejects(call, sdk.NotFoundError).then(() => true);

async function readInventory({ storefront }: sdk.Client): Promise<boolean> {
  for (let rowCount = 0, cursor = ""; ;) {
    const { rows, nextCursor, isComplete } = await storefront.listItems(2, { cursor });
    rowCount += rows.length;
    if (!nextCursor) return isComplete && rowCount === 2;
    cursor = nextCursor;
  }
}

/** Each call reports whether its answer reflects the marker transaction. The SDK has no stream of blocks. */
const CALLS = {
  async submit(client: sdk.Client) {
    const key = sdk.deriveDevelopmentKey(client.genesis, 3);
    const { status } = await client.submitOperation(3, key, { op: "transfer", to: 4, amount: 10 });
    return status === "ok" && (await client.getAccount(4)).value?.balance === 1_000_010n;
  },
  read: async (client) => (await client.getItem(0, 1)).value?.owner === 2n,
  read_past: async (client, { height }) => (await client.getItem(0, 1, { height })).value?.owner === 2n,
  receipt: async (client, { id, height }) => (await client.getReceipt(id)).height === height,
  unknown_receipt: (client) => checkDenial(client.getReceipt("01".repeat(32))),
  future_read: (client) => checkDenial(client.getItem(0, 1, { height: 2 ** 30 })),
  retry: async (client) => (await client.findTransaction(5, "order-1")) !== null,
  async read_burst(client) {
    const answers = await Promise.all(Array.from({ length: 1000 }, () => client.getItem(0, 1)));
    return answers.every(({ value }) => value?.owner === 2n);
  },
  // Each dishonest gateway may cost one attempt.
  inventory: (client) =>
    readInventory(client)
      .catch(() => readInventory(client))
      .catch(() => readInventory(client)),
  transaction: async ({ storefront }, { id }) => (await storefront.getTransaction(id)).transaction.account === 1n,
  list_items: async ({ storefront }) => (await storefront.listItems(2)).rows.length === 2,
  list_listings: async ({ storefront }, { height }) => (await storefront.listListings(0)).indexedHeight >= height,
  list_drops: async ({ storefront }, { height }) => (await storefront.listDrops()).indexedHeight >= height,
  list_transactions: async ({ storefront }) => (await storefront.listTransactions(1)).rows.length === 1,
  status: async (client, { height }) => (await client.getStatus()).seal.height >= height,
  async events({ storefront }, { id }, timeoutMs) {
    for await (const event of storefront.streamEvents({ cursor: "0", signal: AbortSignal.timeout(timeoutMs) }))
      return event.transaction.id === id;
    return false;
  },
} satisfies Record<
  string,
  (client: sdk.Client, marker: { id: string; height: bigint }, timeoutMs: number) => Promise<boolean>
>;

const packagePath = fileURLToPath(new URL("../../internal/testing/ledgertest/scenario", import.meta.url));
const scenarios = JSON.parse(await readFile(join(packagePath, "scenarios.json"), "utf8")) as Scenario[];
const directory = await mkdtemp(join(tmpdir(), "remint-scenarios-"));
after(() => rm(directory, { recursive: true }));
await runCommand("go", ["build", "-o", join(directory, "serve"), "./serve"], { cwd: packagePath });

async function checkCall(name: keyof typeof CALLS, scenario: Scenario, network: Network): Promise<void> {
  const timeoutMs = scenario.expects_no_answer ? 5000 : TIMEOUT_MS;
  const trustLocalClock = scenario.trusts_local_clock ?? false;
  const client = new sdk.Client({
    genesis: network.genesis,
    gateways: network.urls[name],
    timeoutMs,
    trustLocalClock,
    maxStalenessMs: scenario.max_staleness_ms ?? 30_000,
    silenceTimeoutMs: scenario.silence_timeout_ms ?? TIMEOUT_MS,
  });
  if (scenario.holds_receipt)
    client.verifier.verifyReceipt(network.marker_id, Buffer.from(network.marker_receipt, "base64"));
  const result = CALLS[name](client, { id: network.marker_id, height: BigInt(network.marker_height) }, timeoutMs);
  if (scenario.expects_no_answer) await assert.rejects(result, { name: "TimeoutError" });
  else assert.ok(await result, "the answer does not reflect the marker transaction");
}

async function startNetwork(context: TestContext, scenario: object): Promise<Network> {
  const server = spawn(join(directory, "serve"), [JSON.stringify(scenario)], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  context.after(() => server.stdin.end());
  const [line] = (await once(createInterface(server.stdout), "line")) as [string];
  return JSON.parse(line) as Network;
}

await describe("scenarios", { concurrency: 4 }, () => {
  for (const scenario of scenarios) {
    test(scenario.name, { concurrency: true }, async (context) => {
      const network = await startNetwork(context, scenario);
      const names = (Object.keys(network.urls) as (keyof Network["urls"])[]).filter((name) => name !== "blocks");
      await Promise.all(names.map((name) => context.test(name, () => checkCall(name, scenario, network))));
    });
  }
});

await test("operations, codes and records of later rules are reported as unknown", async (context) => {
  const { genesis, urls, later_skip_receipt } = await startNetwork(context, {
    gateways: ["honest"],
    calls: ["read"],
    has_later_rules: true,
  });
  const client = new sdk.Client({ genesis, gateways: urls.read, timeoutMs: TIMEOUT_MS, silenceTimeoutMs: TIMEOUT_MS });
  const formatEvent = ({ transaction: { account, nonce, operation }, receipt }: sdk.LedgerEvent) =>
    `${account} ${nonce} ${operation.op === "unknown" ? operation.payload : operation.op} ${receipt.status} ${receipt.code}`;
  const expected = [
    "1 0 transfer_item ok ",
    "1 0 78ff ok ",
    "1 1 transfer failed unknown(99)",
    "1 2 ab ok ",
    "1 4 transfer ok ",
  ];
  const streamed = [];
  for await (const event of client.storefront.streamEvents({
    cursor: "0",
    account: 1,
    signal: AbortSignal.timeout(TIMEOUT_MS),
  })) {
    if (streamed.push(formatEvent(event)) === expected.length) break;
  }
  assert.deepEqual(streamed, expected);
  assert.deepEqual((await client.storefront.listTransactions(1)).rows.map(formatEvent).reverse(), expected);
  const skipProof = Buffer.from(later_skip_receipt, "base64");
  const skip = client.verifier.verifyReceipt(openReceipt(skipProof).transactionId, skipProof);
  assert.deepEqual([skip.status, skip.code], ["skipped", "unknown(200)"]);
  await assert.rejects(client.getItem(0, 1), sdk.UnknownRecordError);
  const { rows, unknownCount, totalCount, isComplete } = await client.storefront.listItems(2);
  assert.deepEqual([rows.map((row) => row.serial), unknownCount, totalCount, isComplete], [[2n], 1, 2n, false]);
});
