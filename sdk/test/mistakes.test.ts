import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { genesis, genesisText } from "./vectors.js";

const SECONDS = 1_893_456_000;
const client = new sdk.Client({ genesis: genesisText, gateways: ["http://127.0.0.1:1"] });
const key = sdk.deriveDevelopmentKey(genesis, 1);
const terms = { drop: 1, supply: 1, price: 1 };
const payment = { op: "issue", to: 1, amount: 1 } as const;

test("a value that is almost certainly a mistake is not signed", async () => {
  const cases: [sdk.Operation, RegExp][] = [
    [{ op: "create_drop", ...terms, startTimeMs: SECONDS }, /startTimeMs=1893456000 is in 1970/],
    [{ op: "create_drop", ...terms, startTimeMs: SECONDS * 1e6 }, /after the year 5000/],
    [{ op: "create_raffle", ...terms, endTimeMs: SECONDS }, /endTimeMs=1893456000 is in 1970/],
    [{ op: "create_drop", ...terms, metadata: "😀".slice(0, 1) }, /unpaired surrogate/],
    [{ op: "set_recovery", key: key.publicKey, delayMs: 3 * 86_400 }, /72 hours are 259200000/],
    [{ ...payment, reference: "card-1\r" }, /surrounding space/],
    [{ ...payment, reference: "card\u200b-1" }, /invisible character/],
    [{ ...payment, reference: String(undefined) }, /missing value/],
  ];
  for (const [operation, message] of cases) {
    assert.throws(() => client.signOperation(1, key, operation), { name: "RangeError", message });
    await assert.rejects(client.submitOperation(1, key, operation), { name: "RangeError", message });
  }
  assert.throws(() => client.signOperation(1, key, { op: "cancel_recovery" }, { expiryMs: SECONDS }), /expiryMs=/);
});

test("a reference that looks like another is not signed", () => {
  const signPayment = (reference: string) => client.signOperation(1, key, { ...payment, reference });
  for (const codePoint of [0xa0, 0x34f, 0x115f, 0x17b4, 0x180b, 0x2028, 0x2800, 0x3000, 0x3164, 0xfe0f, 0xe0100])
    assert.throws(() => signPayment(`card${String.fromCodePoint(codePoint)}1`), /invisible character/);
  assert.throws(() => signPayment("cafe\u0301"), /form C/);
  assert.equal(signPayment("caf\u00e9 決済 1").operation.op, "issue");
});

test("null selects no default", async () => {
  const [missing, transfer] = [JSON.parse("null") as number, { op: "transfer", to: 2, amount: 1 } as const];
  const party = { account: 1, publicKeys: [key.publicKey] };
  const step = { account: 1, operation: transfer };
  assert.throws(() => client.signOperation(1, key, transfer, { nonce: missing }), /nonce is null/);
  assert.throws(() => client.signOperation(1, key, transfer, 1001 as never), /expected an object/);
  assert.throws(() => client.signOperation(1, key, { op: "create_drop", ...terms, limit: missing }), /limit=null/);
  await assert.rejects(client.submitOperation(1, key, transfer, { nonce: missing }), /nonce is null/);
  await assert.rejects(client.signAtomic(1, key, [transfer], { nonce: missing }), /nonce is null/);
  await assert.rejects(client.createDraft([{ ...party, nonce: missing }], [step]), /nonce is null/);
  await assert.rejects(client.createDraft([party], [{ ...step, nonce: 7 } as never]), /no option nonce/);
  await assert.rejects(client.storefront.streamEvents({ cursor: null as unknown as string }).next(), /cursor is null/);
});

test("a chain of dependent operations that the ledger rejects is not signed", async () => {
  const limit = genesis.congestionLimit;
  const signSteps = (length: number, makeStep: (index: number) => sdk.Operation, ...last: sdk.Operation[]) =>
    client.signAtomic(1, key, [...Array.from({ length }, (_, index) => makeStep(index)), ...last]);
  const reprice = (price: number) => ({ op: "list_item", drop: 1, serial: 2, price }) as const;
  const purchase = { op: "buy_drop", drop: 1n, maxPrice: 1 } as const;
  await signSteps(limit, reprice);
  await signSteps(16, (serial) => ({ ...reprice(1), serial }));
  await signSteps(16, () => purchase);
  await assert.rejects(signSteps(limit + 1, reprice), /depend on each other/);
  await assert.rejects(
    signSteps(limit, () => ({ op: "pause_drop", drop: 1 }), purchase),
    /depend on each other/,
  );
});

test("plausible values are signed", () => {
  const operations: sdk.Operation[] = [
    { op: "create_drop", ...terms, startTimeMs: 2n ** 64n - 1n, metadata: "😀" },
    { op: "create_raffle", ...terms, startTimeMs: 0, endTimeMs: SECONDS * 1000 },
    { op: "set_recovery", key: key.publicKey, delayMs: 15 * 60_000 },
    { op: "remove_key", key: "02".padEnd(64, "0") },
    { ...payment, reference: "virement nº 17" },
  ];
  for (const operation of operations) assert.equal(client.signOperation(1, key, operation).operation.op, operation.op);
});

test("most mistyped keys are not signed", () => {
  let acceptedCount = 0;
  for (let bit = 0n; bit < 256n; bit++) {
    const publicKey = (BigInt(`0x${key.publicKey}`) ^ (1n << bit)).toString(16).padStart(64, "0");
    try {
      client.signOperation(1, key, { op: "rotate_key", publicKey });
      acceptedCount++;
    } catch (error) {
      assert.match(String(error), /publicKey belongs to no private key/);
    }
  }
  assert.ok(acceptedCount < 32, `acceptedCount=${acceptedCount}`);
});
