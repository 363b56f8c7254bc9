import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import * as sdk from "../src/index.js";
import { queryNonceStatus } from "../src/protocol/nonce.js";
import { launchBrowser } from "./browser.js";
import { FORGING_GATEWAY, startDevnet, submitOperation, waitUntilIndexed } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const [CREATOR, DROP, PRICE, HOUR_MS] = [1, 7, 10n, 3_600_000];
const PURCHASE = { op: "buy_drop", drop: DROP, maxPrice: PRICE } as const;
const browser = await launchBrowser();
after(() => browser.close());
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([FORGING_GATEWAY, 1]);
const explorer = await ExplorerPage.openTab(browser, requireValue(devnet.gateways[1]));
const { fee } = client.genesis;
await submitOperation(client, CREATOR, { op: "create_drop", drop: DROP, supply: 1000, price: PRICE });

const getKey = (account: number) => sdk.deriveDevelopmentKey(client.genesis, account);
const makeParty = (account: number) => ({ account, publicKeys: [getKey(account).publicKey] });
const getBalance = async (account: number) => requireValue((await client.getAccount(account)).value?.balance);
const getOwner = async (serial: bigint) => (await client.getItem(DROP, serial)).value?.owner;

async function getEvent({ height, transactionId }: sdk.Receipt): Promise<sdk.LedgerEvent> {
  await waitUntilIndexed(devnet.createClient([1]), height);
  return client.storefront.getTransaction(transactionId);
}

async function addLimitedKey(account: number, limits: Omit<sdk.LimitedKey<sdk.Uint64>, "key">) {
  const key = new sdk.PrivateKey();
  const receipt = await submitOperation(client, account, { op: "add_limited_key", key: key.publicKey, ...limits });
  assert.equal(receipt.code, "");
  return key;
}

/** Returns a draft that exchanges a new item of seller for 50 units of buyer. Only seller has signed it. */
async function offerSwap(seller: number, buyer: number) {
  const { allocated: serial } = await submitOperation(client, seller, PURCHASE);
  const draft = await client.createDraft(
    [makeParty(seller), makeParty(buyer)],
    [
      { account: seller, operation: { op: "transfer_item", drop: DROP, serial, to: buyer } },
      { account: buyer, operation: { op: "transfer", to: seller, amount: 50 } },
    ],
  );
  return { serial, draft: await sdk.signDraft(draft, getKey(seller)) };
}

test("a sponsored cart has one signature, pays 16 fees, and proves each serial and price", async () => {
  const [buyerBalance, sponsorBalance] = await Promise.all([getBalance(2), getBalance(3)]);
  const sponsor: sdk.Sponsor = ({ bytes }) => {
    assert.throws(() => sdk.parseSponsorshipRequest(client.genesis, bytes), /allowAtomic/);
    const request = sdk.parseSponsorshipRequest(client.genesis, bytes, { allowAtomic: true });
    assert.equal(sdk.listSteps(request).length, 16);
    return sdk.approveSponsorship(request, 3, getKey(3));
  };
  const signMessage = test.mock.fn((message: Uint8Array) => getKey(2).signMessage(message));
  const signer = { publicKey: getKey(2).publicKey, signMessage };
  const cart = await client.signAtomic(2, signer, Array<sdk.Operation>(16).fill(PURCHASE), { sponsor });
  const { steps = [] } = await getEvent(await client.submitTransaction(cart));
  assert.equal(signMessage.mock.callCount(), 1);
  assert.deepEqual(
    steps.map(({ receipt, sale }) => [receipt.allocated, sale?.price]),
    Array.from({ length: 16 }, (_, serial) => [BigInt(serial), PRICE]),
  );
  assert.deepEqual(
    [buyerBalance - (await getBalance(2)), sponsorBalance - (await getBalance(3))],
    [16n * PRICE, 16n * fee],
  );
  const { rows } = await client.storefront.listItemHistory(DROP, 15);
  assert.deepEqual(
    rows.map(({ transaction }) => transaction.id),
    [cart.id],
  );
  await explorer.openRoute(`item/${DROP}/15`, "History");
  assert.equal((await explorer.getRows("History")).length, 1);
});

