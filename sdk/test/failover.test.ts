// Scripted gateways that replay genuine proofs from the shared vectors in misleading ways.
import { create, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { Code, ConnectError, createRouterTransport, type ConnectRouter } from "@connectrpc/connect";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { LedgerService, type TransactionUpdateSchema } from "../src/generated/remint/v1/ledger_pb.js";
import { StorefrontService, StreamEventsResponseSchema } from "../src/generated/remint/v1/storefront_pb.js";
import * as sdk from "../src/index.js";
import { Batcher } from "../src/network/batcher.js";
import { MAX_FAILED_ROUNDS } from "../src/network/rejections.js";
import { signTimeProof } from "./time-proofs.js";
import { genesis, genesisText, requireValue, vectors } from "./vectors.js";

type Script = (router: ConnectRouter) => void;
type Update = MessageInitShape<typeof TransactionUpdateSchema>["update"];

/** The time of the last seal of the vectors, at height 3. */
const SEALED_TIME_MS = Number(genesis.timeMs) + 3000;
/** A transfer of account 2 with nonce 300. */
const transferVector = requireValue(vectors.transactions[1]);
const transfer = sdk.parseTransaction(hexToBytes(transferVector.bytes));
const outcome = { receipt: hexToBytes(transferVector.receipt) };

function createScriptedClient(context: TestContext, scripts: Script[], ageMs = 0, hedgeDelayMs = 50): sdk.Client {
  context.mock.method(Date, "now", () => SEALED_TIME_MS + ageMs);
  const gateways = scripts.map((_, index) => `http://127.0.0.1/${index}`);
  const createTransport = (url: string) =>
    createRouterTransport((router) => {
      requireValue(scripts[gateways.indexOf(url)])(router);
      router.rpc(LedgerService.method.proveTime, ({ challenge }) => ({
        proof: signTimeProof(challenge, BigInt(Date.now())),
      }));
    });
  return new sdk.Client({ genesis: genesisText, gateways, createTransport, hedgeDelayMs });
}

/** Returns the proofs of the vectors from the state at height 3. */
function findProofs(query: string, ...ids: number[]): Uint8Array[] {
  return requireValue(vectors.reads.find((read) => read.query === query && read.ids.join() === ids.join())).proofs.map(
    hexToBytes,
  );
}

/** Answers each submission with getUpdate, or only with keep-alive messages if it returns undefined. Reads are honest. */
function scriptSubmissions(getUpdate: () => Update, getReceipt = () => ({ outcome })): Script {
  return (router) =>
    router.service(LedgerService, {
      async *submit(_, { signal }) {
        const update = getUpdate();
        if (update) yield { updates: [{ index: 0, update }] };
        while (!update && !signal.aborted) yield await setTimeout(10, {});
      },
      read: ({ queries }) => ({
        height: 3n,
        answers: queries.map(({ target }) => ({
          proofs: target.case === "nonce" ? findProofs("nonce", 2, 300) : findProofs(requireValue(target.case), 2),
        })),
      }),
      getReceipt,
    });
}

test("a genuine value with an old seal is reported as stale, but serves a read at its height", async (context) => {
  const client = createScriptedClient(context, [scriptSubmissions(() => undefined)], 31_000);
  assert.equal((await client.getAccount(2, { height: 3 })).height, 3n);
  await assert.rejects(
    client.getAccount(2, { timeoutMs: 2000 }),
    (error) => error instanceof sdk.TimeoutError && error.cause instanceof sdk.StaleAnswerError,
  );
});

test("a status below a verified height is passed over", async (context) => {
  const scriptStatus =
    (height: number): Script =>
    (router) =>
      router.rpc(LedgerService.method.getStatus, () => ({
        ready: true,
        seal: hexToBytes(requireValue(vectors.seals[height])),
      }));
  const client = createScriptedClient(context, [scriptStatus(1), scriptStatus(3)]);
  assert.equal((await client.getStatus()).seal.height, 1n);
  client.verifier.verifySeal(hexToBytes(requireValue(vectors.seals[2])));
  assert.equal((await client.getStatus()).seal.height, 3n);
});

test("a past value under a fresh seal is not accepted as the latest", async (context) => {
  const replaced = requireValue(
    vectors.reads.find((read) => read.query === "account" && read.values[2] && !read.values[3]),
  );
  const response = { height: 2n, answers: [{ proofs: replaced.proofs.map(hexToBytes) }] };
  const client = createScriptedClient(context, [(router) => router.rpc(LedgerService.method.read, () => response)]);
  await assert.rejects(client.getAccount(replaced.ids[0]), /seal at height 3, expected 2/);
});

test("a URL is asked again after missing history, up to three times", async (context) => {
  let remainingFailureCount = 2;
  const getReceipt = () => {
    if (remainingFailureCount-- > 0) throw new ConnectError("not backfilled", Code.FailedPrecondition);
    return { outcome };
  };
  const client = createScriptedClient(context, [(router) => router.rpc(LedgerService.method.getReceipt, getReceipt)]);
  assert.equal((await client.getReceipt(transfer.id)).status, "ok");
  remainingFailureCount = 3;
  await assert.rejects(client.getReceipt(transfer.id), { name: "UnavailableError", message: /not backfilled/ });
});

test("a URL is asked again after a forgery or a balancer's HTTP 404, and neither means not found", async (context) => {
  const failWith404 = () => {
    throw new ConnectError("HTTP 404", Code.Unimplemented);
  };
  const forgeReceipt = () => ({ outcome: { receipt: outcome.receipt.slice(1) } });
  const script = [failWith404, forgeReceipt, () => ({ outcome })];
  const getReceipt = () => (script.shift() ?? forgeReceipt)();
  const client = createScriptedClient(context, [(router) => router.rpc(LedgerService.method.getReceipt, getReceipt)]);
  assert.equal((await client.getReceipt(transfer.id)).status, "ok");
  await assert.rejects(client.getReceipt(transfer.id), sdk.UnavailableError);
});

test("an unproven denial of a latest value does not mean not found", async (context) => {
  const denyRead = () => {
    throw new ConnectError("no such account", Code.NotFound);
  };
  const client = createScriptedClient(context, [(router) => router.rpc(LedgerService.method.read, denyRead)]);
  await assert.rejects(client.getAccount(2), sdk.UnavailableError);
});

/** Serves a list of drops with getPage. Drop 7 exists. */
function scriptDrops(getPage: (cursor: string) => { drops?: bigint[]; nextCursor?: string }): Script {
  return (router) => {
    router.rpc(StorefrontService.method.listDrops, ({ page }) => ({
      ...getPage(page?.cursor ?? ""),
      indexedHeight: 3n,
    }));
    router.rpc(LedgerService.method.read, ({ queries }) => ({
      height: 3n,
      answers: queries.map(({ target }) => ({ proofs: findProofs("drop", Number(target.value)) })),
    }));
  };
}

test("a page lies between its cursors", async (context) => {
  const listDrops = (cursor: string, drops: bigint[], nextCursor: string) =>
    createScriptedClient(context, [scriptDrops(() => ({ drops, nextCursor }))]).storefront.listDrops({ cursor });
  assert.equal((await listDrops("", [7n], "8")).nextCursor, "8");
  assert.equal((await listDrops("7", [7n], "")).isComplete, false);
  await assert.rejects(listDrops("8", [7n], ""), /out of order/);
  await assert.rejects(listDrops("", [7n, 7n], ""), /out of order/);
  for (const nextCursor of ["7", "x", "8.0.3.1"]) await assert.rejects(listDrops("", [7n], nextCursor), /not follow/);
});

test("an empty page before the end is rejected at once", async (context) => {
  let requestCount = 0;
  const endless = scriptDrops((cursor) => {
    requestCount++;
    return { nextCursor: `${Number(cursor) + 1}` };
  });
  const client = createScriptedClient(context, [endless, scriptDrops(() => ({ drops: [7n] }))]);
  assert.deepEqual((await client.storefront.listDrops()).rows, [7n]);
  assert.equal(requestCount, 1);
  await assert.rejects(createScriptedClient(context, [endless]).storefront.listDrops(), /has no row/);
});

const ABSENT_DROP = 8n;

/** Returns a gateway that lists drops, and proves the drops of the vectors. */
const serveDrops = (...drops: bigint[]) => scriptDrops(() => ({ drops }));

test("a list of drops has no invented ID", async (context) => {
  const client = createScriptedClient(context, [serveDrops(7n, ABSENT_DROP), serveDrops(7n)]);
  assert.deepEqual((await client.storefront.listDrops()).rows, [7n]);
});

test("a withheld outcome is obtained from another gateway", async (context) => {
  const client = createScriptedClient(context, [
    scriptSubmissions(() => undefined),
    scriptSubmissions(() => ({ case: "outcome", value: outcome })),
  ]);
  assert.equal((await client.submitTransaction(transfer)).status, "ok");
});

test("a stalled network gets only the budget of trial hedges", async (context) => {
  context.mock.method(performance, "now", () => 0);
  let hedgeCount = 0;
  const countHedges: Script = (router) =>
    router.rpc(LedgerService.method.submit, async function* ({ transactions }, { signal }) {
      hedgeCount += transactions.length;
      while (!signal.aborted) yield await setTimeout(10, {});
    });
  const client = createScriptedClient(context, [scriptSubmissions(() => undefined), countHedges]);
  await Promise.all(
    Array.from({ length: 100 }, () =>
      assert.rejects(client.submitTransaction(transfer, { timeoutMs: 2000 }), sdk.TimeoutError),
    ),
  );
  assert.equal(hedgeCount, 20);
});

test("submissions beyond the hedge budget leave a withholding gateway", async (context) => {
  // The clock advances too slowly to refill the budget.
  let nowMs = 0;
  context.mock.method(performance, "now", () => (nowMs += 1e-6));
  const answerAll: Script = (router) =>
    router.rpc(LedgerService.method.submit, async function* ({ transactions }) {
      await setTimeout(0);
      yield { updates: transactions.map((_, index) => ({ index, update: { case: "outcome", value: outcome } })) };
    });
  const client = createScriptedClient(context, [scriptSubmissions(() => undefined), answerAll]);
  const receipts = await Promise.all(Array.from({ length: 100 }, () => client.submitTransaction(transfer)));
  assert.ok(receipts.every(({ status }) => status === "ok"));
});

test("an overloaded gateway is retried", async (context) => {
  let requestCount = 0;
  const getUpdate = (): Update =>
    ++requestCount < 3
      ? { case: "refusal", value: { code: "overloaded", retryDelayMs: 5 } }
      : { case: "outcome", value: outcome };
  assert.equal(
    (await createScriptedClient(context, [scriptSubmissions(getUpdate)]).submitTransaction(transfer)).status,
    "ok",
  );
  assert.equal(requestCount, 3);
});

test("only the retries after an unanswered copy have Remint-Retry-Age", async (context) => {
  const makeRefusal = (code: string): Update => ({ case: "refusal", value: { code } });
  for (const failure of [new ConnectError("connection reset", Code.Unavailable), makeRefusal("outcome_unknown")]) {
    const answers: (Update | ConnectError)[] = [
      makeRefusal("overloaded"),
      new ConnectError("too many requests", Code.ResourceExhausted),
      failure,
      makeRefusal("overloaded"),
      { case: "outcome", value: outcome },
    ];
    const ages: (string | null)[] = [];
    const script: Script = (router) => {
      router.rpc(LedgerService.method.read, () => {
        throw new ConnectError("no proof", Code.NotFound);
      });
      router.rpc(LedgerService.method.submit, async function* (_, { requestHeader }) {
        ages.push(requestHeader.get("Remint-Retry-Age"));
        const update = await setTimeout(5, requireValue(answers.shift()));
        if (update instanceof ConnectError) throw update;
        yield { updates: [{ index: 0, update }] };
      });
    };
    const unhedgedClient = createScriptedClient(context, [script], 0, 60_000);
    assert.equal((await unhedgedClient.submitTransaction(transfer)).status, "ok");
    assert.deepEqual(ages.slice(0, 3), [null, null, null]);
    assert.match(ages.slice(3).join(), /^[1-9]\d*,\d+$/);
    assert.ok(Number(ages[4]) > Number(ages[3]), `ages=${ages.join()}, expected an increase`);
  }
});

test("priority entries precede queued ones, in a request of their own", async () => {
  const requests: string[][] = [];
  const batcher = new Batcher<string, undefined>(1, async (entries) => {
    requests.push(entries.map((entry) => entry.input));
    await setTimeout(1);
    for (const entry of entries) entry.resolve(undefined);
  });
  const { signal } = new AbortController();
  const inputs = ["new 1", "retry 1", "new 2", "retry 2"];
  await Promise.all(inputs.map((input) => batcher.addEntry(input, signal, input.startsWith("retry"))));
  assert.deepEqual(requests, [
    ["retry 1", "retry 2"],
    ["new 1", "new 2"],
  ]);
});

test("an overloaded gateway that may hold the receipt prevents NonceUsedError", async (context) => {
  let refusalCount = 0;
  const scriptLookup = (getReceipt: () => { outcome: typeof outcome }) =>
    scriptSubmissions(() => ({ case: "refusal", value: { code: "nonce_used" } }), getReceipt);
  const pruned = scriptLookup(() => {
    throw new ConnectError("pruned", Code.FailedPrecondition);
  });
  const overloaded = scriptLookup(() => {
    if (++refusalCount <= 5) throw new ConnectError("too many lookups", Code.ResourceExhausted);
    return { outcome };
  });
  assert.equal((await createScriptedClient(context, [pruned, overloaded]).submitTransaction(transfer)).status, "ok");
  assert.equal(refusalCount, 6);
  await assert.rejects(createScriptedClient(context, [pruned]).submitTransaction(transfer), sdk.NonceUsedError);
});

test("a used nonce is reported although the gateway answers unavailable", async (context) => {
  const withoutHistory = scriptSubmissions(
    () => ({ case: "refusal", value: { code: "unavailable" } }),
    () => {
      throw new ConnectError("pruned", Code.FailedPrecondition);
    },
  );
  await assert.rejects(createScriptedClient(context, [withoutHistory]).submitTransaction(transfer), sdk.NonceUsedError);
});

test("an event stream fails if every gateway has pruned its cursor", async (context) => {
  const pruned: Script = (router) =>
    router.rpc(StorefrontService.method.streamEvents, async function* ({ cursor }) {
      yield await setTimeout(0, { cursor });
      throw new ConnectError("height 1 is pruned", Code.FailedPrecondition);
    });
  const events = createScriptedClient(context, [pruned, pruned]).storefront.streamEvents({ cursor: "0" });
  await assert.rejects(events.next(), { name: "NotFoundError", message: /height 1 is pruned/ });
});

test("a filtered stream survives the pruning of its start", async (context) => {
  const { height } = new sdk.Verifier(genesis).verifyReceipt(transfer.id, outcome.receipt);
  const claim = `${height - 1n}.5.0`;
  let isPruned = false;
  const script: Script = (router) =>
    router.rpc(StorefrontService.method.streamEvents, async function* ({ cursor }) {
      if (cursor === claim) yield { events: [{ transaction: transfer.bytes, outcome }] };
      if (isPruned) throw new ConnectError("the height is pruned", Code.FailedPrecondition);
      yield await setTimeout(0, { cursor: claim });
      isPruned = true;
    });
  const events = createScriptedClient(context, [script]).storefront.streamEvents({ cursor: "0.0.0", account: 2 });
  assert.equal((await events.next()).value?.transaction.id, transfer.id);
  await events.return();
});

test("a stream waits for a gateway that advances, but lags behind its cursor", async (context) => {
  const { bytes, receipt } = requireValue(vectors.transactions[4]); // Its position is 2.0.1.
  const event = { transaction: hexToBytes(bytes), outcome: { receipt: hexToBytes(receipt) } };
  const script: Script = (router) =>
    router.rpc(StorefrontService.method.streamEvents, async function* ({ cursor }) {
      const timeMs = BigInt(SEALED_TIME_MS - 10_000);
      yield { cursor, progress: { height: 0n, timeMs } };
      yield await setTimeout(100, { cursor, progress: { height: 1n, timeMs } });
      yield { events: [{ ...event, amountsProof: findProofs("drop", 7)[0] }] };
    });
  const options = { cursor: "2.0.0", signal: AbortSignal.timeout(30_000) };
  const events = createScriptedClient(context, [script]).storefront.streamEvents(options);
  assert.equal((await events.next()).value?.cursor, "2.0.1");
  await events.return();
});

test("a sale needs the proof of its amounts under every rules version", async (context) => {
  const { bytes, receipt } = requireValue(vectors.transactions[3]);
  const event = { transaction: hexToBytes(bytes), outcome: { receipt: hexToBytes(receipt) } };
  const purchase = sdk.parseTransaction(event.transaction);
  assert.equal(purchase.operation.op, "buy_drop");
  const script: Script = (router) => router.rpc(StorefrontService.method.getTransaction, () => ({ event }));
  const client = createScriptedClient(context, [script]);
  Object.assign(client.genesis, { rulesVersion: 2 });
  await assert.rejects(client.storefront.getTransaction(purchase.id), sdk.UnavailableError);
});

test("timers run between the rows of a history page", async (context) => {
  const seals = [3, 2, 1].map((height) => requireValue(vectors.seals[height]));
  const parents = seals.slice(1).map((seal) => seal.slice(0, -2 * 48));
  const ancestry = { anchor: hexToBytes(`${requireValue(seals[0])}0102${parents.join("")}000000`) };
  const replaceSeal = (proof: string) =>
    hexToBytes(seals.reduce((replaced, seal, index) => replaced.replace(seal, `000${3 - index}`), proof));
  const events = [3, 0].map((index) => {
    const { bytes, receipt } = requireValue(vectors.transactions[index]);
    const amountsProof = replaceSeal(bytesToHex(requireValue(findProofs("drop", 7)[0])));
    return { transaction: hexToBytes(bytes), outcome: { receipt: replaceSeal(receipt) }, amountsProof };
  });
  const client = createScriptedClient(context, [
    (router) => router.rpc(StorefrontService.method.listItemHistory, () => ({ events, indexedHeight: 3n, ancestry })),
  ]);
  // Each receipt appears to take a second.
  let [nowMs, isTimerPending] = [performance.now(), false];
  context.mock.method(performance, "now", () => nowMs);
  const verifyReceipt = client.verifier.verifyReceipt.bind(client.verifier);
  const { mock } = context.mock.method(client.verifier, "verifyReceipt", (id: string, proof: Uint8Array) => {
    assert.ok(!isTimerPending, "the event loop was blocked");
    [nowMs, isTimerPending] = [nowMs + 1000, true];
    queueMicrotask(() => setImmediate(() => (isTimerPending = false)));
    return verifyReceipt(id, proof);
  });
  await assert.rejects(client.storefront.listItemHistory(7, 99), /does not change item 99/);
  assert.equal(mock.callCount(), MAX_FAILED_ROUNDS * events.length);
});

test("an option that a call cannot honour is rejected", async (context) => {
  const client = createScriptedClient(context, [scriptSubmissions(() => undefined)]);
  const [key, operation] = [new sdk.PrivateKey(), { op: "transfer", to: 1, amount: 1 } as const];
  const calls: Record<string, (options: object) => unknown> = {
    sponsor: (options) => client.signOperation(2, key, operation, options),
    signal: (options) => client.signOperationAsync(2, key, operation, options),
    orderId: (options) => client.submitOperation(2, key, operation, options),
    expiryMs: (options) => client.submitTransaction(transfer, options),
    nonce: (options) => new sdk.Settler(client, 2, key, options),
    height: (options) => client.storefront.listListings(2, options),
    serial: (options) => client.storefront.listItems(2, options),
    drop: (options) => client.storefront.listSales(2, options),
    timeoutMs: (options) => client.storefront.streamEvents(options).next(),
    limit: (options) => client.getAccount(2, options),
    maxStaleness: (options) => new sdk.Client({ genesis: genesisText, gateways: ["http://127.0.0.1/0"], ...options }),
  };
  for (const [name, call] of Object.entries(calls)) {
    const expected = { name: "TypeError", message: new RegExp(`no option ${name},`) };
    await assert.rejects(Promise.resolve({ [name]: 1 }).then(call), expected);
  }
});

test("timeoutMs also covers a sponsor, and nothing is sent after it", async (context) => {
  let requestCount = 0;
  const client = createScriptedClient(context, [
    scriptSubmissions(() => {
      requestCount++;
      return undefined;
    }),
  ]);
  const key = new sdk.PrivateKey();
  const sponsorship = setTimeout(200);
  const sponsor: sdk.Sponsor = (request) => sponsorship.then(() => sdk.approveSponsorship(request, 1, key));
  const operation = { op: "transfer", to: 1, amount: 1 } as const;
  await assert.rejects(client.submitOperation(2, key, operation, { sponsor, timeoutMs: 1 }), sdk.TimeoutError);
  await sponsorship.then(() => setTimeout(100));
  assert.equal(requestCount, 0);
});

test("a false refusal is never reported", async (context) => {
  const client = createScriptedClient(context, [
    scriptSubmissions(() => ({ case: "refusal", value: { code: "cannot_pay_fee" } })),
  ]);
  assert.equal((await client.submitTransaction(transfer)).status, "ok");
  const unexecuted = client.signOperation(
    2,
    sdk.deriveDevelopmentKey(genesis, 2),
    { op: "buy_drop", drop: 7, maxPrice: 1000 },
    { nonce: 301 },
  );
  await assert.rejects(client.submitTransaction(unexecuted, { timeoutMs: 500 }), sdk.TimeoutError);
});

test("a refusal for the fee follows the receipts, not the fee of the genesis", async (context) => {
  const submitUnexecuted = (client: sdk.Client, timeoutMs: number) => {
    const operation = { op: "transfer", to: 1, amount: 1 } as const;
    return client.submitTransaction(
      client.signOperation(2, sdk.deriveDevelopmentKey(genesis, 2), operation, { nonce: 301 }),
      { timeoutMs },
    );
  };
  const withRaisedFee = createScriptedClient(context, [scriptSubmissions(() => ({ case: "outcome", value: outcome }))]);
  const skipped = {
    ...withRaisedFee.verifier.verifyReceipt(transfer.id, outcome.receipt),
    status: "skipped",
    code: "cannot_pay_fee",
    height: 3n,
  };
  context.mock.method(withRaisedFee.verifier, "verifyReceipt", () => skipped);
  // The account may have been funded after a receipt that is not above the read.
  await assert.rejects(submitUnexecuted(withRaisedFee, 300), sdk.TimeoutError);
  skipped.height++;
  await assert.rejects(submitUnexecuted(withRaisedFee, 10_000), { name: "RefusalError", code: "cannot_pay_fee" });

  const withLoweredFee = createScriptedClient(context, [
    scriptSubmissions(() => ({ case: "refusal", value: { code: "cannot_pay_fee" } })),
  ]);
  Object.assign(withLoweredFee.genesis, { fee: 2n ** 63n });
  await assert.rejects(submitUnexecuted(withLoweredFee, 300), sdk.TimeoutError);
});

test("an empty account does not prove a refusal, because the fee may have changed to 0", async (context) => {
  let requestCount = 0;
  const getUpdate = (): Update =>
    ++requestCount < 4 ? { case: "refusal", value: { code: "cannot_pay_fee" } } : { case: "outcome", value: outcome };
  const client = createScriptedClient(context, [scriptSubmissions(getUpdate)]);
  assert.ok(client.genesis.fee > 0n);
  const verifyAnswer = client.verifier.verifyAnswer.bind(client.verifier);
  context.mock.method(
    client.verifier,
    "verifyAnswer",
    (...parameters: Parameters<typeof verifyAnswer<() => object>>) => {
      const answer = verifyAnswer(...parameters);
      return { ...answer, value: () => ({ ...answer.value(), balance: 0n, isUsed: false }) };
    },
  );
  assert.equal((await client.submitTransaction(transfer)).status, "ok");
  assert.ok(requestCount >= 4);
});

test("an overloaded or unavailable gateway does not confirm a false refusal", async (context) => {
  const scriptRefusal = (code: string) => scriptSubmissions(() => ({ case: "refusal", value: { code } }));
  for (const code of ["overloaded", "rate_limited", "unavailable"]) {
    const scripts = [scriptRefusal("cannot_pay_fee"), scriptRefusal(code)];
    for (const ordered of [scripts, [...scripts].reverse()])
      assert.equal((await createScriptedClient(context, ordered).submitTransaction(transfer)).status, "ok");
  }
});

test("a refusal is not reported while another gateway holds a copy", async (context) => {
  const scriptRefusal = scriptSubmissions(() => ({ case: "refusal", value: { code: "wrong_key" } }));
  const submitWithWrongKey = (scripts: Script[]) => {
    const client = createScriptedClient(context, scripts);
    const transaction = client.signOperation(
      2,
      new sdk.PrivateKey(),
      { op: "buy_drop", drop: 7, maxPrice: 1000 },
      { nonce: 301 },
    );
    return client.submitTransaction(transaction, { timeoutMs: 2000 });
  };
  await assert.rejects(submitWithWrongKey([scriptRefusal, scriptRefusal]), sdk.RefusalError);
  await assert.rejects(submitWithWrongKey([scriptSubmissions(() => undefined), scriptRefusal]), sdk.TimeoutError);
});

test("an abort signal ends a submission", async (context) => {
  const controller = new AbortController();
  const submission = createScriptedClient(context, [scriptSubmissions(() => undefined)]).submitTransaction(transfer, {
    signal: controller.signal,
  });
  controller.abort(new Error("cancelled by the caller"));
  await assert.rejects(submission, /cancelled by the caller/);
});

test("a repeated, skipped or unrelated event moves the stream to another gateway", async (context) => {
  const cursors: string[] = [];
  const scriptEvents =
    (...indexes: number[]): Script =>
    (router) =>
      router.rpc(StorefrontService.method.streamEvents, async function* ({ cursor }) {
        cursors.push(cursor);
        await setTimeout(0);
        const selected = indexes.map((index) => requireValue(vectors.transactions[index]));
        yield {
          cursor: "99",
          events: selected.map(({ bytes, receipt }) => ({
            transaction: hexToBytes(bytes),
            outcome: { receipt: hexToBytes(receipt) },
            amountsProof: findProofs("drop", 7)[0],
          })),
        };
      });
  const client = createScriptedClient(context, [
    scriptEvents(0, 0),
    scriptEvents(1),
    scriptEvents(3, 6),
    scriptEvents(4),
  ]);
  const received = [];
  for await (const { cursor } of client.storefront.streamEvents({ cursor: "0", drop: 7 }))
    if (received.push(cursor) === 3) break;
  assert.deepEqual(
    [received, cursors],
    [
      ["1.0.0", "2.0.0", "2.0.1"],
      ["0", "1.0.0", "1.0.0", "2.0.0"],
    ],
  );
});

/** Returns the first failure of an event stream from a local HTTP server with listener. */
async function getHttpFailure(context: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  context.after(() => {
    server.close().closeAllConnections();
  });
  await once(server, "listening");
  const client = new sdk.Client({
    genesis: genesisText,
    gateways: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`],
  });
  const controller = new AbortController();
  const onFailure = (failure: Error) => {
    controller.abort(failure);
  };
  return client.storefront
    .streamEvents({ cursor: "0", signal: controller.signal, onFailure })
    .next()
    .then(() => "", String);
}

test("the transport follows no redirect and bounds the size of a message", async (context) => {
  let requestCount = 0;
  await getHttpFailure(context, (_, response) => {
    requestCount++;
    response.writeHead(307, { location: "/redirected" }).end();
  });
  assert.equal(requestCount, 1);
  const failure = await getHttpFailure(context, (_, response) => {
    const envelope = Buffer.alloc(17 << 20);
    envelope.writeUInt32BE(1 << 30, 1);
    response.writeHead(200, { "content-type": "application/connect+proto" }).end(envelope);
  });
  assert.match(failure, /exceeds 16777216 bytes/);
});

test("the transport bounds the elements of a message and the size of an error", async (context) => {
  const sendEnvelope = (flags: number, message: Uint8Array, length = message.length) =>
    getHttpFailure(context, (_, response) => {
      const prefix = Buffer.from([flags, 0, 0, 0, 0]);
      prefix.writeUInt32BE(length, 1);
      response.writeHead(200, { "content-type": "application/connect+proto" }).end(Buffer.concat([prefix, message]));
    });
  const elements = Array.from({ length: 100_000 }, () => ({}));
  for (const events of [elements, [{ operations: elements }]]) {
    const message = toBinary(StreamEventsResponseSchema, create(StreamEventsResponseSchema, { events }));
    assert.match(await sendEnvelope(0, message), /more than 65536 list elements/);
  }
  assert.match(await sendEnvelope(0, Uint8Array.of(8, 0)), /field events of a response has wire type 0/);
  assert.match(await sendEnvelope(0, Uint8Array.of(), 1), /ends inside a message/);
  assert.match(await sendEnvelope(2, new Uint8Array(1 << 20)), /exceeds 65536 bytes/);
});

for (const sendsHeaders of [true, false]) {
  test(`an abort closes the connection after a garbage collection, with sendsHeaders=${sendsHeaders}`, async (context) => {
    setFlagsFromString("--expose-gc");
    const collectGarbage = runInNewContext("gc") as () => void;
    const server = createServer().listen(0, "127.0.0.1");
    context.after(() => {
      server.close().closeAllConnections();
    });
    await once(server, "listening");
    const gateways = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
    const client = new sdk.Client({ genesis: genesisText, gateways, silenceTimeoutMs: 60_000 });
    const controller = new AbortController();
    const firstEvent = client.storefront.streamEvents({ cursor: "0", signal: controller.signal }).next();
    const [, response] = (await once(server, "request")) as Parameters<RequestListener>;
    if (sendsHeaders) response.writeHead(200, { "content-type": "application/connect+proto" }).flushHeaders();
    for (let count = 0; count < 5; count++) {
      await setTimeout(20);
      collectGarbage();
    }
    const closure = once(response, "close", { signal: AbortSignal.timeout(30_000) });
    controller.abort();
    await Promise.all([closure, assert.rejects(firstEvent)]);
  });
}

test("a slow consumer that leaves a stream closes its connection after a garbage collection", async (context) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc") as () => void;
  const server = createServer().listen(0, "127.0.0.1");
  context.after(() => {
    server.close().closeAllConnections();
  });
  await once(server, "listening");
  const gateways = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
  const client = new sdk.Client({ genesis: genesisText, gateways, silenceTimeoutMs: 60_000 });
  const events = client.storefront.streamEvents({ cursor: "0" });
  const firstEvent = events.next();
  const [, response] = (await once(server, "request")) as Parameters<RequestListener>;
  const content = { events: [{ transaction: transfer.bytes, outcome }] };
  const message = toBinary(StreamEventsResponseSchema, create(StreamEventsResponseSchema, content));
  const envelope = Buffer.concat([Buffer.alloc(5), message]);
  envelope.writeUInt32BE(message.length, 1);
  response.writeHead(200, { "content-type": "application/connect+proto" }).write(envelope);
  await firstEvent;
  for (let count = 0; count < 10; count++) {
    response.write(Buffer.alloc(5));
    await setTimeout(20);
    collectGarbage();
  }
  const closure = once(response, "close", { signal: AbortSignal.timeout(30_000) });
  await Promise.all([closure, events.return()]);
});

test("an executed transaction whose nonce is evicted is not reported as expired", async (context) => {
  const executed = requireValue(vectors.transactions.find((vector) => vector.hasExpiringNonce));
  const hideExecution: Script = (router) =>
    router.service(LedgerService, {
      async *submit() {
        yield await Promise.resolve({
          updates: [{ index: 0, update: { case: "refusal" as const, value: { code: "expired" } } }],
        });
      },
      read: ({ queries }) => ({
        height: 4n,
        answers: queries.map(({ target }) => ({
          proofs: requireValue(vectors.evictedReads.find((read) => read.query === target.case)).proofs.map(hexToBytes),
        })),
      }),
      getReceipt: () => ({}),
    });
  const client = createScriptedClient(context, [hideExecution], 2 * 3_600_000);
  await assert.rejects(
    client.submitTransaction(sdk.parseTransaction(hexToBytes(executed.bytes))),
    sdk.NonceEvictedError,
  );
});

test("a nonce expires unless the caller chose it or the network may run rules version 1", () => {
  const firstGenesis = genesisText.replace(/"rules_version":\d+,/, "");
  const isExpiring = (options: Partial<sdk.ClientOptions>, maxPrice: bigint, signOptions?: sdk.SignOptions) =>
    new sdk.Client({ genesis: firstGenesis, gateways: ["http://127.0.0.1/0"], ...options }).signOperation(
      2,
      new sdk.PrivateKey(),
      { op: "buy_drop", drop: 7, maxPrice },
      signOptions,
    ).hasExpiringNonce;
  assert.equal(isExpiring({}, sdk.ANY_PRICE), false);
  assert.equal(isExpiring({}, 10n), true);
  assert.equal(isExpiring({ rulesVersion: 2 }, sdk.ANY_PRICE), true);
  assert.equal(isExpiring({ genesis: genesisText }, sdk.ANY_PRICE), true);
  assert.equal(isExpiring({ genesis: genesisText }, 10n, { nonce: 1 }), false);
});
