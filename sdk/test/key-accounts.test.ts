// Scripted gateways that omit the account of a key.
import { createRouterTransport } from "@connectrpc/connect";
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { findKeyHolder, findUnlinkedAccount } from "../src/accounts.js";
import { TimeoutError, TooManyHoldersError, UnavailableError } from "../src/errors.js";
import { StorefrontService } from "../src/generated/remint/v1/storefront_pb.js";
import { Client, PrivateKey } from "../src/index.js";
import { Session } from "../src/network/session.js";
import type { Deadline } from "../src/network/timing.js";
import type { Query } from "../src/protocol/query.js";
import { genesis, genesisText, requireValue } from "./vectors.js";

type Script = (cursor: string) => { accounts?: bigint[]; nextCursor?: string };

const PUBLIC_KEY = "11".repeat(32);
const listAccount: Script = () => ({ accounts: [5n] });
const listUnprovenAccount: Script = () => ({ accounts: [5n] });
const omitAccount: Script = () => ({});
const pageForever: Script = (cursor) => ({ nextCursor: String(Number(cursor) + 1) });

/** Returns the result for gateways with scripts, where every account that they name has PUBLIC_KEY. */
function searchGateways(context: TestContext, ...scripts: Script[]): Promise<bigint | null> {
  const gateways = scripts.map((_, index) => `http://127.0.0.1/${index}`);
  const createTransport = (url: string) =>
    createRouterTransport((router) => {
      const script = requireValue(scripts[gateways.indexOf(url)]);
      router.service(StorefrontService, { listKeyAccounts: ({ page }) => setTimeout(5, script(page?.cursor ?? "")) });
    });
  const session = new Session(genesis, { gateways, createTransport });
  // A dishonest gateway can delay the proof beyond the timeout of the lists.
  context.mock.method(session, "readValue", ({ signal }: Deadline) =>
    scripts.includes(listUnprovenAccount)
      ? Promise.reject(new UnavailableError("every proof is forged"))
      : setTimeout(session.silenceTimeoutMs + 100, { value: { keys: [PUBLIC_KEY] } }, { signal }),
  );
  return session.runCall({}, (deadline) => findUnlinkedAccount(session, deadline, PUBLIC_KEY));
}

test("one honest gateway reveals the account of a key", async (context) => {
  assert.equal(await searchGateways(context, omitAccount, pageForever, listAccount), 5n);
});

test("delayed proofs hide no account on a later page", { todo: "known issue" }, async () => {
  let pageIndex = 0;
  const listPage = () => Promise.resolve(pageIndex++ === 0 ? { accounts: [4n], nextCursor: "5" } : { accounts: [5n] });
  const session = Object.assign(createListingSession(listPage), {
    silenceTimeoutMs: 1000,
    readValue: (_: Deadline, { message }: Query<unknown>) =>
      setTimeout(1100, { value: { keys: message.target?.value === 5n ? [PUBLIC_KEY] : [] } }),
  });
  assert.equal(await session.runCall({}, (deadline) => findUnlinkedAccount(session, deadline, PUBLIC_KEY)), 5n);
});

test("endless pages do not prevent a new key from opening its account", async (context) => {
  assert.equal(await searchGateways(context, pageForever, omitAccount), null);
});

test("a listed account without a proof is an error, whatever another gateway omits", async (context) => {
  await assert.rejects(searchGateways(context, omitAccount, listUnprovenAccount), UnavailableError);
});

/** Returns a session whose first gateway lists no account, and whose second answers with listKeyAccounts. */
function createListingSession(listKeyAccounts: () => Promise<{ accounts?: bigint[] }>): Session {
  const gateways = ["http://127.0.0.1/0", "http://127.0.0.1/1"];
  const createTransport = (url: string) =>
    createRouterTransport((router) =>
      router.service(StorefrontService, { listKeyAccounts: url === gateways[0] ? () => ({}) : listKeyAccounts }),
    );
  return new Session(genesis, { gateways, createTransport, silenceTimeoutMs: 60_000 });
}

