import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { makeDraft } from "../src/protocol/draft.js";
import { decodeEnvelope } from "../src/protocol/transaction.js";

const { swap } = JSON.parse(readFileSync(new URL("../testdata/atomic_vectors.json", import.meta.url), "utf8")) as {
  swap: Record<"bytes" | "draft" | "request" | "statement", string>;
};

test("a sponsored swap with a passkey has the bytes that Go gives it at each stage", async () => {
  const expected = sdk.parseTransaction(hexToBytes(swap.bytes));
  const { terms, signedBytes, signatures } = decodeEnvelope(expected.bytes);
  assert.ok(expected.operation.op === "atomic");
  const genesis = { chainId: expected.chainId } as sdk.Genesis;
  let draft = await makeDraft(genesis, { ...expected, ...expected.operation }, (request) => {
    assert.equal(bytesToHex(request.bytes), swap.request);
    return signedBytes.subarray(terms.length + 1);
  });
  assert.equal(bytesToHex(draft.bytes), swap.draft);
  for (const { publicKey, signature } of signatures.reverse()) {
    const signMessage = (message: Uint8Array) => {
      assert.equal(bytesToHex(message), swap.statement);
      return signature;
    };
    draft = await sdk.signDraft(draft, { publicKey, signMessage });
  }
  assert.deepEqual(sdk.completeDraft(draft), expected);
});
