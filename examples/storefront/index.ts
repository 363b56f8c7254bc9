// Converts each verified event to balance changes, and appends them with its cursor to index.jsonl.
// An event stream never ends, so updateIndex sends a transaction and reads up to its height. Run one indexer at a time.
import { appendFileSync, readFileSync, truncateSync } from "node:fs";
import { sumEarnings, type LedgerEvent } from "@remint/sdk";
import { client, serverKey, SPONSOR } from "./store.js";

/** "issued" and "fees" are the counterparts of the changes of the total supply and the fee pool. */
type Posting = [account: bigint | `${"escrow" | "hold"}/${bigint}` | "orders" | "issued" | "fees", amount: bigint];

function listPostings({ transaction, receipt, sale, escrow }: LedgerEvent): Posting[] {
  const { account, sponsor, operation } = transaction;
  if (operation.op === "unknown") throw new Error(`transaction ${transaction.id} needs a newer SDK`);
  const postings: Posting[] = [];
  const addTransfer = (from: Posting[0], to: Posting[0], amount: bigint) => postings.push([from, -amount], [to, amount]);

  addTransfer(sponsor?.account ?? account, "fees", client.genesis.fee); // A failed transaction also pays.
  if (receipt.status !== "ok") return postings;
  if (sale) {
    const payees = [sale.seller, sale.creator, sale.marketplace, ...(sale.royaltyShares ?? []).map((share) => share.account)];
    for (const payee of new Set(payees)) addTransfer(sale.buyer, payee, sumEarnings(sale, payee));
  }
  // Each raffle has its own escrow, which also pays its awards.
  if (escrow && operation.op === "enter_raffle") addTransfer(escrow.account, `escrow/${operation.drop}`, escrow.amount);
  if (escrow && operation.op === "refund_entry") addTransfer(`escrow/${operation.drop}`, escrow.account, escrow.amount);
  if (sale && operation.op === "award_entry") addTransfer(`escrow/${operation.drop}`, sale.buyer, sale.price);
  // All offers and bids share the escrow "orders".
  if (escrow && ["make_offer", "place_bid"].includes(operation.op)) addTransfer(escrow.account, "orders", escrow.amount);
  if (escrow?.outbid) addTransfer("orders", escrow.outbid.account, escrow.outbid.amount);
  if (escrow && ["cancel_offer", "settle_auction"].includes(operation.op)) addTransfer("orders", escrow.account, escrow.amount);
  if (sale && ["accept_offer", "settle_auction"].includes(operation.op)) addTransfer("orders", sale.buyer, sale.price);
  if (operation.op === "transfer") addTransfer(account, operation.to, operation.amount);
  if (operation.op === "issue") addTransfer("issued", operation.to, operation.amount);
  if (operation.op === "redeem") addTransfer(account, "issued", operation.amount);
  if (operation.op === "hold_funds") addTransfer(operation.owner, `hold/${operation.owner}`, operation.amount);
  if (operation.op === "release_funds") addTransfer(`hold/${operation.owner}`, operation.to, operation.amount);
  return postings;
}

/** Returns the complete records, and removes the partial one that a crash or a full disk can leave. */
export function recoverRecords(): { cursor: string; postings: string[][] }[] {
  const content = readFileSync("index.jsonl", { flag: "a+" });
  truncateSync("index.jsonl", content.lastIndexOf("\n") + 1);
  return content.toString().split("\n").slice(0, -1).map((line) => JSON.parse(line));
}

/** Indexes all events up to a height that is above those of earlier calls, and returns that height. */
export async function updateIndex(): Promise<bigint> {
  const marker = await client.submitOperation(SPONSOR, serverKey, { op: "revoke" }); // It only consumes a new nonce.
  const height = marker.height - 1n;
  for await (const event of client.storefront.streamEvents({ cursor: recoverRecords().at(-1)?.cursor ?? "0" })) {
    if (event.receipt.height > height) break;
    const postings = (event.steps ?? [event]).flatMap(listPostings).map((posting) => posting.map(String));
    appendFileSync("index.jsonl", `${JSON.stringify({ cursor: event.cursor, postings })}\n`);
  }
  return height;
}