test("a short timeout does not accept one gateway's empty list before another's answer", async () => {
  const session = createListingSession(() => new Promise(() => undefined));
  const search = (deadline: Deadline) => findUnlinkedAccount(session, deadline, PUBLIC_KEY);
  await assert.rejects(session.runCall({ timeoutMs: 2000 }, search), TimeoutError);
});

test("the wait for the long pages of other sign-ups hides no account", async () => {
  const accounts = Array.from({ length: 20 }, (_, index) => BigInt(index));
  const session = Object.assign(
    createListingSession(() => Promise.resolve({ accounts })),
    { silenceTimeoutMs: 3000, readValue: () => setTimeout(2000, { value: { keys: [PUBLIC_KEY] } }) },
  );
  const signUp = () => session.runCall({}, (deadline) => findUnlinkedAccount(session, deadline, PUBLIC_KEY));
  assert.deepEqual(await Promise.all([signUp(), signUp(), signUp()]), [0n, 0n, 0n]);
});

test("a gateway's false lists do not make concurrent sign-ups time out", { todo: "known issue" }, async () => {
  const accounts = Array.from({ length: 256 }, (_, index) => BigInt(index));
  const session = Object.assign(
    createListingSession(() => Promise.resolve({ accounts })),
    { silenceTimeoutMs: 1000, readValue: () => setTimeout(100, { value: { keys: [] } }) },
  );
  const signUp = () =>
    session.runCall({ timeoutMs: 3000 }, (deadline) => findUnlinkedAccount(session, deadline, PUBLIC_KEY));
  const results = await Promise.allSettled(Array.from({ length: 50 }, signUp));
  assert.equal(results.filter(({ status }) => status === "rejected").length, 0);
});

test("a gateway's false lists do not multiply the proofs of concurrent sign-ups", async () => {
  const signUpCount = 50;
  const accounts = Array.from({ length: 256 }, (_, index) => BigInt(index));
  let [pendingCount, maxPendingCount] = [0, 0];
  const session = Object.assign(
    createListingSession(() => Promise.resolve({ accounts })),
    {
      readValue: async () => {
        maxPendingCount = Math.max(maxPendingCount, ++pendingCount);
        await setTimeout(20);
        pendingCount--;
        return { value: { keys: [] } };
      },
    },
  );
  const signUp = () => session.runCall({}, (deadline) => findUnlinkedAccount(session, deadline, PUBLIC_KEY));
  await Promise.all(Array.from({ length: signUpCount }, signUp));
  assert.ok(maxPendingCount <= 10 * signUpCount, `${maxPendingCount} concurrent reads for ${signUpCount} sign-ups`);
});

test("concurrent sign-ups each find an account at the end of a long page, also after a failed read", async () => {
  const accounts = Array.from({ length: 20 }, (_, index) => BigInt(index));
  let readCount = 0;
  const session = Object.assign(
    createListingSession(() => Promise.resolve({ accounts })),
    {
      readValue: (_: Deadline, { message }: Query<unknown>) =>
        ++readCount === 1
          ? Promise.reject(new UnavailableError("every proof is forged"))
          : setTimeout(5, { value: { keys: message.target?.value === 19n ? [PUBLIC_KEY] : [] } }),
    },
  );
  const signUp = () => session.runCall({}, (deadline) => findUnlinkedAccount(session, deadline, PUBLIC_KEY));
  await assert.rejects(signUp(), UnavailableError);
  assert.deepEqual(await Promise.all([signUp(), signUp(), signUp()]), [19n, 19n, 19n]);
});

