import { fromBinary } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { ReadRequestSchema } from "../src/generated/remint/v1/ledger_pb.js";
import { ListItemsRequestSchema } from "../src/generated/remint/v1/storefront_pb.js";
import * as sdk from "../src/index.js";
import { startDevnet, submitOperation, TIMEOUT_MS } from "./devnet.js";

const devnet = await startDevnet();
after(() => devnet.stopNetwork());

test("an absent auction at a past height fails no other read", async () => {
  const client = devnet.createClient([1]);
  const key = sdk.deriveDevelopmentKey(client.genesis, 1);
  const submitTransfer = () => client.submitOperation(1, key, { op: "transfer", to: 2, amount: 5 });
  const { height } = await submitTransfer();
  await submitTransfer();
  await Promise.all(
    Array.from({ length: 64 }, (_, account) => [
      assert.rejects(client.getAuction(0, account, { height }), /only at the latest height/),
      client.getAccount(account, { height }),
    ]).flat(),
  );
});

test("a gateway names the absent auctions of a batch, so that none is repeated alone", async (context) => {
  const [client, readCount, presentSerial] = [devnet.createClient([1]), 1000, 500];
  const endTimeMs = Date.now() + 3_600_000;
  const auction = { op: "create_auction", drop: 0, serial: presentSerial, price: 5, endTimeMs } as const;
  await submitOperation(client, presentSerial, auction);
  const { height } = await client.getAccount(1);
  await submitOperation(client, 1, { op: "transfer", to: 2, amount: 5 });
  const fetchMock = context.mock.method(globalThis, "fetch");
  await Promise.all(
    Array.from({ length: readCount }, async (_, serial) => {
      const answer = client.getAuction(0, serial, { height });
      if (serial === presentSerial) assert.ok((await answer).value);
      else await assert.rejects(answer, { name: "UnavailableError", message: /only at the latest height/ });
    }),
  );
  assert.ok(fetchMock.mock.callCount() < readCount / 2, `callCount=${fetchMock.mock.callCount()}`);
});

/** Makes gateway 1 answer a POST of method with failed_precondition if shouldReject holds for its body. */
function rejectRequests(context: TestContext, method: string, shouldReject: (body: Uint8Array) => boolean): void {
  const originalFetch = globalThis.fetch;
  context.mock.method(globalThis, "fetch", (url: string, init: RequestInit) =>
    url.startsWith(`${devnet.gateways[1]}/`) && url.endsWith(`/${method}`) && shouldReject(init.body as Uint8Array)
      ? Promise.resolve(Response.json({ code: "failed_precondition" }, { status: 400 }))
      : originalFetch(url, init),
  );
}

const createClient = (indexes: number[]) =>
  devnet.createClient(indexes, { silenceTimeoutMs: TIMEOUT_MS, hedgeDelayMs: TIMEOUT_MS });

test("a rejected batch moves to the next gateway", async (context) => {
  const readCount = 64;
  let queryCount = 0;
  rejectRequests(context, "Read", (body) => (queryCount += fromBinary(ReadRequestSchema, body).queries.length) > 0);
  const client = createClient([1, 2]);
  await Promise.all(Array.from({ length: readCount }, (_, account) => client.getAccount(account, { height: 0 })));
  assert.equal(queryCount, readCount);
});

test("the reads of a rejected batch get their own results in three rounds", async (context) => {
  const readCount = 256;
  let queryCount = 0;
  rejectRequests(context, "Read", (body) => {
    const { queries } = fromBinary(ReadRequestSchema, body);
    queryCount += queries.length;
    return queries.some(({ target }) => Number(target.value) % 2 === 1);
  });
  const client = createClient([1]);
  await Promise.all(
    Array.from({ length: readCount }, (_, account) => {
      const answer = client.getAccount(account, { height: 0 });
      return account % 2 === 1 ? assert.rejects(answer, sdk.UnavailableError) : answer;
    }),
  );
  assert.ok(queryCount <= 3 * readCount, `queryCount=${queryCount}`);
});

test("a gateway that rejects the first page of an inventory gets no later page", async (context) => {
  const [client, cursors] = [createClient([1, 2]), new Set<string | undefined>()];
  await submitOperation(client, 101, { op: "transfer_item", drop: 0, serial: 101, to: 100 });
  rejectRequests(
    context,
    "ListItems",
    (body) => cursors.add(fromBinary(ListItemsRequestSchema, body).page?.cursor).size > 0,
  );
  const { nextCursor = "" } = await client.storefront.listItems(100, { limit: 1 });
  assert.ok((await client.storefront.listItems(100, { cursor: nextCursor, limit: 1 })).isComplete);
  assert.deepEqual([...cursors], [""]);
});