test("a cart whose second operation fails changes nothing but the fees", async () => {
  const balance = await getBalance(4);
  const cart = await client.signAtomic(4, getKey(4), [PURCHASE, { ...PURCHASE, maxPrice: 1 }]);
  const receipt = await client.submitTransaction(cart);
  assert.deepEqual([receipt.status, receipt.code, receipt.allocated], ["failed", "over_max_price", 1n]);
  assert.equal(balance - (await getBalance(4)), 2n * fee);
  assert.deepEqual(
    (await getEvent(receipt)).steps?.map(({ sale }) => sale),
    [undefined, undefined],
  );
  await explorer.openRoute(`transaction/${cart.id}`, "Operation 1 failed, so no operation took effect");
});

test("a swap needs both signatures, and appears in both histories", async () => {
  const { serial, draft } = await offerSwap(5, 6);
  const balance = await getBalance(5);
  assert.throws(() => sdk.completeDraft(draft), /lacks the signatures/);
  const received = sdk.parseDraft(client.genesis, draft.bytes);
  assert.deepEqual(received.missingKeys, [getKey(6).publicKey]);
  assert.deepEqual(received.steps[1], { account: 6n, operation: { op: "transfer", to: 5n, amount: 50n } });
  const swap = sdk.completeDraft(await sdk.signDraft(received, getKey(6)));
  await getEvent(await client.submitTransaction(swap));
  assert.deepEqual([await getOwner(serial), (await getBalance(5)) - balance], [6n, 50n - fee]);
  for (const account of [5, 6])
    assert.equal((await client.storefront.listTransactions(account)).rows[0]?.transaction.id, swap.id);
  await assert.rejects(client.revokeTransaction(swap, 5, getKey(5)), sdk.NonceUsedError);
  await explorer.openRoute(`transaction/${swap.id}`, "Operation 1");
  assert.deepEqual(
    (await explorer.getRows("Parties")).map(([account]) => account),
    ["5", "6"],
  );
  await explorer.openRoute("account/5", "+50");
});

test("each party can revoke a signed swap", async () => {
  for (const account of [7, 8]) {
    const { serial, draft } = await offerSwap(7, 8);
    const swap = sdk.completeDraft(await sdk.signDraft(draft, getKey(8)));
    assert.equal((await client.revokeTransaction(draft, account, getKey(account))).status, "ok");
    await assert.rejects(client.submitTransaction(swap), {
      name: "NonceUsedError",
      message: new RegExp(`account ${account} `),
    });
    assert.equal(await getOwner(serial), 7n);
  }
});

test("a revocation follows the ledger's time and not the local clock", async (context) => {
  const readClock = Date.now;
  const key = getKey(7);
  const signTarget = (lifetimeMs: number) =>
    client.signAtomic(7, key, [PURCHASE], { expiryMs: readClock() + lifetimeMs });
  for (const clockErrorMs of [86_400_000, -86_400_000]) {
    const [live, expired] = [await signTarget(3_600_000), await signTarget(-60_000)];
    const { mock } = context.mock.method(Date, "now", () => readClock() + clockErrorMs);
    assert.equal((await devnet.createClient([1]).revokeTransaction(live, 7, key)).status, "ok");
    await assert.rejects(devnet.createClient([1]).revokeTransaction(expired, 7, key), /needs no revocation/);
    mock.restore();
  }
});

