import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { FORGING_GATEWAY, startDevnet, submitOperation, TIMEOUT_MS } from "./devnet.js";
import { requireValue } from "./vectors.js";

const BALANCE = 1_000_000n;
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([1]);
const deriveKey = (account: number) => sdk.deriveDevelopmentKey(client.genesis, account);
const getBalance = async (account: number, reader = client) => (await reader.getAccount(account)).value?.balance;

/** Submits count transfers of 1 at once, each from sender to the next account, and checks that all are ok. */
async function submitTransfers(submitter: sdk.Client, sender: number, count: number): Promise<sdk.Receipt[]> {
  const key = deriveKey(sender);
  const transactions = Array.from({ length: count }, () =>
    submitter.signOperation(sender, key, { op: "transfer", to: sender + 1, amount: 1 }),
  );
  const receipts = await Promise.all(transactions.map((transaction) => submitter.submitTransaction(transaction)));
  assert.deepEqual(new Set(receipts.map(({ status }) => status)), new Set(["ok"]));
  return receipts;
}

/** Checks that exactly count transfers of submitTransfers have executed. */
async function checkTransferCount(reader: sdk.Client, sender: number, count: bigint): Promise<void> {
  assert.deepEqual(
    [await getBalance(sender, reader), await getBalance(sender + 1, reader)],
    [BALANCE - 2n * count, BALANCE + count],
  );
}

test("a drop runs through every item operation, and past values and absences are proven", async () => {
  const created = await submitOperation(client, 1, {
    op: "create_drop",
    drop: 1,
    supply: 1,
    price: 10,
    royaltyBps: 1000,
    metadata: "one",
  });
  const bought = await submitOperation(client, 2, { op: "buy_drop", drop: 1, maxPrice: 1000 });
  const soldOut = await submitOperation(client, 3, { op: "buy_drop", drop: 1, maxPrice: 1000 });
  assert.deepEqual([bought.status, bought.allocated, soldOut.status, soldOut.code], ["ok", 0n, "failed", "sold_out"]);
  const item = { drop: 1, serial: 0 };
  const listed = await submitOperation(client, 2, { op: "list_item", ...item, price: 70 });
  const cancelled = await submitOperation(client, 2, { op: "cancel_listing", ...item });
  await submitOperation(client, 2, { op: "list_item", ...item, price: 100 });
  const resold = await submitOperation(client, 3, { op: "buy_item", ...item, maxPrice: 100 });
  await submitOperation(client, 3, { op: "transfer_item", ...item, to: 4 });
  const heights = [0n, created.height, listed.height, cancelled.height, resold.height, undefined];
  assert.deepEqual(await Promise.all(heights.map(async (height) => (await client.getItem(1, 0, { height })).value)), [
    null,
    null,
    { owner: 2n, price: 70n },
    { owner: 2n, price: null },
    { owner: 3n, price: null },
    { owner: 4n, price: null },
  ]);
  assert.equal((await client.getDrop(1, { height: created.height })).value?.minted, 0n);
  assert.equal((await client.getDrop(2n ** 64n - 1n)).value, null);
  assert.equal(await getBalance(1), BALANCE - 1n + 10n + 10n);
  const { code, proof } = await client.getReceipt(soldOut.transactionId);
  assert.equal(code, "sold_out");
  assert.equal(
    new sdk.Verifier(sdk.parseGenesis(devnet.genesis)).verifyReceipt(soldOut.transactionId, proof).code,
    "sold_out",
  );
  await assert.rejects(client.getReceipt("ab".repeat(32)), sdk.NotFoundError);
  await assert.rejects(client.getAccount(1, { height: 10n ** 12n }), /exceeds sealed_height/);
});

