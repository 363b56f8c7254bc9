// Trades trophies by offer, auction and floor, and returns a stolen one.
// The trophies have the serials 0 to 4, in the order of the players.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import type { Receipt } from "@remint/sdk";
import { client, loadPlayers, requireSuccess, submitAs, SUPPORT, TROPHY as drop } from "./store.js";

const [alice, bob, carol, dave, erin] = await loadPlayers();
const terms = { drop, acceptTerms: true }; // Show the player the drop's terms first.

async function printSale(name: string, receipt: Receipt) {
  const { sale } = await client.storefront.getTransaction(requireSuccess(receipt).transactionId);
  console.log(`${name}: ${sale?.price}, royalties: ${sale?.royaltyShares?.map(({ amount }) => amount).join(" + ")}`);
}

await bob.submitOperation({ op: "make_offer", ...terms, offer: 1, price: 80, endTimeMs: client.getTime() + 3_600_000 });
await printSale("offer", await alice.submitOperation({ op: "accept_offer", buyer: bob.account, offer: 1, drop, serial: 0, minPrice: 80 }));

const auction = { drop, serial: 1, endTimeMs: client.getTime() + 10_000 };
await bob.submitOperation({ op: "create_auction", ...auction, price: 10 });
await carol.submitOperation({ op: "place_bid", ...auction, ...terms, amount: 10 });
await dave.submitOperation({ op: "place_bid", ...auction, ...terms, amount: 40 }); // Refunds Carol.
while ((await client.getAuction(drop, 1)).value?.status === "open") await setTimeout(500);
await printSale("auction", await bob.submitOperation({ op: "settle_auction", drop, serial: 1 }));

await carol.submitOperation({ op: "list_item", drop, serial: 2, price: 45 });
await dave.submitOperation({ op: "list_item", drop, serial: 3, price: 40 });
const order = { ...terms, maxPrice: 50, idempotencyKey: "order-1" };
await printSale("floor", (await client.buyFloor(erin.account, erin.key, order, { sponsor: erin.sponsor })).receipt);

// A thief with Erin's key sells her trophy to itself. Support freezes the item, investigates and returns it.
const [THIEF, stolen] = [99n, { drop, serial: 4 }];
await erin.submitOperation({ op: "list_item", ...stolen, price: 1 });
await submitAs(THIEF, { op: "buy_item", ...stolen, ...terms, maxPrice: 1 });
await assert.rejects(submitAs(THIEF, { op: "transfer_item", ...stolen, to: 98 }), /sale_only/);
await submitAs(SUPPORT, { op: "freeze_item", ...stolen });
await assert.rejects(submitAs(THIEF, { op: "list_item", ...stolen, price: 50 }), /item_frozen/);
await submitAs(SUPPORT, { op: "force_transfer", ...stolen, to: erin.account });
assert.equal((await client.getItem(drop, 4)).value?.owner, erin.account);
