// An SDK client of the promise check. Until its standard input ends, it creates a client, pays, reads, resubmits, mints and burns.
// It writes a history for `remint check`, and exits with a failure on any error of the SDK.
import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { appendFileSync, readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const [sdkPath, genesisPath, historyPath, clockOffsetMs, ...gateways] = process.argv.slice(2);
const getRealTime = Date.now;
Date.now = () => getRealTime() + Number(clockOffsetMs);
const { Client, deriveDevelopmentKey, deriveNonce } = await import(pathToFileURL(sdkPath));
const genesis = readFileSync(genesisPath, "utf8");
const account = 99;
const operation = { op: "transfer", to: 0, amount: 1 };

function writeRecord(record) {
  const encodeInteger = (_, value) => (typeof value === "bigint" ? `bigint:${value}` : value);
  const line = JSON.stringify({ account, completed_ms: performance.now(), ...record }, encodeInteger);
  appendFileSync(historyPath, line.replaceAll(/"bigint:(\d+)"/g, "$1") + "\n");
}

/** Sends operation from two calls with one idempotency key, and returns their one receipt. */
async function submitIdempotent(client, key, operation) {
  const options = { idempotencyKey: randomUUID() };
  const [first, second] = await Promise.all([0, 1].map(() => client.submitOperation(account, key, operation, options)));
  assert.deepEqual([second.transactionId, second.height, second.status], [first.transactionId, first.height, "ok"]);
  writeRecord({ ...operation, id: first.transactionId, nonce: deriveNonce(options.idempotencyKey), status: "ok", height: first.height });
  return first;
}

/** Mints and burns an item, whose complete history must then have both transactions. */
async function mintAndBurn(client, key) {
  const drop = randomInt(2 ** 40, 2 ** 41);
  await submitIdempotent(client, key, { op: "create_drop", drop, supply: 2, price: 1 });
  const mint = await submitIdempotent(client, key, { op: "mint_item", drop, to: account });
  const listSerials = async () => {
    const { rows, isComplete } = await client.storefront.listItems(account);
    assert.ok(isComplete);
    return rows.filter((row) => row.drop === BigInt(drop)).map(({ serial }) => serial);
  };
  assert.deepEqual(await listSerials(), [0n]);
  const burn = await submitIdempotent(client, key, { op: "burn_item", drop, serial: 0 });
  assert.deepEqual([await listSerials(), (await client.getItem(drop, 0)).value], [[], null]);
  // A gateway that is still fetching the height of the mint ends its page above that.
  const transactionIds = [];
  let cursor;
  do {
    const page = await client.storefront.listItemHistory(drop, 0, { cursor });
    assert.ok(page.isComplete);
    transactionIds.push(...page.rows.map(({ transaction }) => transaction.id));
    cursor = page.nextCursor;
  } while (cursor);
  assert.deepEqual(transactionIds, [burn.transactionId, mint.transactionId]);
}

let isStopping = false;
process.stdin.on("end", () => (isStopping = true)).resume();
while (!isStopping) {
  const client = new Client({ genesis, gateways, timeoutMs: 90_000 });
  const key = deriveDevelopmentKey(client.genesis, account);
  for (let index = 0; index < 3; index++) {
    let transaction;
    const onSigned = (signed) => (transaction = signed);
    // The released SDK has no submitOperation.
    const { status, height } = await (client.submitOperation?.(account, key, operation, { onSigned }) ??
      client.submitTransaction(onSigned(client.signOperation(account, key, operation))));
    writeRecord({ ...operation, id: transaction.id, nonce: transaction.nonce, status, height });
    const startMs = performance.now();
    const answer = await client.getAccount(account);
    writeRecord({ op: "get_account", at_ms: startMs, height: answer.height, value: { balance: answer.value.balance } });
    assert.equal((await client.getReceipt(transaction.id)).height, height);
    assert.equal((await client.submitTransaction(transaction)).height, height);
    await setTimeout(500);
  }
  if (client.genesis.rulesVersion >= 6) await mintAndBurn(client, key);
}
process.exit(0);