test("a new account is refused until funded, and a repeated key rotation returns its first receipt", async () => {
  const [key, nextKey] = [new sdk.PrivateKey(), new sdk.PrivateKey()];
  const { allocated: account } = await submitOperation(client, 5, { op: "create_account", publicKey: key.publicKey });
  const rotation = client.signOperation(account, key, { op: "rotate_key", publicKey: nextKey.publicKey });
  await assert.rejects(client.submitTransaction(rotation), { name: "RefusalError", code: "cannot_pay_fee" });
  await submitOperation(client, 5, { op: "transfer", to: account, amount: 10 });
  const receipt = await client.submitTransaction(rotation);
  assert.deepEqual(await devnet.createClient([2]).submitTransaction(sdk.parseTransaction(rotation.bytes)), receipt);
  assert.deepEqual((await client.getAccount(account)).value, { balance: 9n, publicKey: nextKey.publicKey });
  const purchase = { op: "buy_drop", drop: 0, maxPrice: 1000 } as const;
  await assert.rejects(client.submitTransaction(client.signOperation(account, key, purchase)), { code: "wrong_key" });
  await assert.rejects(client.submitTransaction(client.signOperation(10 ** 9, key, purchase)), {
    code: "unknown_account",
  });
});

test("an expired transaction and a reused nonce are reported with proof", async () => {
  const signTransfer = (amount: number, options: sdk.SignOptions) =>
    client.signOperation(6, deriveKey(6), { op: "transfer", to: 7, amount }, options);
  await assert.rejects(client.submitTransaction(signTransfer(1, { expiryMs: Date.now() - 5000 })), sdk.ExpiredError);
  await client.submitTransaction(signTransfer(1, { nonce: 5 }));
  await assert.rejects(client.submitTransaction(signTransfer(2, { nonce: 5 })), sdk.NonceUsedError);
  await checkTransferCount(client, 6, 1n);
});

test("an order with a nonce is paid once, with or without a sponsor", async () => {
  const sponsor: sdk.Sponsor = (request) => sdk.approveSponsorship(request, 72, deriveKey(72));
  const submitOrder = (options: sdk.SignOptions & sdk.SubmitOptions) =>
    client.submitOperation(70, deriveKey(70), { op: "transfer", to: 71, amount: 100 }, options);
  const onSigned = ({ hasExpiringNonce }: sdk.Transaction) => {
    assert.equal(hasExpiringNonce, false);
  };
  for (const options of [{ nonce: 4711 }, { nonce: 4712, sponsor }]) {
    assert.equal((await submitOrder({ ...options, onSigned })).status, "ok");
    await assert.rejects(submitOrder(options), sdk.NonceUsedError);
  }
  await assert.rejects(submitOrder({ expiryMs: Date.now() - 60_000 }), sdk.ExpiredError);
  assert.equal(await getBalance(71), BALANCE + 200n);
});

test("a wrong clock is corrected by the consensus nodes' time proof", async (context) => {
  const readClock = Date.now;
  for (const clockErrorMs of [86_400_000, -86_400_000]) {
    const { mock } = context.mock.method(Date, "now", () => readClock() + clockErrorMs);
    const reader = devnet.createClient([1]);
    assert.equal(await getBalance(75, reader), BALANCE);
    assert.ok(Math.abs(reader.getTime() - readClock()) < 30_000);
    mock.restore();
  }
});

test("a key that was given to an account opens no second one", async () => {
  const [added, rotated, recovered, recovery] = Array.from({ length: 4 }, () => new sdk.PrivateKey());
  assert.ok(added && rotated && recovered && recovery);
  await submitOperation(client, 80, { op: "add_key", key: added.publicKey });
  await submitOperation(client, 81, { op: "rotate_key", publicKey: rotated.publicKey });
  await submitOperation(client, 82, { op: "set_recovery", key: recovery.publicKey, delayMs: 1 });
  const { seal } = await client.submitOperation(82, recovery, { op: "start_recovery" });
  while ((await client.getStatus()).seal.timeMs <= seal.timeMs);
  await client.submitOperation(82, recovery, { op: "finish_recovery", key: recovered.publicKey });
  for (const [index, key] of [added, rotated, recovered].entries()) {
    const account = BigInt(80 + index);
    const signIn = () => client.findOrOpenAccount(83, deriveKey(83), key.publicKey);
    await assert.rejects(signIn(), { name: "UnlinkedKeyError", account });
    await client.submitOperation(account, key, { op: "link_key", key: key.publicKey });
    assert.equal(await signIn(), account);
  }
});

