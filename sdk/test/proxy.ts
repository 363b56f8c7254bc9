// test/nginx_test.go runs this program with a genesis file and the URL of a reverse proxy.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { Client } from "../src/index.js";
import { submitOperation, TIMEOUT_MS } from "./devnet.js";
import { requireValue } from "./vectors.js";

const ACCOUNT = 150;
const genesis = await readFile(requireValue(process.argv[2]), "utf8");
const client = new Client({ genesis, gateways: [requireValue(process.argv[3])], timeoutMs: TIMEOUT_MS });
const submitTransfer = () => submitOperation(client, ACCOUNT, { op: "transfer", to: 0, amount: 1 });

const cursor = String((await client.getStatus()).seal.height);
let receipt = await submitTransfer();
let eventCount = 0;
// Each event causes the next, so the stream must deliver it while it is open.
for await (const { transaction } of client.storefront.streamEvents({ cursor, account: ACCOUNT })) {
  assert.equal(transaction.id, receipt.transactionId);
  if (++eventCount === 3) break;
  receipt = await submitTransfer();
}
assert.equal((await client.getDrop(777)).value, null);
assert.equal((await client.getAccount(ACCOUNT)).value?.balance, 1_000_000n - 3n * 2n);
