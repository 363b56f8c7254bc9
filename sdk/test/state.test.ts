// verifyStateProof reuses the path of the previous proof, which must never change its result.
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { InvalidProofError } from "../src/errors.js";
import { makeKey } from "../src/protocol/query.js";
import { ABSENT_LEAF, KEY_BYTES, verifyStateProof } from "../src/protocol/state.js";
import { encodeBigEndian, encodeVarint, Reader } from "../src/protocol/wire.js";
import { requireValue } from "./vectors.js";

const getBit = (key: Uint8Array, bit: number) => ((key[bit >> 3] ?? 0) >> (7 - (bit & 7))) & 1;
const makeLeaf = (key: Uint8Array, height: bigint) => ({ value: sha256(key).slice(0, 3), height });

interface Trie {
  hash: Uint8Array;
  /** Returns the encoding of the path to key, and the key of the leaf at its end. */
  proveKey(key: Uint8Array): [Uint8Array, Uint8Array];
}

/** ancestorBits has the bit of each branch above keys. */
function buildTrie(keys: Uint8Array[], height: bigint, ancestorBits: number[] = []): Trie {
  const [first, firstBit] = [requireValue(keys[0]), (ancestorBits.at(-1) ?? -1) + 1];
  if (keys.length === 1) {
    const [{ value }, residual] = [makeLeaf(first, height), first.slice()];
    for (const bit of ancestorBits) residual[bit >> 3] = (residual[bit >> 3] ?? 0) & ~(0x80 >> (bit & 7));
    const mask = residual.reduce((sum, byte, index) => sum + (byte === 0 ? 0 : 2 ** index), 0);
    const parts = [encodeVarint(4 * value.length), encodeVarint(mask), residual.filter(Boolean), encodeVarint(height)];
    return {
      hash: sha256(concatBytes(Uint8Array.of(0x10), first, encodeBigEndian(height), value)),
      proveKey: () => [concatBytes(...parts, value), first],
    };
  }
  let bit = firstBit;
  while (keys.every((key) => getBit(key, bit) === getBit(first, bit))) bit++;
  const buildChild = (side: number) =>
    buildTrie(
      keys.filter((key) => getBit(key, bit) === side),
      height,
      [...ancestorBits, bit],
    );
  const [left, right] = [buildChild(0), buildChild(1)];
  return {
    hash: sha256(concatBytes(Uint8Array.of(0x11, bit), left.hash, right.hash)),
    proveKey(key) {
      const isRight = getBit(key, bit) === 1;
      const [child, leafKey] = (isRight ? right : left).proveKey(key);
      const header = encodeVarint(4 * (bit - firstBit) + (isRight ? 2 : 1));
      return [isRight ? concatBytes(header, left.hash, child) : concatBytes(header, child, right.hash), leafKey];
    },
  };
}

const KEYS = [1n, 2n, 300n].flatMap((id) =>
  [0n, 1n, 2n, 3n, 6n, 7n, 40n, 41n].map((serial) => makeKey(2, id, 2, serial)),
);
const STORED_KEYS = KEYS.filter((_, index) => index % 5 !== 3);
const [trie, laterTrie] = [buildTrie(STORED_KEYS, 1n), buildTrie(STORED_KEYS, 2n)];
const makeProof = (key: Uint8Array, source = trie) => concatBytes(Uint8Array.of(1), source.proveKey(key)[0]);

test("a state proof covers the same keys after any other proof", () => {
  for (const previous of KEYS)
    for (const proven of KEYS)
      for (const key of KEYS) {
        verifyStateProof(trie.hash, makeProof(previous), previous);
        const [verify, [, leafKey]] = [() => verifyStateProof(trie.hash, makeProof(proven), key), trie.proveKey(key)];
        if (leafKey !== trie.proveKey(proven)[1]) assert.throws(verify, InvalidProofError);
        else assert.deepEqual(verify(), leafKey === key ? makeLeaf(key, 1n) : ABSENT_LEAF);
      }
});

test("a state proof with a changed byte, length or root is rejected after the proof of a neighbour", () => {
  for (const [keyIndex, key] of KEYS.entries())
    for (const previous of [key, KEYS[keyIndex - 1] ?? key]) {
      const proof = makeProof(key);
      const forgeries = Array.from(proof, (byte, index) => [
        concatBytes(proof.subarray(0, index), Uint8Array.of(byte ^ (1 << (index % 8))), proof.subarray(index + 1)),
        concatBytes(proof.subarray(0, index), proof.subarray(index + 1)),
        concatBytes(proof.subarray(0, index + 1), proof.subarray(index)),
      ]).flat();
      verifyStateProof(trie.hash, makeProof(previous), previous);
      for (const forged of [...forgeries, makeProof(key, laterTrie)])
        assert.throws(() => verifyStateProof(trie.hash, forged, key), InvalidProofError);
      assert.throws(() => verifyStateProof(laterTrie.hash, proof, key), InvalidProofError);
    }
});

test("the caller may reuse the buffers of a state proof", () => {
  const key = requireValue(KEYS[0]);
  const [root, proof] = [trie.hash.slice(), makeProof(key)];
  verifyStateProof(root, proof, key);
  proof[proof.length - 1] = (proof.at(-1) ?? 0) ^ 1;
  assert.throws(() => verifyStateProof(root, proof, key), InvalidProofError);
  assert.throws(() => verifyStateProof(root.fill(7), makeProof(key), key), InvalidProofError);
  assert.deepEqual(
    verifyStateProof(trie.hash, makeProof(key), concatBytes(key, new Uint8Array(KEY_BYTES))),
    ABSENT_LEAF,
  );
});

test("a varint of each length has one encoding", () => {
  const decode = (bytes: Uint8Array) => Reader.decodeAll("varint", bytes, (reader) => reader.readVarint());
  for (let bitCount = 0n; bitCount <= 64n; bitCount++) {
    const value = 2n ** bitCount - 1n;
    assert.equal(decode(encodeVarint(value)), value);
    if (bitCount < 64n) assert.equal(decode(encodeVarint(value + 1n)), value + 1n);
    const padded = concatBytes(
      encodeVarint(value).map((byte) => byte | 0x80),
      Uint8Array.of(0),
    );
    assert.throws(() => decode(padded), InvalidProofError);
  }
  for (const value of [2n ** 64n, 2n ** 70n]) assert.throws(() => decode(encodeVarint(value)), InvalidProofError);
});
