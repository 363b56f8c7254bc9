// Sign-ups on scripted states. The gateway lists no account of any key.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { findKeyLink } from "../src/accounts.js";
import { KeysNotMigratedError, TimeoutError } from "../src/errors.js";
import { Session } from "../src/network/session.js";
import type { Deadline } from "../src/network/timing.js";
import type { Query } from "../src/protocol/query.js";
import { genesis } from "./vectors.js";

/**
 * The reads of holders for each sign-up of a vector. A key without a link takes one for the length of its list, and two
 * for each examined holder. An unmigrated genesis of rules version 5 takes one more.
 */
const EXPECTED_LIST_READ_COUNTS: Record<string, number[]> = {
  "before the activation": [0, 0],
  migrating: [0, 0, 0, 0],
  migrated: [0, 0, 1, 1 + 2 * 100, 0, 0, 0, 0],
  "removed after the migration": [0, 1 + 2],
  "listed holders": [1, 2],
  genesis: [0, 1],
  "development genesis": [0, 0, 1],
  "unexamined holder": [1 + 2 * 256],
  "last of many holders": [1 + 2 * 256],
};

/** A state that the Go implementation has built, with the expected answer for each of its keys. */
interface StateVector {
  name: string;
  genesisRules: number;
  isDevelopment: boolean;
  accountCount: number;
  values: Record<string, string>;
  signUps: { key: string; answer: "open" | "linked" | "unlinked" | "unmigrated" | "waiting"; account: number }[];
}

const vectors = JSON.parse(
  readFileSync(new URL("../testdata/sign_up_vectors.json", import.meta.url), "utf8"),
) as StateVector[];

function getVector(name: string): StateVector {
  const vector = vectors.find((candidate) => candidate.name === name);
  assert.ok(vector, name);
  return vector;
}

/** Returns a function that finds the link of a key in the states, one for each read and then the last. */
function createLookup(...states: [StateVector, ...StateVector[]]) {
  const [{ genesisRules, isDevelopment, accountCount }] = states;
  const stateGenesis = {
    ...genesis,
    rulesVersion: genesisRules,
    accountCount: BigInt(accountCount),
    developmentSeed: isDevelopment ? "00" : undefined,
  };
  // The reads of the list of holders, and of the accounts in it, are counted apart from the reads before them.
  const counts = { readCount: 0, listReadCount: 0 };
  const listingCalls = new Set<Deadline>();
  const session = Object.assign(new Session(genesis, { gateways: ["http://127.0.0.1/unused"] }), {
    requestWithFailover: () => Promise.resolve([]),
    readValue: (deadline: Deadline, query: Query<unknown>) => {
      const values = states[Math.min(counts.readCount, states.length - 1)]?.values ?? {};
      if (query.message.target?.case === "keyHolder") listingCalls.add(deadline);
      counts[listingCalls.has(deadline) ? "listReadCount" : "readCount"]++;
      return Promise.resolve({
        value: query.decodeValues(...query.keys.map((key) => hexToBytes(values[bytesToHex(key)] ?? ""))),
      });
    },
  });
  const findLink = (key: string, timeoutMs = 60_000) =>
    session.runCall({ timeoutMs }, (deadline) => findKeyLink(session, deadline, stateGenesis, key));
  return { findLink, counts };
}

for (const vector of vectors)
  test(`a sign-up gives the answers of the Go implementation: ${vector.name}`, async () => {
    for (const [index, { key, answer, account }] of vector.signUps.entries()) {
      const { findLink, counts } = createLookup(vector);
      if (answer === "unmigrated") await assert.rejects(findLink(key), KeysNotMigratedError);
      else if (answer === "waiting")
        await assert.rejects(
          findLink(key, 50),
          (error) => error instanceof TimeoutError && error.cause instanceof KeysNotMigratedError,
        );
      else if (answer === "unlinked")
        await assert.rejects(findLink(key), { name: "UnlinkedKeyError", account: BigInt(account) });
      else assert.equal(await findLink(key), answer === "open" ? null : BigInt(account));
      assert.ok(counts.readCount <= 2, `${counts.readCount} reads`);
      assert.equal(counts.listReadCount, EXPECTED_LIST_READ_COUNTS[vector.name]?.[index], `sign-up ${index}`);
    }
  });

test("concurrent sign-ups take one read each before the list of holders, also for a key with many former holders", async () => {
  const vector = getVector("migrated");
  const keys = vector.signUps.filter(({ answer }) => answer === "open").map(({ key }) => key);
  const { findLink, counts } = createLookup(vector);
  const links = await Promise.all(Array.from({ length: 25 }, () => keys.map((key) => findLink(key))).flat());
  assert.deepEqual([new Set(links), counts.readCount], [new Set([null]), links.length]);
});

test("a sign-up that waits for the migration finds the account of an old key", async () => {
  const [migrating, migrated] = [getVector("migrating"), getVector("migrated")];
  const index = migrated.signUps.findIndex(
    ({ answer }, at) => answer === "linked" && migrating.signUps[at]?.answer === "waiting",
  );
  const signUp = migrated.signUps[index];
  assert.ok(signUp);
  assert.equal(await createLookup(migrating, migrated).findLink(signUp.key), BigInt(signUp.account));
});
