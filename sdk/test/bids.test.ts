import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { startDevnet, submitOperation } from "./devnet.js";
import { requireValue } from "./vectors.js";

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

test("a bid enters a new auction although the first gateway lags", async (context) => {
  const [seller, bidder, item] = [22, 23, { drop: 0, serial: 22 }];
  const [frozen, sendRequest] = [new Map<string, Response>(), globalThis.fetch];
  const healthyUrl = requireValue(devnet.gateways[1]);
  const laggingUrl = `${healthyUrl}/lagging`;
  // The lagging gateway repeats its first status and its first answer to each read.
  context.mock.method(globalThis, "fetch", async (url: string, init: RequestInit) => {
    if (!url.startsWith(laggingUrl) || !/GetStatus|ProveLatest|Read/.test(url))
      return sendRequest(url.replace(laggingUrl, healthyUrl), init);
    const method = url.replace(/\?.*/, "");
    if (!frozen.has(method)) {
      const response = await sendRequest(url.replace(laggingUrl, healthyUrl), init);
      frozen.set(method, new Response(await response.arrayBuffer(), response));
    }
    return requireValue(frozen.get(method)).clone();
  });
  const client = devnet.createClient([1], { gateways: [laggingUrl, healthyUrl] });
  await client.getStatus();
  assert.equal((await client.getAuction(item.drop, item.serial)).value, null);

  const auction = { op: "create_auction", ...item, price: 5, endTimeMs: Date.now() + 3_600_000 } as const;
  await submitOperation(devnet.createClient([1]), seller, auction);
  const key = sdk.deriveDevelopmentKey(client.genesis, bidder);
  assert.equal((await client.submitOperation(bidder, key, { op: "place_bid", ...item, amount: 5 })).code, "");
});

test("a bid enters an auction that is extended to the end of a void one", async () => {
  const [seller, bidder, item] = [24, 25, { drop: 0, serial: 24 }];
  const client = devnet.createClient([1]);
  const limitedKey = sdk.deriveDevelopmentKey(client.genesis, 26);
  const endTimeMs = Date.now() + 43_200_000;
  const limits = {
    op: "add_limited_key",
    key: limitedKey.publicKey,
    permissions: ["create_auction"],
    endTimeMs,
  } as const;
  const auction = { op: "create_auction", ...item, price: 5 } as const;
  await submitOperation(client, seller, { ...limits, dailyLimit: 100 });
  assert.equal((await client.submitOperation(seller, limitedKey, { ...auction, endTimeMs })).code, "");
  await submitOperation(client, seller, { ...limits, dailyLimit: 200 });
  await submitOperation(client, seller, { op: "settle_auction", ...item });
  const successor = { ...auction, endTimeMs: endTimeMs - 3_600_000, extensionMs: 86_400_000 };
  assert.equal((await client.submitOperation(seller, limitedKey, successor)).code, "");
  const key = sdk.deriveDevelopmentKey(client.genesis, bidder);
  for (const amount of [5, 6]) {
    assert.equal((await client.submitOperation(bidder, key, { op: "place_bid", ...item, amount })).code, "");
    assert.equal((await client.getAuction(item.drop, item.serial)).value?.endTimeMs, BigInt(endTimeMs));
  }
});
