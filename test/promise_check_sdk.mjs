// An SDK client of the promise check. Until its standard input ends, it creates a client, pays, reads and resubmits.
// It writes a history for `remint check`, and exits with a failure on any error of the SDK.
import assert from "node:assert/strict";
import { appendFileSync, readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const [sdkPath, genesisPath, historyPath, clockOffsetMs, ...gateways] = process.argv.slice(2);
const getRealTime = Date.now;
Date.now = () => getRealTime() + Number(clockOffsetMs);
const { Client, deriveDevelopmentKey } = await import(pathToFileURL(sdkPath));
const genesis = readFileSync(genesisPath, "utf8");
const account = 99;
const operation = { op: "transfer", to: 0, amount: 1 };

function writeRecord(record) {
  const encodeInteger = (_, value) => (typeof value === "bigint" ? Number(value) : value);
  appendFileSync(historyPath, JSON.stringify({ account, completed_ms: performance.now(), ...record }, encodeInteger) + "\n");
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
}
process.exit(0);
