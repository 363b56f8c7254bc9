import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { FORGING_GATEWAY, startDevnet, submitOperation, waitUntilIndexed } from "./devnet.js";
import { requireValue } from "./vectors.js";

const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([FORGING_GATEWAY, 1]);

async function addListingKey(account: number, endTimeMs = 0, key = new sdk.PrivateKey()) {
  const limits = { permissions: ["list_item"], dailyLimit: 10_000, endTimeMs } as const;
  assert.equal(
    (await submitOperation(client, account, { op: "add_limited_key", key: key.publicKey, ...limits })).code,
    "",
  );
  return key;
}

/** Lists the genesis item of account with key, and returns the height. */
async function listItem(account: number, key: sdk.PrivateKey) {
  const receipt = await client.submitOperation(account, key, { op: "list_item", drop: 0, serial: account, price: 0 });
  assert.equal(receipt.code, "");
  return receipt.height;
}

async function requireEnded(account: number) {
  const purchase = await submitOperation(client, 9, { op: "buy_item", drop: 0, serial: account, maxPrice: 0 });
  assert.equal(purchase.code, "not_listed");
  const expected = { owner: BigInt(account), price: null };
  assert.deepEqual((await client.getItem(0, account)).value, expected);
  await waitUntilIndexed(devnet.createClient([1]), purchase.height);
  assert.deepEqual((await client.getItem(0, account, { height: purchase.height })).value, expected);
  assert.equal((await client.storefront.listItems(account)).rows[0]?.price, null);
  assert.deepEqual((await client.storefront.listListings(0)).rows, []);
}

test("the end of a listing matches Go", () => {
  const text = readFileSync(new URL("../testdata/listing_vectors.json", import.meta.url), "utf8");
  const query = sdk.queryItem(0, 1);
  for (const vector of JSON.parse(text) as { values: Record<string, string>; isListed: boolean; endTimeMs: number }[]) {
    const read = (key: Uint8Array) => hexToBytes(requireValue(vector.values[bytesToHex(key)]));
    assert.deepEqual(query.applyReferences(query.decodeValues(...query.keys.map(read)), read), {
      owner: 1n,
      price: vector.isListed ? 5n : null,
      ...(vector.endTimeMs > 0 && { endTimeMs: BigInt(vector.endTimeMs) }),
    });
  }
});

test("a listing ends with the removal of its key, which no omitted proof hides", async () => {
  const key = await addListingKey(1);
  const height = await listItem(1, key);
  assert.equal((await client.getItem(0, 1)).value?.price, 0n);
  await submitOperation(client, 1, { op: "remove_key", key: key.publicKey });
  await addListingKey(1, 0, key);
  await requireEnded(1);
  assert.equal((await client.getItem(0, 1, { height })).value?.price, 0n);

  const answer = await client.getItem(0, 1);
  const verifyProofs = (proofs: Uint8Array[]) =>
    new sdk.Verifier(client.genesis).verifyAnswer(sdk.queryItem(0, 1), answer.height, proofs).value;
  assert.deepEqual(verifyProofs(answer.proofs), answer.value);
  for (let count = 1; count < answer.proofs.length; count++)
    assert.throws(() => verifyProofs(answer.proofs.slice(0, count)), sdk.InvalidProofError);
});

test("a listing ends when its key expires, and a past read has the time of its height", async () => {
  const endTimeMs = Date.now() + 10_000;
  const height = await listItem(2, await addListingKey(2, endTimeMs));
  for (let timeMs = 0n; timeMs < endTimeMs;)
    timeMs = (await submitOperation(client, 9, { op: "transfer", to: 8, amount: 0 })).seal.timeMs;
  await requireEnded(2);
  assert.deepEqual((await client.getItem(0, 2, { height })).value, {
    owner: 2n,
    price: 0n,
    endTimeMs: BigInt(endTimeMs),
  });
});
