// Openers on a scripted state, in which each opening has its own round.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Opener, PrivateKey, queryOpening, queryRound, type Client, type Operation, type Query } from "../src/index.js";

test("only the first waiting player reveals the rounds of absent ones", async (context) => {
  context.mock.method(Math, "random", () => 0);
  const [drop, absentIndexes, playerIndexes] = [1n, [0n, 1n, 2n], [3n, 4n, 5n, 6n]];
  const [revealers, activePlayers] = [new Set<bigint>(), new Set<bigint>()];
  // The rounds are drawn once every player has acted on its timeout.
  const getRound = (index: bigint) => ({
    firstOpening: index,
    openingCount: 1n,
    isRevealed: playerIndexes.includes(index),
    nextHeight: index + 2n,
    seed: activePlayers.size === playerIndexes.length && revealers.size > 0 ? "00" : null,
  });
  const getName = ({ keys }: Query<unknown>) => String(keys[0]);
  const readValue = (query: Query<unknown>) => {
    for (const index of [...absentIndexes, ...playerIndexes]) {
      if (getName(query) === getName(queryOpening(drop, index))) return { openHeight: index + 1n };
      if (getName(query) === getName(queryRound(drop, index + 1n))) return getRound(index);
    }
    return null;
  };
  const drawn = new Error("the round is drawn");
  const openPack = (index: bigint) => {
    const client = {
      getRound: () => (getRound(index).seed ? Promise.reject(drawn) : Promise.resolve({ value: getRound(index) })),
      getPack: () => Promise.resolve({ value: { pendingHeight: 1n } }),
      getSeal: () => Promise.resolve({ encoding: "" }),
      readValue: (query: Query<unknown>) => {
        activePlayers.add(index);
        return Promise.resolve({ value: readValue(query) });
      },
      submitOperation: async (_account: bigint, _signer: unknown, { op }: Operation) => {
        if (op === "reveal_packs") revealers.add(index);
        await setImmediate();
        return { status: "ok", allocated: index, height: index + 1n };
      },
    };
    return new Opener(client as unknown as Client, index, new PrivateKey()).openPack(drop, index);
  };
  await Promise.all(playerIndexes.map((index) => assert.rejects(openPack(index), { cause: drawn })));
  assert.deepEqual([...revealers], [3n]);
});