test("a gateway that lists no account of a key opens no second one", async (context) => {
  const originalFetch = globalThis.fetch;
  context.mock.method(globalThis, "fetch", (url: string, init: RequestInit) => {
    // The gateway answers truthfully for another key.
    const body = Uint8Array.of(0x0a, 32, ...Buffer.from(new sdk.PrivateKey().publicKey, "hex"));
    return originalFetch(url, url.endsWith("/ListKeyAccounts") ? { ...init, body } : init);
  });
  const { publicKey } = new sdk.PrivateKey();
  await submitOperation(client, 86, { op: "add_key", key: publicKey });
  await submitOperation(client, 86, { op: "remove_key", key: publicKey });
  await submitOperation(client, 87, { op: "add_key", key: publicKey });
  const signIn = client.findOrOpenAccount(83, deriveKey(83), publicKey);
  await assert.rejects(signIn, { name: "UnlinkedKeyError", account: 87n });
});

test("an account that a sign-up's reads have missed prevents a second one", async () => {
  const { publicKey } = new sdk.PrivateKey();
  // The key is added after the reads, as if a lagging gateway had answered them.
  const onSigned = () => submitOperation(client, 86, { op: "add_key", key: publicKey });
  const signIn = client.findOrOpenAccount(83, deriveKey(83), publicKey, { onSigned });
  await assert.rejects(signIn, { name: "UnlinkedKeyError", account: 86n });
  await submitOperation(client, 86, { op: "remove_key", key: publicKey });
  assert.equal(await client.findOrOpenAccount(83, deriveKey(83), publicKey), await client.findAccount(publicKey));
});

test("a stranger who adds a key neither captures nor blocks its sign-up", async () => {
  const { publicKey } = new sdk.PrivateKey();
  const signIn = () => client.findOrOpenAccount(83, deriveKey(83), publicKey);
  await submitOperation(client, 84, { op: "add_key", key: publicKey });
  await assert.rejects(signIn(), { name: "UnlinkedKeyError", account: 84n });
  const signUp = () => client.findOrOpenAccount(83, deriveKey(83), publicKey, { isNewKey: true });
  const account = await signUp();
  assert.ok(account >= client.genesis.accountCount);
  assert.deepEqual([await signUp(), await signIn()], [account, account]);
});

test("a key of the genesis or of create_account opens no second account", async () => {
  const signIn = (publicKey: string) => client.findOrOpenAccount(83, deriveKey(83), publicKey);
  await assert.rejects(signIn(deriveKey(85).publicKey), { name: "UnlinkedKeyError", account: 85n });
  await submitOperation(client, 84, { op: "open_account", key: deriveKey(85).publicKey });
  await assert.rejects(signIn(deriveKey(85).publicKey), { name: "UnlinkedKeyError", account: 85n });
  await assert.rejects(client.findAccount(deriveKey(85).publicKey), { name: "UnlinkedKeyError", account: 85n });
  await submitOperation(client, 85, { op: "link_key", key: deriveKey(85).publicKey });
  assert.equal(await signIn(deriveKey(85).publicKey), 85n);
  const { publicKey } = new sdk.PrivateKey();
  const { allocated } = await client.submitOperation(84, deriveKey(84), { op: "create_account", publicKey });
  assert.equal(await signIn(publicKey), allocated);
});

test("an event stream from an unsealed height fails", async () => {
  const events = client.storefront.streamEvents({ cursor: "999999999", signal: AbortSignal.timeout(TIMEOUT_MS) });
  await assert.rejects(events.next(), { name: "NotFoundError", message: /above the sealed height/ });
});

test("two devices send 3,000 concurrent transactions from one account", async () => {
  await Promise.all([client, devnet.createClient([2, 3])].map((device) => submitTransfers(device, 10, 1500)));
  const reader = devnet.createClient([1, 2, 3]);
  await submitOperation(reader, 12, { op: "buy_drop", drop: 0, maxPrice: 1000 }); // Raises the reader's minimum height.
  await checkTransferCount(reader, 10, 3000n);
});

test("the answers of a forging gateway are rejected and its transactions execute once", async () => {
  const forgeryClient = devnet.createClient([FORGING_GATEWAY]);
  const results = await Promise.allSettled(Array.from({ length: 6 }, () => getBalance(20, forgeryClient)));
  assert.ok(results.some(({ status }) => status === "rejected"));
  for (const result of results) {
    if (result.status === "fulfilled") assert.equal(result.value, BALANCE);
    else assert.ok((result.reason as Error).cause instanceof sdk.InvalidProofError);
  }
  const redundant = devnet.createClient([FORGING_GATEWAY, 1]);
  await submitTransfers(redundant, 20, 40);
  await checkTransferCount(redundant, 20, 40n);
});

