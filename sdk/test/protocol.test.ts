import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { inspect } from "node:util";
import * as sdk from "../src/index.js";
import { NonceAllocator } from "../src/nonces.js";
import { makeKey } from "../src/protocol/query.js";
import { OUTCOME_CODES } from "../src/protocol/definitions.generated.js";
import { ACTIVATION_TABLE, verifyStateProof } from "../src/protocol/state.js";
import { genesis, genesisText, requireValue, vectors } from "./vectors.js";

const QUERIES = {
  account: sdk.queryAccount,
  keys: sdk.queryKeys,
  item: sdk.queryItem,
  drop: sdk.queryDrop,
  nonce: sdk.queryNonce,
  deletable: () => ({ ...sdk.queryAccount(0), keys: [makeKey(ACTIVATION_TABLE + 1, 0n, 0)] }),
};
const verifier = new sdk.Verifier(genesis);

/** Yields proof with one flipped bit in each byte, with each shorter length, and with a trailing byte. */
function* generateMutations(proof: Uint8Array): Generator<Uint8Array> {
  for (let index = 0; index < proof.length; index++) {
    yield proof.map((byte, position) => (position === index ? byte ^ (1 << (index % 8)) : byte));
    yield proof.subarray(0, index);
  }
  yield Uint8Array.of(...proof, 0);
}

test("the genesis hash, outcome codes and seals match Go", () => {
  assert.equal(genesis.hash, vectors.genesisHash);
  assert.equal(sdk.parseGenesis(`\uFEFF${genesisText}\r\n`).hash, vectors.genesisHash);
  assert.deepEqual(OUTCOME_CODES, vectors.outcomeCodes);
  assert.deepEqual(
    vectors.seals.map((seal) => verifier.verifySeal(hexToBytes(seal)).height),
    [0n, 1n, 2n, 3n],
  );
});

test("every operation signs to the bytes that Go signs, and its receipt verifies", () => {
  assert.equal(new Set(vectors.transactions.map((vector) => vector.op)).size, 9);
  for (const vector of vectors.transactions) {
    const fields = Object.entries(vector.integers).map(([name, value]) => [
      name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()),
      BigInt(value),
    ]);
    const texts = Object.entries(vector).filter(([name]) => ["op", "publicKey", "metadata"].includes(name));
    const defaults = vector.op === "buy_drop" ? [["maxPrice", sdk.ANY_PRICE]] : [];
    const operation = Object.fromEntries([...defaults, ...fields, ...texts]) as sdk.Operation;
    const account = BigInt(vector.account);
    const unsigned = {
      account,
      nonce: BigInt(vector.nonce),
      hasExpiringNonce: vector.hasExpiringNonce,
      expiryMs: BigInt(vector.expiryMs),
      operation,
    };
    const transaction = sdk.signTransaction(genesis, sdk.deriveDevelopmentKey(genesis, account), unsigned);
    assert.deepEqual(
      [bytesToHex(transaction.bytes), transaction.id, transaction.operation],
      [vector.bytes, vector.id, operation],
    );
    assert.deepEqual(sdk.parseTransaction(transaction.bytes), transaction);
    const { status, code, allocated, height } = verifier.verifyReceipt(vector.id, hexToBytes(vector.receipt));
    assert.deepEqual(
      [status, code, allocated, height],
      [vector.status, vector.code, BigInt(vector.allocated), BigInt(vector.height)],
    );
  }
});

test("value proofs cover exactly the heights that they cover in Go", () => {
  for (const vector of vectors.reads) {
    const { message, keys } = QUERIES[vector.query](...vector.ids);
    const query = { message, keys, decodeValues: (...values: Uint8Array[]) => values.map(bytesToHex) };
    for (const [height, expected] of vector.values.entries()) {
      const verifyProofs = () => verifier.verifyAnswer(query, BigInt(height), vector.proofs.map(hexToBytes)).value;
      if (expected) assert.deepEqual(verifyProofs(), expected);
      else assert.throws(verifyProofs, sdk.InvalidProofError);
    }
  }
});

test("records decode to the values of the scenario", () => {
  const readValue = (kind: keyof typeof QUERIES, ids: number[], height: number) => {
    const vector = requireValue(
      vectors.reads.find((read) => read.query === kind && read.ids.join() === ids.join() && read.values[height]),
    );
    const proofs = [...vector.proofs, ...(vector.referenceProofs ?? [])].map(hexToBytes);
    return verifier.verifyAnswer<unknown>(QUERIES[kind](...vector.ids), BigInt(height), proofs).value;
  };
  assert.deepEqual(readValue("account", [2], 1), {
    balance: 999_871n,
    publicKey: sdk.deriveDevelopmentKey(genesis, 2).publicKey,
  });
  assert.deepEqual(
    [1, 2, 3].map((height) => readValue("item", [7, 0], height)),
    [null, { owner: 2n, price: 1000n }, { owner: 4n, price: null }],
  );
  const terms = {
    creator: 1n,
    supply: 2n,
    price: 300n,
    limit: 1n,
    royaltyBps: 500n,
    startTimeMs: 9n,
    metadata: "<b>é🎴</b>",
  };
  assert.deepEqual(
    [0, 1, 3].map((height) => readValue("drop", [7], height)),
    [null, { ...terms, minted: 0n }, { ...terms, minted: 2n }],
  );
  assert.deepEqual(
    [readValue("nonce", [2, 300], 0), readValue("nonce", [2, 300], 3), readValue("nonce", [2, 301], 3)],
    [false, true, false],
  );
  assert.deepEqual(
    [1, 257 * 16].map((offset) => readValue("nonce", [2, 2 ** 40 + offset], 3)),
    [false, true],
  );
  assert.equal(readValue("account", [99], 3), null);
});

