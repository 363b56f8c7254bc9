import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { hashInDomain } from "../src/protocol/hash.js";
import { computeSeed } from "../src/protocol/raffle.js";
import { signWithSealKey } from "./time-proofs.js";
import { genesis, requireValue, vectors } from "./vectors.js";

/** The Go package internal/testing/vectors generates this file. Its chain is a clone of that of vectors.json. */
const vector = JSON.parse(readFileSync(new URL("../testdata/ancestry_vector.json", import.meta.url), "utf8")) as {
  anchor: string;
  seals: Record<number, string>;
};
const anchor = hexToBytes(vector.anchor);
const getSeal = (height: number) => hexToBytes(requireValue(vector.seals[height]));

test("an anchor costs one signature, and yields the seals of the Go client", () => {
  let signatureCount = 0;
  const chain = new sdk.Verifier(genesis, () => signatureCount++).verifyAnchor(anchor);
  const otherVerifier = new sdk.Verifier(genesis);
  for (const [height, encoding] of Object.entries(vector.seals)) {
    assert.equal(bytesToHex(chain.extractSeal(BigInt(height))), encoding);
    assert.equal(otherVerifier.verifySeal(hexToBytes(encoding)).height, BigInt(height));
  }
  assert.equal(signatureCount, 1);
  assert.throws(() => chain.extractSeal(42n), /lacks height 42/);
});

test("every byte of an anchor and of an anchored seal is verified", () => {
  const verifier = new sdk.Verifier(genesis);
  const cases: [Uint8Array, (data: Uint8Array) => unknown][] = [
    [anchor, (data) => verifier.verifyAnchor(data)],
    [getSeal(20), (data) => verifier.verifySeal(data)],
    [getSeal(44), (data) => verifier.verifySeal(data)],
  ];
  for (const [valid, verify] of cases) {
    verify(valid);
    assert.throws(() => verify(concatBytes(valid, Uint8Array.of(0))), sdk.InvalidProofError);
    for (const [offset, byte] of valid.entries()) {
      const altered = valid.slice().fill(byte ^ 1, offset, offset + 1);
      assert.throws(() => verify(altered), sdk.InvalidProofError, `offset=${offset}`);
    }
  }
});

test("an anchored seal gives no seed", () => {
  assert.throws(() => computeSeed(1n, new sdk.Verifier(genesis).verifySeal(getSeal(30))), /no signature/);
});

test("a result of an anchor that differs from a verified seal is a fork", () => {
  const signed = hexToBytes(requireValue(vectors.seals[1]));
  // A header has its version, and then its height.
  const header = signed.slice(0, -48).fill(30, 1, 2);
  const verifier = new sdk.Verifier(genesis);
  verifier.verifySeal(concatBytes(header, signWithSealKey("seal", hashInDomain("resultHeader", header))));
  assert.throws(
    () => verifier.verifyAnchor(anchor).extractSeal(30n),
    (error) => error instanceof sdk.ForkError && error.seals[1].encoding === vector.seals[30],
  );
});
