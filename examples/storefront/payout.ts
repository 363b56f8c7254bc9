// Redeems the funds of a player for a payout outside the ledger.
import assert from "node:assert/strict";
import { approveSponsorship, parseSponsorshipRequest, type Sponsor } from "@remint/sdk";
import { client, completePayment, ISSUER, loadPlayers, paymentKey } from "./store.js";

const [{ account, key }] = await loadPlayers();
const payout = { op: "redeem", amount: 70n, reference: "wire-1" } as const;
const sponsor: Sponsor = ({ bytes }) => {
  // The payment service co-signs only the payout that it has agreed to, and only for a short time.
  const request = parseSponsorshipRequest(client.genesis, bytes);
  assert.deepEqual([request.account, request.operation], [account, payout]);
  assert.ok(request.expiryMs <= client.getTime() + 600_000);
  return approveSponsorship(request, ISSUER, paymentKey);
};
await completePayment(payout.reference, { isRedemption: true, account, amount: payout.amount }, () =>
  client.submitOperation(account, key, payout, { sponsor }));