test("the revocation of a transaction that has executed and expired reports its used nonce", async () => {
  const key = getKey(22);
  const target = await client.signAtomic(22, key, [PURCHASE], { expiryMs: client.getTime() + 5000 });
  // The target has either executed or expired, which a busy machine may cause.
  const isExecuted = await client.submitTransaction(target).then(Boolean, (error: unknown) => {
    assert.ok(error instanceof sdk.ExpiredError);
    return false;
  });
  while ((await client.getStatus()).seal.timeMs <= target.expiryMs) await setTimeout(200);
  await assert.rejects(client.revokeTransaction(target, 22, key), isExecuted ? sdk.NonceUsedError : RangeError);
});

test("a revocation makes a used expiring nonce permanent, and a refused one does not claim that", async () => {
  const account = 21;
  const key = getKey(account);
  const earlier = await client.signAtomic(account, key, [PURCHASE]);
  await client.submitTransaction(earlier);
  const readStatus = async () => (await client.readValue(queryNonceStatus(account, earlier.nonce))).value;
  await assert.rejects(client.revokeTransaction(earlier, account, getKey(8)), { code: "wrong_key" });
  assert.deepEqual(await readStatus(), { isUsed: true, isPermanent: false, horizonMs: 0n });
  await assert.rejects(client.revokeTransaction(earlier, account, key), sdk.NonceUsedError);
  assert.equal((await readStatus()).isPermanent, true);
});

test("a signed draft with any changed or missing byte is rejected", async () => {
  const { bytes } = (await offerSwap(9, 10)).draft;
  for (const index of bytes.keys()) {
    const changed = bytes.map((byte, byteIndex) => (byteIndex === index ? byte ^ (1 << (index % 8)) : byte));
    for (const encoding of [changed, bytes.subarray(0, index)])
      assert.throws(() => sdk.parseDraft(client.genesis, encoding), sdk.InvalidProofError, `index=${index}`);
  }
});

test("an invalid draft is rejected with its cause", async () => {
  const makeStep = (account: number, operation: sdk.Operation = PURCHASE) => ({ account, operation });
  const creation = makeStep(2, { op: "create_drop", drop: 1, supply: 1, price: 1, metadata: "x".repeat(512) });
  const key = getKey(3).publicKey;
  const cases: [number[], ReturnType<typeof makeStep>[], RegExp][] = [
    [[2], [], /0 operations, expected 1 to 16/],
    [[2], Array.from({ length: 17 }, () => makeStep(2)), /17 operations/],
    [[2, 3, 4, 5, 6], [makeStep(2)], /5 parties/],
    [[2, 2], [makeStep(2)], /a party twice/],
    [[2, 3], [makeStep(2)], /account 3 has no operation/],
    [[], [makeStep(2)], /is not a party/],
    [[2], [makeStep(2), makeStep(2, { op: "add_key", key })], /add_key must be the only operation/],
    [[2], [creation, creation], /expected at most 1024/],
    [
      [2],
      [makeStep(2, { op: "add_limited_key", key, permissions: ["add_key" as never], dailyLimit: 1 })],
      /permissions has add_key/,
    ],
  ];
  for (const [accounts, steps, expected] of cases)
    await assert.rejects(client.createDraft(accounts.map(makeParty), steps), expected);
});

test("a limited key signs only its operations, up to its daily limit and end time", async () => {
  const key = await addLimitedKey(11, { permissions: ["buy_drop"], dailyLimit: 100 });
  assert.equal((await client.submitOperation(11, key, PURCHASE)).status, "ok");
  await assert.rejects(client.submitOperation(11, key, { ...PURCHASE, maxPrice: 101 }), { code: "over_key_limit" });
  for (const operation of [
    { op: "transfer", to: 2, amount: 1 },
    { op: "add_key", key: getKey(2).publicKey },
  ] as const)
    await assert.rejects(client.submitOperation(11, key, operation), { code: "key_not_permitted" });
  assert.deepEqual((await client.getKeys(11)).value?.limitedKeys, [
    { key: key.publicKey, permissions: ["buy_drop"], dailyLimit: 100n, endTimeMs: 0n },
  ]);
  await explorer.openRoute("account/11", "Limited keys");
  assert.deepEqual(await explorer.getRows("Limited keys"), [[key.publicKey, "Buy drop", "100", "None"]]);
  const expiredKey = await addLimitedKey(11, {
    permissions: ["buy_drop"],
    dailyLimit: 100,
    endTimeMs: Date.now() - HOUR_MS,
  });
  await assert.rejects(client.submitOperation(11, expiredKey, PURCHASE), { code: "key_expired" });
});

