// Opens and funds an account for each player, and prints the accounts as CSV.
import { client, completePayment, ISSUER, loadKey, paymentKey, PLAYER_NAMES, serverKey, SPONSOR } from "./store.js";

/** The handler of the payment provider's webhook, which may be delivered more than once. */
async function creditPayment(to: bigint, amount: bigint, reference: string): Promise<void> {
  await completePayment(reference, { isRedemption: false, account: to, amount }, () =>
    client.submitOperation(ISSUER, paymentKey, { op: "issue", to, amount, reference }));
}

async function onboardPlayer(name: string) {
  const account = await client.findOrOpenAccount(SPONSOR, serverKey, loadKey(name).publicKey, { isNewKey: true });
  await creditPayment(account, 100n, `card-${account}-1`); // A reference is public, so it has no personal data.
  return `${name},${account},${(await client.getAccount(account)).value?.balance}`;
}

console.log(["name,account,balance", ...(await Promise.all(PLAYER_NAMES.map(onboardPlayer)))].join("\n"));
