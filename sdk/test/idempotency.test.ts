import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { FORGING_GATEWAY, startDevnet } from "./devnet.js";

const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([FORGING_GATEWAY, 1]);
const getKey = (account: number) => sdk.deriveDevelopmentKey(client.genesis, account);
const getBalance = async (account: number) => (await client.getAccount(account)).value?.balance;
const makeTransfer = (to: number, amount = 5) => ({ op: "transfer", to, amount }) as const;

test("idempotency keys have the nonces that Go derives", () => {
  const path = new URL("../testdata/idempotency_vectors.json", import.meta.url);
  const vectors = Object.entries(JSON.parse(readFileSync(path, "utf8")) as Record<string, string>);
  assert.ok(vectors.length > 0);
  for (const [key, nonce] of vectors) assert.equal(sdk.deriveNonce(key), BigInt(nonce), key);
});

test("an invalid idempotency key sends nothing", async () => {
  const submit = (options: sdk.SignOptions) => client.submitOperation(10, getKey(10), makeTransfer(11), options);
  for (const idempotencyKey of ["", "\ud800", "é".repeat(128)])
    await assert.rejects(submit({ idempotencyKey }), RangeError);
  await assert.rejects(submit({ idempotencyKey: 7 as unknown as string }), TypeError);
  await assert.rejects(submit({ idempotencyKey: "a", nonce: 7 }), /both nonce and idempotencyKey/);
  assert.equal(await getBalance(11), 1_000_000n);
});

test("concurrent and later calls with one idempotency key get the first receipt", async () => {
  const options = { idempotencyKey: "order-1" };
  const receipts = await Promise.all(
    [0, 1, 2, 3].map((index) =>
      devnet
        .createClient([FORGING_GATEWAY, 1])
        .submitOperation(20, getKey(20), makeTransfer(21), { ...options, expiryMs: Date.now() + 600_000 + index }),
    ),
  );
  await client.submitOperation(20, getKey(20), makeTransfer(22));
  const signer = { publicKey: getKey(20).publicKey, signMessage: () => assert.fail("a retry needs no signature") };
  const retried = await client.submitOperation(20, signer, makeTransfer(21), options);
  assert.equal(retried.status, "ok");
  for (const { transactionId } of receipts) assert.equal(transactionId, retried.transactionId);
  await assert.rejects(client.submitOperation(20, signer, makeTransfer(21, 6), options), sdk.IdempotencyConflictError);
  assert.equal(await getBalance(21), 1_000_005n);
});

test("an idempotency key keeps a failure", async () => {
  const submit = () => client.submitOperation(30, getKey(30), makeTransfer(31, 1_500_000), { idempotencyKey: "a" });
  const first = await submit();
  await client.submitOperation(32, getKey(32), makeTransfer(30, 900_000));
  const retried = await submit();
  assert.deepEqual([retried.code, retried.transactionId], ["insufficient_funds", first.transactionId]);
});

test("findTransaction finds and compares an atomic transaction", async () => {
  const operations = [makeTransfer(41), makeTransfer(42)];
  assert.equal(await client.findTransaction(40, "cart", { operations }), null);
  const cart = await client.signAtomic(40, getKey(40), operations, { idempotencyKey: "cart" });
  assert.equal(cart.hasExpiringNonce, false);
  await client.submitTransaction(cart);
  assert.equal((await client.findTransaction(40, "cart", { operations }))?.transaction.id, cart.id);
  await assert.rejects(
    client.findTransaction(40, "cart", { operations: operations.slice(1) }),
    sdk.IdempotencyConflictError,
  );
});

test("getters, inherited values and methods count as options and fields", async () => {
  class Order {
    readonly #signedIds: string[];
    constructor(signedIds: string[]) {
      this.#signedIds = signedIds;
    }
    get idempotencyKey(): string {
      return "order-2";
    }
    onSigned({ id }: sdk.Transaction): void {
      this.#signedIds.push(id);
    }
  }
  const signedIds: string[] = [];
  const inherit = <T extends object>(values: T) => Object.create(values) as T;
  for (const options of [new Order(signedIds), new Order(signedIds), inherit({ idempotencyKey: "order-2" })])
    assert.equal((await client.submitOperation(50, getKey(50), makeTransfer(51), options)).transactionId, signedIds[0]);
  assert.equal(await getBalance(51), 1_000_005n);

  const atomic = await client.signAtomic(50, getKey(50), [makeTransfer(51)], inherit({ expiryMs: 4_000_000_000_000 }));
  assert.equal(atomic.expiryMs, 4_000_000_000_000n);
  const purchase = Object.assign(inherit({ creator: 9 }), { op: "buy_drop", drop: 7, maxPrice: 1 } as const);
  const expected = { op: "buy_drop", drop: 7n, maxPrice: 1n, creator: 9n };
  assert.deepEqual(client.signOperation(50, getKey(50), purchase).operation, expected);
  assert.deepEqual(sdk.listSteps(await client.signAtomic(50, getKey(50), [purchase]))[0]?.operation, expected);
  await assert.rejects(client.storefront.listTransactions(50, inherit({ limit: 0 })), RangeError);
  for (const invalid of [{ idempotencykey: "a" }, { idempotencyKey: null }])
    await assert.rejects(client.submitOperation(50, getKey(50), makeTransfer(51), inherit<object>(invalid)), TypeError);
});

test("an unrelated getter of an operation or of options is neither called nor rejected", async () => {
  class Payment {
    readonly op = "transfer";
    readonly to = 53;
    get amount(): number {
      return this.to - 46;
    }
    get price(): never {
      throw new Error("price is a field of other operations");
    }
  }
  class Options {
    timeoutMs = 60_000;
    get isLong(): boolean {
      return this.timeoutMs > 1000;
    }
  }
  const expected = { op: "transfer", to: 53n, amount: 7n };
  assert.deepEqual(client.signOperation(52, getKey(52), new Payment()).operation, expected);
  assert.deepEqual(sdk.listSteps(await client.signAtomic(52, getKey(52), [new Payment()]))[0]?.operation, expected);
  assert.equal((await client.submitOperation(52, getKey(52), new Payment(), new Options())).status, "ok");
});