test("a limited key sponsors only with that permission and within its daily limit", async () => {
  const submitSponsored = async (permission: sdk.Permission, dailyLimit: bigint) => {
    const key = await addLimitedKey(12, { permissions: [permission], dailyLimit });
    return client.submitOperation(13, getKey(13), PURCHASE, {
      sponsor: (request) => sdk.approveSponsorship(request, 12, key),
    });
  };
  assert.equal((await submitSponsored("sponsor", fee)).status, "ok");
  await assert.rejects(submitSponsored("sponsor", fee - 1n), { code: "sponsor_over_limit" });
  await assert.rejects(submitSponsored("buy_drop", fee), { code: "wrong_sponsor_key" });
});

test("an account with a threshold of 2 needs two signatures", async () => {
  const key = new sdk.PrivateKey();
  await submitOperation(client, 14, { op: "add_key", key: key.publicKey });
  assert.equal((await submitOperation(client, 14, { op: "set_threshold", threshold: 3 })).code, "too_few_keys");
  await submitOperation(client, 14, { op: "set_threshold", threshold: 2 });
  assert.equal((await client.getKeys(14)).value?.threshold, 2);
  await assert.rejects(submitOperation(client, 14, PURCHASE), { code: "too_few_signatures" });
  const purchase = await client.signAtomic(14, [getKey(14), key], [PURCHASE]);
  assert.equal((await client.submitTransaction(purchase)).status, "ok");
  await explorer.openRoute("account/14", "Required signatures");
});

test("the removal of a recovery key waits for its delay", async () => {
  const key = new sdk.PrivateKey().publicKey;
  const requestRemoval = async (account: number, delayMs: number) => {
    await submitOperation(client, account, { op: "set_recovery", key, delayMs });
    return (await submitOperation(client, account, { op: "remove_key", key })).seal.timeMs + BigInt(delayMs);
  };
  const dueTimeMs = await requestRemoval(15, HOUR_MS);
  const { recovery } = requireValue((await client.getKeys(15)).value ?? undefined);
  assert.deepEqual([recovery?.key, recovery?.change], [key, { key: null, delayMs: 0n, dueTimeMs }]);
  await explorer.openRoute("account/15", "Next recovery key");
  const shortDueTimeMs = await requestRemoval(16, 1);
  while ((await client.getStatus()).seal.timeMs < shortDueTimeMs) await setTimeout(100);
  const { value, height } = await client.getKeys(16);
  assert.equal(value?.recovery, null);
  // The proof of a past value has a later seal.
  await submitOperation(client, 16, { op: "transfer", to: 15, amount: 1 });
  assert.equal((await client.getKeys(16, { height })).value?.recovery, null);
  assert.equal((await client.getKeys(15, { height })).value?.recovery?.key, key);
  assert.deepEqual(explorer.errors, []);
});

test("before rules version 5, a later signer does not sign its own removal", async () => {
  const [first, second] = [new sdk.PrivateKey(), new sdk.PrivateKey()];
  const draft = await client.createDraft(
    [{ account: 90, publicKeys: [first.publicKey, second.publicKey] }],
    [{ account: 90, operation: { op: "remove_key", key: second.publicKey } }],
  );
  const earlier = sdk.parseDraft({ ...client.genesis, rulesVersion: 4 }, draft.bytes);
  await assert.rejects(sdk.signDraft(earlier, first), /would sign its own removal/);
  assert.deepEqual((await sdk.signDraft(draft, first)).missingKeys, [second.publicKey]);
});
