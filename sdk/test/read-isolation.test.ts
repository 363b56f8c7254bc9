import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { startDevnet } from "./devnet.js";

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
