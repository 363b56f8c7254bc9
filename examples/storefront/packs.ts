// Creates the drops of a season. Each player buys a pack in the presale, opens it and crafts a trophy.
import assert from "node:assert/strict";
import { completeDraft, Opener, parseDraft, signDraft, type PackItem } from "@remint/sdk";
import { admitPlayer, ARTIST, client, COMMON, CREATOR, gameKey, loadPlayers, PACK, RARE, requireSuccess, submitAs, SUPPORT, TROPHY } from "./store.js";

const royaltyPayees = [{ account: CREATOR, bps: 7500 }, { account: ARTIST, bps: 2500 }];
const terms = { op: "create_drop", set: 1, royaltyBps: 1000, minRoyalty: 1, royaltyPayees, saleOnly: true, authority: SUPPORT } as const;
for (const [drop, weight] of [[COMMON, 9], [RARE, 1]] as const)
  await submitAs(CREATOR, { ...terms, drop, supply: 500, price: 0, pack: PACK, odds: [0, 1, 2, 3, 4].map((slot) => ({ slot, weight })) });
const startTimeMs = client.getTime() + 3_600_000; // Then everybody can buy, at the full price.
await submitAs(CREATOR, { ...terms, drop: PACK, supply: 100, slots: 5, price: 20, presalePrice: 10, startTimeMs });
await submitAs(CREATOR, { ...terms, drop: TROPHY, supply: 100, price: 0, cosigner: CREATOR }); // Nobody can buy one.

for (const { account, key, sponsor, submitOperation } of await loadPlayers()) {
  await submitAs(CREATOR, { op: "allow_buyer", drop: PACK, to: account });
  await assert.rejects(submitOperation({ op: "buy_presale", drop: PACK, maxPrice: 10 }), /not admitted/);
  await admitPlayer(account, PACK);
  const { allocated: serial } = await submitOperation({ op: "buy_presale", drop: PACK, maxPrice: 10, acceptTerms: true });
  const { contents } = await new Opener(client, account, key, { sponsor }).openPack(PACK, serial);

  // On the game server, which checks the recipe.
  const isCard = ({ drop }: PackItem) => drop === COMMON || drop === RARE;
  assert.ok(contents.length === 5 && contents.every(isCard));
  const burns = contents.map((card) => ({ account, operation: { op: "burn_item", ...card } as const }));
  const parties = [{ account, publicKeys: [key.publicKey] }, { account: CREATOR, publicKeys: [gameKey.publicKey] }];
  const steps = [...burns, { account: CREATOR, operation: { op: "mint_item", drop: TROPHY, to: account, acceptTerms: true } as const }];
  const { bytes } = await signDraft(await client.createDraft(parties, steps, { sponsor }), gameKey);

  // In the browser. A passkey's prompt does not show what it signs, so check every step of another party's draft.
  const draft = parseDraft(client.genesis, bytes);
  assert.deepEqual(draft.steps, steps);
  requireSuccess(await client.submitTransaction(completeDraft(await signDraft(draft, key))));
}
