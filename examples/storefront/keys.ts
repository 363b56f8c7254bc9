// Gives each server a limited key for 30 days.
import type { Permission, Signer } from "@remint/sdk";
import { client, CREATOR, gameKey, ISSUER, paymentKey, serverKey, SPONSOR, submitAs } from "./store.js";

async function limitKey(account: bigint, { publicKey: key }: Signer, permissions: Permission[], dailyLimit: number) {
  await submitAs(account, { op: "add_limited_key", key, permissions, dailyLimit, endTimeMs: client.getTime() + 30 * 86_400_000 });
}

await limitKey(SPONSOR, serverKey, ["sponsor", "open_account", "close_raffle", "draw_raffle", "award_entry", "refund_entry"], 1000);
await limitKey(ISSUER, paymentKey, ["sponsor", "issue"], 10_000);
await limitKey(CREATOR, gameKey, ["mint_item"], 1000);

const excess = { op: "issue", to: 99, amount: 1_000_000, reference: "excess" } as const;
await client.submitOperation(ISSUER, paymentKey, excess).catch((error) => console.log(error.code));
