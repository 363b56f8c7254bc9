// No operation has options yet, so this test defines one. TestOptionsHaveOneEncoding in Go has the same bytes.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Field } from "../src/protocol/definition.js";
import { DEFINITIONS, FIELDS, type Operation } from "../src/protocol/definitions.generated.js";

const members: Field["members"] = [
  ["account", { type: "account" }],
  ["bps", { type: "integer" }],
];
const options: Record<string, Field> = {
  testAuthority: { type: "account", hasFlag: true },
  testMinimum: { type: "integer" },
  testFlag: { type: "boolean" },
  testPayees: { type: "list", maxLength: 2, members },
};
Object.assign(FIELDS, options);
DEFINITIONS.pause_drop.layouts.push({ prefix: [200], fields: ["drop"], options: Object.keys(options), rules: 7 });
const { decodeOperation, encodeOperation } = await import("../src/protocol/operation.js");
const makeOperation = (values: object) => ({ op: "pause_drop", drop: 7n, ...values }) as Operation;

test("options survive a round trip in each combination", () => {
  const values = { testAuthority: 0n, testMinimum: 2n, testFlag: true, testPayees: [{ account: 0n, bps: 9n }] };
  for (let mask = 0; mask < 16; mask++) {
    const operation = makeOperation(Object.fromEntries(Object.entries(values).filter((_, bit) => (mask >> bit) & 1)));
    assert.deepEqual([...encodeOperation(operation).subarray(0, 3)], mask === 0 ? [42, 7] : [200, 7, mask]);
    assert.deepEqual(decodeOperation(encodeOperation(operation)), operation);
  }
  assert.deepEqual([...encodeOperation(makeOperation({ testMinimum: 0, testFlag: false, testPayees: [] }))], [42, 7]);
  assert.throws(() => encodeOperation(makeOperation({ testPayees: [{ account: 1, share: 1 }] })), /account, bps/);
});

test("options have one encoding", () => {
  for (const bytes of [[0], [17, 0], [2, 0], [4, 0], [8, 0], [8, 3, 1, 1, 1, 1, 1, 1], [8, 2, 1, 1, 1]])
    assert.equal(decodeOperation(Uint8Array.of(200, 7, ...bytes)).op, "unknown", bytes.join());
});
