// Histories and inventories of a ledger before rules version 6, whose completeness is a claim.
import { hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { ListTransactionsResponseSchema, type Event } from "../src/generated/remint/v1/storefront_pb.js";
import { readSeal } from "../src/protocol/seal.js";
import { Reader } from "../src/protocol/wire.js";
import { createAlteredClient } from "./altered-client.js";
import { startDevnet, submitOperation } from "./devnet.js";
import { requireValue, vectors } from "./vectors.js";

const SENDER = 1;
const devnet = await startDevnet("--rules-version", "5");
after(() => devnet.stopNetwork());
const client = devnet.createClient([1]);
/** The heights of the transfers, newest first. */
const heights: bigint[] = [];
for (const to of [2, 3, 4])
  heights.unshift((await submitOperation(client, SENDER, { op: "transfer", to, amount: 1 })).height);

test("honest older lists have every row, and none is complete", async () => {
  let cursor: string | undefined;
  for (const height of heights) {
    const page = await client.storefront.listTransactions(SENDER, { cursor, limit: 1 });
    assert.deepEqual([page.rows.map(({ receipt }) => receipt.height), page.isComplete], [[height], false]);
    cursor = page.nextCursor;
  }
  const { rows, isComplete, totalCount } = await client.storefront.listItems(SENDER);
  assert.deepEqual([rows.length, isComplete, totalCount], [1, false, undefined]);
});

test("a page of an older history follows its cursor, and passes a row or a write", async (context) => {
  let allEvents: Event[] = [];
  const listPage = (cursor: string, indexes?: number[], nextCursor = "") =>
    createAlteredClient(context, devnet, "ListTransactions", ListTransactionsResponseSchema, (response) => {
      if (indexes) Object.assign(response, { events: indexes.map((index) => allEvents[index]), nextCursor });
      else allEvents = response.events;
    }).storefront.listTransactions(SENDER, { cursor });
  await listPage("");
  await assert.rejects(listPage("", [0, 0]), /out of order/);
  await assert.rejects(listPage("", [2, 0]), /out of order/);
  await assert.rejects(listPage(String(heights[2]), [0, 2]), /out of order/);
  await assert.rejects(listPage("", [], "1"), /malformed value proof/);
  // The client derives the next cursor, so the gateway cannot repeat a page.
  const { nextCursor } = await listPage("", [0], String(heights[0]));
  assert.equal((await listPage(nextCursor ?? "")).rows.length, 2);
});

// Only a clone that has activated rules version 6 earlier can prove such a write.
test("a write of counters before the activation is rejected", async (context) => {
  const writeProof = vectors.reads.flatMap(({ proofs }) => proofs.map(hexToBytes)).find(isWriteProof);
  for (const name of ["lower", "status"]) {
    const altered = createAlteredClient(context, devnet, "ListTransactions", ListTransactionsResponseSchema, (page) =>
      Object.assign(requireValue(page.completeness), { [name]: requireValue(writeProof) }),
    );
    await assert.rejects(altered.storefront.listTransactions(SENDER), /has its own seal and counters/);
  }
});

function isWriteProof(proof: Uint8Array): boolean {
  return Reader.decodeAll("value proof", proof, (reader) => {
    reader.readVersion();
    readSeal(reader);
    return reader.readRemainder()[0] === 1;
  });
}
