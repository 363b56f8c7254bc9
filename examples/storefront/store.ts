// The accounts, keys and sponsorship policy that the programs of docs/storefront.md share.
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { isDeepStrictEqual } from "node:util";
import * as sdk from "@remint/sdk";

export const [ISSUER, MARKETPLACE, SPONSOR, CREATOR, ARTIST, SUPPORT] = [1n, 2n, 3n, 4n, 5n, 6n];
export const [BADGE, PACK, COMMON, RARE, TROPHY] = [8n, 10n, 11n, 12n, 13n];
export const PLAYER_NAMES = ["alice", "bob", "carol", "dave", "erin"];

export const client = new sdk.Client({
  genesis: readFileSync("net/genesis.json", "utf8"),
  gateways: JSON.parse(readFileSync("net/cluster.json", "utf8")).gateways,
});

export const getKey = (account: bigint) => sdk.deriveDevelopmentKey(client.genesis, account);

// In production, pass a seed from your secret store to new PrivateKey, or implement Signer.
export function loadKey(name: string): sdk.PrivateKey {
  if (!existsSync(`${name}.seed`)) writeFileSync(`${name}.seed`, new sdk.PrivateKey().exportSeed(), { mode: 0o600 });
  return new sdk.PrivateKey(readFileSync(`${name}.seed`, "utf8"));
}

export const [serverKey, paymentKey, gameKey] = ["server", "payment", "game"].map(loadKey);

export function requireSuccess(receipt: sdk.Receipt): sdk.Receipt {
  if (receipt.status !== "ok") throw new Error(`transaction ${receipt.transactionId} failed with ${receipt.code}`);
  return receipt;
}

export const submitAs = async (account: bigint, operation: sdk.Operation) =>
  requireSuccess(await client.submitOperation(account, getKey(account), operation));

/**
 * Returns once the ledger has proven that reference belongs to expected, and calls send if it has no such payment yet.
 * It is safe to repeat after a timeout or a crash, when an earlier transaction may have executed without a receipt.
 */
export async function completePayment(reference: string, expected: sdk.Payment, send: () => Promise<sdk.Receipt>) {
  let { value: payment } = await client.getPayment(reference);
  if (payment === null) {
    const { code } = await send();
    payment = (await client.getPayment(reference)).value;
    if (payment === null) throw new Error(`payment ${reference} failed with ${code}`);
  }
  if (!isDeepStrictEqual(payment, expected)) throw new Error(`reference ${reference} belongs to another payment`);
}

const admissions = new Set<string>();

/** Call this once account has passed your queue and identity check for drop. */
export async function admitPlayer(account: bigint, drop: bigint): Promise<void> {
  if ((await client.getDrop(drop)).value?.creator !== CREATOR) throw new Error(`drop ${drop} is not the storefront's`);
  admissions.add(`${account}/${drop}`);
}

const SPONSORED_OPERATIONS = ["open_pack", "reveal_packs", "deliver_pack", "burn_item", "mint_item",
  "list_item", "buy_item", "make_offer", "accept_offer", "cancel_offer", "create_auction", "place_bid", "settle_auction"];
const DAILY_OPERATIONS = 20;
const operationCounts = new Map<string, number>(); // With several servers, keep these in your database.

function chargeBudget(account: bigint, operationCount: number): void {
  const key = `${account}/${Math.floor(client.getTime() / 86_400_000)}`;
  const total = (operationCounts.get(key) ?? 0) + operationCount;
  if (total > DAILY_OPERATIONS) throw new Error(`account ${account} exceeds its budget of ${DAILY_OPERATIONS} operations`);
  operationCounts.set(key, total);
}

/** The handler of POST /sponsor. */
async function approveRequest(sessionAccount: bigint, body: Uint8Array): Promise<Uint8Array> {
  const request = sdk.parseSponsorshipRequest(client.genesis, body, { allowAtomic: true });
  if (request.account !== sessionAccount) throw new Error(`account ${request.account} is not the session's`);
  if (request.expiryMs > client.getTime() + 600_000) throw new Error(`expiryMs=${request.expiryMs} is too late`);
  const steps = sdk.listSteps(request);
  for (const { account, operation } of steps) {
    if (operation.op === "enter_raffle" || operation.op === "buy_drop" || operation.op === "buy_presale") {
      if (!admissions.has(`${account}/${operation.drop}`)) throw new Error(`account ${account} is not admitted`);
    } else if (!SPONSORED_OPERATIONS.includes(operation.op)) {
      throw new Error(`${operation.op} is not sponsored`);
    }
  }
  chargeBudget(sessionAccount, steps.length);
  return sdk.approveSponsorship(request, SPONSOR, serverKey);
}

/** Simulates a player's browser, where the signer is a Passkey and the default sponsor calls fetch. */
async function loadPlayer(name: string) {
  const key = loadKey(name);
  const account = await client.findAccount(key.publicKey);
  if (account === null) throw new Error(`player ${name} has no account`);
  const sponsor: sdk.Sponsor = ({ bytes }) => approveRequest(account, bytes);
  const submitOperation = async (operation: sdk.Operation) =>
    requireSuccess(await client.submitOperation(account, key, operation, { sponsor }));
  return { account, key, sponsor, submitOperation };
}

export const loadPlayers = () => Promise.all(PLAYER_NAMES.map(loadPlayer));
