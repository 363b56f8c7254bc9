import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { launchBrowser } from "./browser.js";
import { FORGING_GATEWAY, startDevnet, submitOperation, waitUntilIndexed } from "./devnet.js";
import { ExplorerPage } from "./explorer-page.js";
import { requireValue } from "./vectors.js";

const browser = await launchBrowser();
after(() => browser.close());
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([FORGING_GATEWAY, 1]);
const makeOpener = (account: number) =>
  new sdk.Opener(client, account, sdk.deriveDevelopmentKey(client.genesis, account));

test("one call opens a pack, also behind an absent player", async (context) => {
  const [creator, absentPlayer, drop, players] = [10, 11, 1, [20, 21, 22, 23, 24, 25, 26, 27]];
  const submit = async (account: number, operation: sdk.Operation) => {
    const receipt = await submitOperation(client, account, operation);
    assert.equal(receipt.code, "");
    return receipt;
  };
  for (const [index, supply] of [1, 40, 40].entries()) {
    const odds = [0, 1].map((slot) => ({ slot, weight: index === 0 ? 1_000_000 : index }));
    await submit(creator, { op: "create_drop", drop: 2 + index, supply, price: 0, pack: drop, odds });
  }
  await submit(creator, { op: "create_drop", drop, supply: 10, price: 5, slots: 2 });
  const buyPack = async (account: number) => (await submit(account, { op: "buy_drop", drop, maxPrice: 5 })).allocated;
  await submit(absentPlayer, { op: "open_pack", drop, serial: await buyPack(absentPlayer) });
  assert.equal((await client.getOpening(drop, 0)).value?.contents, null);

  const openings = await Promise.all(
    players.map(async (player) => makeOpener(player).openPack(drop, await buyPack(player))),
  );
  const abandoned = await makeOpener(creator).deliverPack(drop, 0);
  assert.deepEqual([abandoned.account, abandoned.contents[0]], [BigInt(absentPlayer), { drop: 2n, serial: 0n }]);
  for (const opening of [abandoned, ...openings]) {
    assert.deepEqual((await client.getOpening(drop, opening.index)).value, opening);
    for (const item of opening.contents)
      assert.equal((await client.getItem(item.drop, item.serial)).value?.owner, opening.account);
  }
  await assert.rejects(makeOpener(creator).openPack(drop, 0), /open_pack is failed with unknown_item/);
  const { value: pack, height } = await client.getPack(drop);
  assert.deepEqual(sdk.computeOdds(requireValue(pack ?? undefined), 0), [0, 1 / 3, 2 / 3]);
  assert.equal((await client.getDrop(2)).value?.pack, 1n);

  await waitUntilIndexed(client, height);
  const history = await client.storefront.listItemHistory(2, 0);
  assert.deepEqual(
    [history.rows.map((row) => row.transaction.operation.op), history.isComplete],
    [["deliver_pack"], true],
  );
  const items = await client.storefront.listItems(absentPlayer);
  const transactions = await client.storefront.listTransactions(absentPlayer);
  assert.deepEqual(
    [items.rows.length, items.isComplete, transactions.rows.length, transactions.isComplete],
    [3, true, 3, true],
  );

  const explorer = await ExplorerPage.openTestTab(context, browser, requireValue(devnet.gateways[1]));
  await explorer.openRoute(`drop/${drop}`, "Odds of the next pack");
  assert.deepEqual(
    (await explorer.getRows("Odds of the next pack", 3)).map((row) => row[2]),
    ["0% (weight 1000000)", "33.33% (weight 1)", "66.67% (weight 2)"],
  );
  await explorer.openRoute(`opening/${drop}/0`, "The seed follows");
  assert.deepEqual(await explorer.getFields("Account", "Status"), [String(absentPlayer), "Delivered"]);
  await explorer.openRoute(`transaction/${requireValue(history.rows[0]).transaction.id}`, "Contents");
  await explorer.openRoute("drop/2", "Found in the packs of");

  // The retry of a call whose open_pack has executed completes that opening, or returns it if it is complete.
  const serial = await buyPack(absentPlayer);
  const { allocated: index } = await submit(absentPlayer, { op: "open_pack", drop, serial });
  const retried = await makeOpener(absentPlayer).openPack(drop, serial);
  assert.deepEqual([retried, retried.isDelivered], [(await client.getOpening(drop, index)).value, true]);
  assert.deepEqual(await makeOpener(absentPlayer).openPack(drop, 0), abandoned);
});
