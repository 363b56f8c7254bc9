// Runs a raffle that takes entries for 10 seconds, and only from admitted players.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { Settler } from "@remint/sdk";
import { admitPlayer, BADGE as drop, client, CREATOR, loadPlayers, serverKey, SPONSOR, submitAs } from "./store.js";

const [BOT, [alice]] = [99n, await loadPlayers()];
const entry = { op: "enter_raffle", drop, maxPrice: 10, creator: CREATOR } as const;
await assert.rejects(alice.submitOperation(entry), /not admitted/); // Nobody gets a co-signature in advance.

const endTimeMs = client.getTime() + 10_000;
await submitAs(CREATOR, { op: "create_raffle", drop, supply: 6, price: 10, limit: 1, cosigner: SPONSOR, endTimeMs });
await admitPlayer(alice.account, drop);
await alice.submitOperation(entry);
await assert.rejects(submitAs(BOT, entry), /cosigner_required/);

while (client.getTime() < endTimeMs) await setTimeout(100);
await new Settler(client, SPONSOR, serverKey).settleRaffle(drop);
