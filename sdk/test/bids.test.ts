import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { startDevnet, submitOperation } from "./devnet.js";

const devnet = await startDevnet();
after(() => devnet.stopNetwork());

test("a bid enters a new auction although a cache holds its absence", async (context) => {
  const [seller, bidder, item] = [20, 21, { drop: 0, serial: 20 }];
  const [cache, sendRequest] = [new Map<string, Response>(), globalThis.fetch];
  context.mock.method(globalThis, "fetch", async (url: string, init: RequestInit) => {
    const cached = cache.get(url);
    if (cached) return cached.clone();
    const response = await sendRequest(url, init);
    if (!response.headers.get("cache-control")?.includes("s-maxage")) return response;
    const stored = new Response(await response.arrayBuffer(), response);
    cache.set(url, stored);
    return stored.clone();
  });
  assert.equal((await devnet.createClient([1]).getAuction(item.drop, item.serial)).value, null);
  assert.equal(cache.size, 1);

  const sellerClient = devnet.createClient([1]);
  const endTimeMs = Date.now() + 3_600_000;
  await submitOperation(sellerClient, seller, { op: "create_auction", ...item, price: 5, endTimeMs, extensionMs: 0 });
  assert.equal((await sellerClient.getAuction(item.drop, item.serial)).value?.endTimeMs, BigInt(endTimeMs));

  const client = devnet.createClient([1]);
  const key = sdk.deriveDevelopmentKey(client.genesis, bidder);
  assert.equal((await client.submitOperation(bidder, key, { op: "place_bid", ...item, amount: 5 })).code, "");
});