test("lists are paged and verified", async () => {
  await submitOperation(client, 30, { op: "create_drop", drop: 30, supply: 5, price: 1 });
  await Promise.all([0, 1, 2].map(() => submitOperation(client, 31, { op: "buy_drop", drop: 30, maxPrice: 1000 })));
  await Promise.all(
    [9, 3].map((price, serial) => submitOperation(client, 31, { op: "list_item", drop: 30, serial, price })),
  );
  const last = await submitOperation(client, 30, { op: "transfer", to: 31, amount: 1 });
  const { storefront } = client;
  const firstPage = await storefront.listItems(31, { limit: 3 });
  const secondPage = await storefront.listItems(31, { cursor: requireValue(firstPage.nextCursor) });
  assert.deepEqual(
    [...firstPage.rows, ...secondPage.rows].map(({ drop, serial }) => `${drop}/${serial}`),
    ["0/31", "30/0", "30/1", "30/2"],
  );
  assert.equal(secondPage.nextCursor, undefined);
  assert.deepEqual(
    (await storefront.listListings(30)).rows.map(({ price }) => price),
    [3n, 9n],
  );
  assert.ok((await storefront.listDrops()).rows.includes(30n));
  const history = (await storefront.listTransactions(31)).rows.map(({ transaction }) => transaction.operation.op);
  assert.deepEqual(history, ["transfer", "list_item", "list_item", "buy_drop", "buy_drop", "buy_drop"]);
  assert.deepEqual((await storefront.getTransaction(last.transactionId)).transaction.operation, {
    op: "transfer",
    to: 31n,
    amount: 1n,
  });
});

test("a fetch without a streamed body submits, and a platform without streams sends nothing", async (context) => {
  const fetchStreamed = fetch;
  const { mock } = context.mock.method(globalThis, "fetch", async (...parameters: Parameters<typeof fetch>) => {
    const response = await fetchStreamed(...parameters);
    const body = await response.arrayBuffer();
    return { status: response.status, headers: response.headers, arrayBuffer: () => Promise.resolve(body) };
  });
  const buffering = devnet.createClient([1]);
  await submitTransfers(buffering, 60, 1);
  await checkTransferCount(buffering, 60, 1n);
  mock.resetCalls();
  context.mock.getter(Response.prototype, "body", () => undefined);
  await assert.rejects(submitTransfers(buffering, 60, 1), TypeError);
  assert.equal(mock.callCount(), 0);
});

test("submissions and reads leave a paused gateway", async () => {
  const redundant = devnet.createClient([2, 1]);
  devnet.signalGateway(2, "SIGSTOP");
  try {
    await Promise.all([submitTransfers(redundant, 40, 20), redundant.getAccount(40)]);
  } finally {
    devnet.signalGateway(2, "SIGCONT");
  }
  await checkTransferCount(redundant, 40, 20n);
});

test("submissions and the event stream survive a killed gateway without gaps or repeats", async () => {
  const redundant = devnet.createClient([3, 1]);
  const cursor = String((await redundant.getStatus()).seal.height);
  const failures: Error[] = [];
  const stream = redundant.storefront.streamEvents({
    cursor,
    account: 51,
    signal: AbortSignal.timeout(TIMEOUT_MS),
    onFailure: (failure) => failures.push(failure),
  });
  const receipts = await submitTransfers(redundant, 50, 1);
  const streamedIds = [];
  let remainingReceipts: Promise<sdk.Receipt[]> | undefined;
  for await (const { transaction } of stream) {
    streamedIds.push(transaction.id);
    remainingReceipts ??= submitTransfers(redundant, 50, 300);
    if (streamedIds.length === 2) {
      remainingReceipts = Promise.all([remainingReceipts, submitTransfers(redundant, 50, 100)]).then((groups) =>
        groups.flat(),
      );
      devnet.signalGateway(3, "SIGKILL");
    }
    if (streamedIds.length === 401) break;
  }
  receipts.push(...(await requireValue(remainingReceipts)));
  assert.ok(failures.length > 0);
  assert.deepEqual(streamedIds.sort(), receipts.map(({ transactionId }) => transactionId).sort());
  await checkTransferCount(redundant, 50, 401n);
});
