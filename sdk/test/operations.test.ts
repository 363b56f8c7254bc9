// Decodes payloads of every layout with boundary values, and compares the results with those of the ledger.
import { hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { DEFINITIONS, type Operation } from "../src/protocol/definitions.generated.js";
import { readPermissions } from "../src/protocol/field.js";
import { ANY_PRICE, decodeOperation, isEqualOperation } from "../src/protocol/operation.js";
import { encodeVarint, Reader } from "../src/protocol/wire.js";

interface Case {
  payload: string;
  operation: { op: string } & Record<string, unknown>;
}

/** Parses a line of the Go command, with the SDK's names and types. */
function parseCase(line: string): Case {
  const text = line
    .replace(/"\w+":/g, (name) => name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()))
    .replace(/":(\d+)/g, '":"$1n"');
  return JSON.parse(text, (name, value: unknown) => {
    if (typeof value !== "string" || !/^\d+n$/.test(value)) return value;
    const integer = BigInt(value.slice(0, -1));
    return name === "permissions" ? Reader.decodeAll(name, encodeVarint(integer), readPermissions) : integer;
  }) as Case;
}

const command = ["run", "./internal/testing/operationcases", "-seed", process.env["SEED"] ?? "0"];
const output = execFileSync("go", command, { cwd: new URL("../..", import.meta.url), maxBuffer: 2 ** 28 });
const cases = output.toString().trimEnd().split("\n").map(parseCase);
const knownCases = cases.filter(({ operation }) => operation.op !== "unknown");

/** Removes the values that the JSON of Go may omit. */
const omitDefaults = (operation: object) =>
  Object.entries(operation)
    .filter(([name, value]) => !(name === "maxPrice" && value === ANY_PRICE) && !(name === "metadata" && value === ""))
    .sort();

test("the cases cover every layout", () => {
  for (const [op, { layouts }] of Object.entries(DEFINITIONS))
    for (const { prefix } of layouts) {
      const hasPrefix = ({ payload }: Case) => payload.startsWith(Buffer.from(prefix).toString("hex"));
      assert.ok(knownCases.some(hasPrefix), `${op} has no case with prefix=${prefix.join()}`);
    }
});

test("every payload decodes to the fields that the ledger executes", () => {
  for (const { payload, operation } of cases)
    assert.deepEqual(omitDefaults(decodeOperation(hexToBytes(payload))), omitDefaults(operation), payload);
});

test("a retry with the fields of an executed operation matches it in every encoding", () => {
  // No caller can express invalid UTF-8, or a set of permissions that is empty or has an unknown one.
  const isExpressible = ({ operation: { metadata = "", permissions = ["sponsor"] } }: Case) =>
    !String(metadata).startsWith("\ufffd") && /^[a-z_,]+$/.test(String(permissions));
  for (const { payload, operation } of knownCases.filter(isExpressible)) {
    const retry = {
      ...operation,
      ...(operation.op === "buy_drop" && { maxPrice: operation["maxPrice"] ?? ANY_PRICE }),
    };
    assert.ok(isEqualOperation(decodeOperation(hexToBytes(payload)), retry as Operation), payload);
  }
});

test("a retry differs from an operation with another value, also one that no caller can express", () => {
  const retry = { op: "add_limited_key", key: "07".repeat(32), permissions: ["sponsor"], dailyLimit: 1 } as const;
  for (const { payload } of cases) assert.ok(!isEqualOperation(decodeOperation(hexToBytes(payload)), retry), payload);
});