test("proven holders extend the wait for a list only by the pages that they fill", async () => {
  const holders = Array.from({ length: 20 * 256 }, (_, index) => BigInt(index));
  const accounts = [...holders, 9999n];
  const searchList = (rowCount: number) => {
    let first = 0;
    const listPage = () =>
      setTimeout(200, { accounts: accounts.slice(first, (first += rowCount)), nextCursor: String(first) });
    const session = Object.assign(createListingSession(listPage), {
      silenceTimeoutMs: 3000,
      readValue: () => Promise.resolve({ value: { keys: [PUBLIC_KEY] } }),
    });
    return session.runCall({}, (deadline) => findUnlinkedAccount(session, deadline, PUBLIC_KEY, new Set(holders)));
  };
  assert.deepEqual(await Promise.all([searchList(256), searchList(1)]), [9999n, null]);
});

// A real gateway and the SDK prove fewer than 76,000 entries within the default timeout, so such a list is refused.
test("former holders of a key do not make its sign-up time out", async () => {
  let holderCount = 76_000n;
  let readCount = 0;
  const session = Object.assign(new Session(genesis, { gateways: ["http://127.0.0.1/unused"] }), {
    readValue: (_: Deadline, { message }: Query<unknown>) => {
      readCount++;
      return Promise.resolve({
        value: message.target?.case === "keyHolder" ? { holderCount, account: 5n } : { keys: [] },
      });
    },
  });
  const findHolder = () => session.runCall({}, (deadline) => findKeyHolder(session, deadline, PUBLIC_KEY, 5));
  await assert.rejects(findHolder(), TooManyHoldersError);
  assert.equal(readCount, 1);
  holderCount = 16_384n;
  readCount = 0;
  assert.equal(await findHolder(), null);
  assert.ok(readCount <= holderCount + 2n, `${readCount} reads for one former holder`);
});

test("former holders of a key do not prevent its sign-up", { todo: "known issue" }, async () => {
  const holderCount = 76_000n;
  let readCount = 0;
  const session = Object.assign(new Session(genesis, { gateways: ["http://127.0.0.1/unused"] }), {
    readValue: (_: Deadline, { message }: Query<unknown>) => {
      readCount++;
      return Promise.resolve({
        value: message.target?.case === "keyHolder" ? { holderCount, account: 5n } : { keys: [] },
      });
    },
  });
  assert.equal(await session.runCall({}, (deadline) => findKeyHolder(session, deadline, PUBLIC_KEY, 5)), null);
  assert.ok(readCount < holderCount / 10n, `${readCount} reads for one former holder`);
});

test("a gateway's list of former holders adds no proofs to a sign-up", async (context) => {
  // The accounts below holderCount are former holders. Only the gateway's list has the next one, which can sign.
  let holderCount = 76_000;
  const listKeyAccounts = ({ page }: { page?: { cursor: string } | undefined }) => {
    const first = Number(page?.cursor);
    const length = Math.min(256, holderCount + 1 - first);
    const accounts = Array.from({ length }, (_, offset) => BigInt(first + offset));
    return { accounts, nextCursor: first + length > holderCount ? "" : String(first + length) };
  };
  const createTransport = () =>
    createRouterTransport((router) => router.service(StorefrontService, { listKeyAccounts }));
  let readCount = 0;
  context.mock.method(Session.prototype, "readValue", (_: Deadline, { message: { target } }: Query<unknown>) => {
    readCount++;
    if (target?.case === "keyHolder")
      return Promise.resolve({ value: { holderCount: BigInt(holderCount), account: target.value.index } });
    if (target?.case !== "keys") return Promise.resolve({ value: null });
    return Promise.resolve({ value: { keys: target.value === BigInt(holderCount) ? [PUBLIC_KEY] : [] } });
  });
  const client = new Client({
    genesis: genesisText,
    gateways: ["http://127.0.0.1/0"],
    createTransport,
    rulesVersion: 5,
  });
  const signUp = () => client.findOrOpenAccount(1, new PrivateKey(), PUBLIC_KEY, { timeoutMs: 300_000 });
  await assert.rejects(signUp(), TooManyHoldersError);
  assert.equal(readCount, 2);
  [holderCount, readCount] = [1000, 0];
  await assert.rejects(signUp(), { name: "UnlinkedKeyError", account: 1000n });
  assert.equal(readCount, 2 * holderCount + 3);
});