test("state proofs match the vectors of the Go trie", () => {
  const text = readFileSync(new URL("../../internal/ledger/state/testdata/vectors.json", import.meta.url), "utf8");
  const cases = JSON.parse(text) as {
    root: string;
    proof: string;
    lookups: { key: string; value: string; height: string }[];
  }[];
  assert.ok(cases.some(({ lookups }) => lookups.length > 1));
  for (const { root, proof, lookups } of cases) {
    for (const { key, value, height } of lookups) {
      assert.deepEqual(verifyStateProof(hexToBytes(root), hexToBytes(proof), hexToBytes(key)), {
        value: hexToBytes(value),
        height: BigInt(height),
      });
    }
  }
});

test("every mutation of a receipt, value proof or transaction is rejected", () => {
  const { id, receipt, bytes } = requireValue(vectors.transactions[4]);
  for (const forged of generateMutations(hexToBytes(receipt)))
    assert.throws(() => verifier.verifyReceipt(id, forged), sdk.InvalidProofError);
  for (const forged of generateMutations(hexToBytes(bytes)))
    assert.throws(() => sdk.parseTransaction(forged), sdk.InvalidProofError);
  for (const { ids, proofs, values } of vectors.reads.slice(0, 2)) {
    const height = BigInt(values.findIndex(Boolean));
    for (const forged of generateMutations(hexToBytes(requireValue(proofs[0])))) {
      assert.throws(() => verifier.verifyAnswer(sdk.queryAccount(ids[0]), height, [forged]), sdk.InvalidProofError);
    }
  }
});

test("a genuine proof is rejected for another transaction, key or network", () => {
  const { id, receipt } = requireValue(vectors.transactions[0]);
  assert.throws(() => verifier.verifyReceipt("00".repeat(32), hexToBytes(receipt)), /the receipt is for transaction/);
  for (const { proofs, values } of vectors.reads.slice(0, 2)) {
    assert.throws(
      () => verifier.verifyAnswer(sdk.queryAccount(5), BigInt(values.findIndex(Boolean)), proofs.map(hexToBytes)),
      sdk.InvalidProofError,
    );
  }
  const other = new sdk.Verifier(sdk.parseGenesis(JSON.stringify({ ...vectors.genesis, name: "other" })));
  assert.throws(() => other.verifyReceipt(id, hexToBytes(receipt)), /is not signed by the seal_key/);
  assert.throws(() => other.verifySeal(hexToBytes(requireValue(vectors.seals[0]))), sdk.InvalidProofError);
  const infinity = requireValue(vectors.seals[1]).slice(0, -96) + "c0".padEnd(96, "0");
  assert.throws(() => verifier.verifySeal(hexToBytes(infinity)), sdk.InvalidProofError);
});

test("invalid arguments name the parameter", () => {
  const signOperation = (operation: object) => () =>
    sdk.signTransaction(genesis, new sdk.PrivateKey(), {
      account: 1,
      nonce: 1,
      expiryMs: 1,
      operation: operation as sdk.Operation,
    });
  for (const amount of [-1, 1.5, 2 ** 53, 2n ** 64n, "1", undefined])
    assert.throws(signOperation({ op: "transfer", to: 1, amount }), /amount=/);
  const drop = { op: "create_drop", drop: 1, supply: 1, price: 1 };
  assert.throws(signOperation({ ...drop, royalty_bps: 5 }), /no field royalty_bps/);
  assert.throws(signOperation({ ...drop, metadata: "é".repeat(257) }), /metadata has 514 bytes/);
  assert.throws(signOperation({ op: "mint" }), /op=mint/);
  assert.throws(() => sdk.parseGenesis('{"version":2}'), /version=2, expected 1/);
  assert.throws(() => sdk.deriveDevelopmentKey(genesis, 8), /account_count=8/);
});

test("a key survives export and is not revealed by logging", () => {
  const key = new sdk.PrivateKey();
  assert.equal(new sdk.PrivateKey(key.exportSeed()).publicKey, key.publicKey);
  assert.deepEqual(JSON.parse(JSON.stringify(key)), { publicKey: key.publicKey });
  assert.doesNotMatch(inspect(key, { showHidden: true }), /seed/i);
});

test("the nonces of several devices are distinct, also for accounts that share a counter", () => {
  const nonces = Array.from({ length: 10 }, () => new NonceAllocator()).flatMap((allocator) =>
    Array.from({ length: 5000 }, (_, index) => allocator.allocateNonce(BigInt((index % 2) * 4096))),
  );
  assert.equal(new Set(nonces).size, 50_000);
});

test("only a zero byte is the tombstone of an item", () => {
  const query = sdk.queryItem(0, 1);
  assert.equal(query.decodeValues(Uint8Array.of(0)), null);
  assert.throws(() => query.decodeValues(Uint8Array.of(1)), sdk.UnknownRecordError);
});

test("the error for a number in a string, such as a column of the index, names its type", () => {
  assert.throws(() => sdk.queryDrop("103" as never), /^RangeError: drop="103" is a string, expected a safe integer/);
});
