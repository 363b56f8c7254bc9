import { createRouterTransport } from "@connectrpc/connect";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { LedgerService } from "../src/generated/remint/v1/ledger_pb.js";
import * as sdk from "../src/index.js";
import { hashInDomain } from "../src/protocol/hash.js";
import { signWithSealKey } from "./time-proofs.js";
import { genesis, genesisText, requireValue, vectors } from "./vectors.js";

const SIGNATURE_BYTES = 48;
const vector = requireValue(vectors.transactions[1]);
const receipt = hexToBytes(vector.receipt);
const seal = new sdk.Verifier(genesis).verifyReceipt(vector.id, receipt).seal;
/** The header of seal with another chunks root. */
const cloneHeader = hexToBytes(seal.encoding).subarray(0, -SIGNATURE_BYTES).fill(7, -32);
const cloneSeal = concatBytes(cloneHeader, signWithSealKey("seal", hashInDomain("resultHeader", cloneHeader)));

test("a verifier reports two seals of one height, and then verifies nothing", () => {
  const verifier = new sdk.Verifier(genesis);
  verifier.verifyReceipt(vector.id, receipt);
  assert.throws(
    () => verifier.verifySeal(cloneSeal),
    (error) => {
      assert.ok(error instanceof sdk.ForkError);
      assert.deepEqual(error.seals, [seal, new sdk.Verifier(genesis).verifySeal(cloneSeal)]);
      assert.deepEqual(hexToBytes(error.seals[1].encoding), cloneSeal);
      return true;
    },
  );
  assert.throws(() => verifier.verifyReceipt(vector.id, receipt), sdk.ForkError);
});

test("verifyReceipts has the results of verifyReceipt, and names a forged seal", () => {
  const saved = vectors.transactions.map(({ id, receipt }) => ({ transactionId: id, proof: hexToBytes(receipt) }));
  const expected = saved.map(({ transactionId, proof }) =>
    new sdk.Verifier(genesis).verifyReceipt(transactionId, proof),
  );
  assert.deepEqual(new sdk.Verifier(genesis).verifyReceipts(saved), expected);
  const otherSignature = requireValue(expected.find(({ height }) => height !== seal.height)).seal.signature;
  const forged = {
    transactionId: vector.id,
    proof: hexToBytes(vector.receipt.replace(seal.signature, otherSignature)),
  };
  const message = new RegExp(`seal at height ${seal.height} is not signed`);
  assert.throws(() => new sdk.Verifier(genesis).verifyReceipts([forged, ...saved]), message);
  assert.throws(() => new sdk.Verifier(genesis).verifyReceipts([...saved, forged]), message);
});

test("a forged seal of a verified height is no fork", () => {
  const verifier = new sdk.Verifier(genesis);
  verifier.verifyReceipt(vector.id, receipt);
  assert.throws(() => verifier.verifySeal(concatBytes(cloneHeader, hexToBytes(seal.signature))), sdk.InvalidProofError);
  assert.equal(verifier.verifyReceipt(vector.id, receipt).height, seal.height);
});

test("a fork ends the call that meets it, pending calls and later calls", async () => {
  const createTransport = () =>
    createRouterTransport((router) => {
      router.rpc(LedgerService.method.getReceipt, () => ({ outcome: { receipt } }));
    });
  const client = new sdk.Client({ genesis: genesisText, gateways: ["http://127.0.0.1/0"], createTransport });
  client.verifier.verifySeal(cloneSeal);
  const pending = assert.rejects(
    client.submitTransaction(sdk.parseTransaction(hexToBytes(vector.bytes))),
    sdk.ForkError,
  );
  await assert.rejects(client.getReceipt(vector.id), sdk.ForkError);
  await pending;
  await assert.rejects(client.getAccount(1), sdk.ForkError);
  await assert.rejects(client.storefront.streamEvents({ cursor: "1" })[Symbol.asyncIterator]().next(), sdk.ForkError);
});
