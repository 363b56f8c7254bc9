import { p256 } from "@noble/curves/nist.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { convertSignature } from "../src/protocol/assertion.js";
import { decodeEnvelope } from "../src/protocol/transaction.js";
import { genesis, requireValue } from "./vectors.js";

/** The Go package internal/testing/vectors generates this file. */
const vectors = JSON.parse(readFileSync(new URL("../testdata/account_vectors.json", import.meta.url), "utf8")) as {
  transactions: {
    operation: { delay_ms?: number };
    publicKey: string;
    linkKey: string;
    request?: string;
    bytes: string;
  }[];
  keys: [string, string];
  account: string;
  keyring: string;
};

const [senderKey, sponsorKey] = [sdk.deriveDevelopmentKey(genesis, 1), sdk.deriveDevelopmentKey(genesis, 2)];
const unsigned: sdk.UnsignedTransaction = { account: 1, nonce: 1, expiryMs: 1, operation: { op: "cancel_recovery" } };
const approveRequest: sdk.Sponsor = (request) => sdk.approveSponsorship(request, 2, sponsorKey);
const sponsoredPasskeyBytes = hexToBytes(requireValue(vectors.transactions[3]).bytes);

test("operations on keys, sponsorships and assertions have the bytes that Go gives them", async () => {
  for (const vector of vectors.transactions) {
    const expected = sdk.parseTransaction(hexToBytes(vector.bytes));
    const { operation } = expected;
    assert.ok(operation.op !== "atomic");
    const { delay_ms: delayMs, ...fields } = vector.operation;
    assert.deepEqual(expected.operation, { ...fields, ...(delayMs && { delayMs: BigInt(delayMs) }) });
    const assertion = expected.bytes.subarray(decodeEnvelope(expected.bytes).signedBytes.length);
    const signer = vector.publicKey === senderKey.publicKey ? senderKey : { ...vector, signMessage: () => assertion };
    const sponsor: sdk.Sponsor = (request) => {
      assert.equal(bytesToHex(request.bytes), vector.request);
      return approveRequest(sdk.parseSponsorshipRequest(genesis, request.bytes));
    };
    assert.deepEqual(
      await sdk.signTransactionAsync(genesis, signer, { ...expected, operation }, vector.request ? sponsor : undefined),
      expected,
    );
    assert.equal(expected.sponsor?.account, vector.request ? 2n : undefined);
    assert.deepEqual(sdk.queryKeyLink(vector.publicKey).keys.map(bytesToHex), [vector.linkKey]);
  }
});

test("a keyring decodes to the keys that Go encoded", () => {
  assert.deepEqual(sdk.queryKeys(1).decodeValues(hexToBytes(vectors.account), hexToBytes(vectors.keyring)), {
    keys: [vectors.keys[0]],
    recovery: { key: vectors.keys[1], delayMs: 1000n, dueTimeMs: 1005n },
  });
});

test("no byte of a sponsored passkey transaction can change", () => {
  for (const index of sponsoredPasskeyBytes.keys()) {
    const altered = sponsoredPasskeyBytes.map((byte, offset) => (offset === index ? byte ^ (1 << (index % 8)) : byte));
    assert.throws(() => sdk.parseTransaction(altered), sdk.InvalidProofError);
  }
});

test("the higher s of a passkey's signature is rejected, and is converted to the lower", () => {
  const signature = sponsoredPasskeyBytes.subarray(-64);
  const { r, s } = p256.Signature.fromBytes(signature, "compact");
  const higher = new p256.Signature(r, p256.Point.Fn.neg(s));
  const altered = concatBytes(sponsoredPasskeyBytes.subarray(0, -64), higher.toBytes("compact"));
  assert.throws(() => sdk.parseTransaction(altered), /invalid signature/);
  assert.deepEqual(convertSignature(higher.toBytes("der")), signature);
});

test("a key that cannot be extracted signs", async () => {
  const signer = await sdk.createWebCryptoSigner(await crypto.subtle.generateKey("Ed25519", false, ["sign"]));
  const { bytes } = await sdk.signTransactionAsync(genesis, signer, unsigned, approveRequest);
  assert.equal(sdk.parseTransaction(bytes).publicKey, signer.publicKey);
});

test("wrong answers of a signer or a sponsor are rejected before anything is sent", async () => {
  const misnamed = {
    publicKey: senderKey.publicKey,
    signMessage: (message: Uint8Array) => sponsorKey.signMessage(message),
  };
  await assert.rejects(sdk.signTransactionAsync(genesis, misnamed, unsigned), /invalid signature/);
  const otherRequest = sdk.parseSponsorshipRequest(genesis, sponsoredPasskeyBytes);
  await assert.rejects(
    sdk.signTransactionAsync(genesis, senderKey, unsigned, () => approveRequest(otherRequest)),
    /not for this transaction/,
  );
  await assert.rejects(
    sdk.signTransactionAsync(genesis, senderKey, unsigned, () => Uint8Array.of(1)),
    /malformed sponsorship/,
  );
});

test("a sponsor rejects a request for another chain or without a sponsor", () => {
  assert.throws(() => sdk.parseSponsorshipRequest({ ...genesis, chainId: "00" }, sponsoredPasskeyBytes), /chainId/);
  assert.throws(
    () => sdk.parseSponsorshipRequest(genesis, sdk.signTransaction(genesis, senderKey, unsigned).bytes),
    /no field for a sponsor/,
  );
});

test("a passkey outside a browser names the cause", async () => {
  await assert.rejects(sdk.Passkey.create({ rpName: "store", userName: "player" }), /need a browser/);
});
