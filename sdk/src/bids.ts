import type { CallOptions } from "./network/session.js";
import type { Operation } from "./protocol/operation.js";
import { convertUint64 } from "./protocol/wire.js";
import type { WorkflowClient } from "./sender.js";

type Bid = Extract<Operation, { op: "place_bid" }>;

export function isUnboundBid(operation: Operation): operation is Bid {
  return operation.op === "place_bid" && convertUint64("endTimeMs", operation.endTimeMs ?? 0) === 0n;
}

/** Gives bid the end time of the item's current auction, so that it cannot enter a later one. */
export async function bindBid(client: WorkflowClient, bid: Bid, options: CallOptions): Promise<Bid> {
  const readAuction = async () => (await client.getAuction(bid.drop, bid.serial, options)).value;
  let auction = await readAuction();
  if (!auction || auction.endTimeMs <= client.getTime()) {
    // The answer may come from a cache. The status does not, and its seal becomes the least height of the next answer.
    await client.getStatus(options);
    auction = await readAuction();
  }
  return { ...bid, endTimeMs: auction?.endTimeMs ?? client.getTime() };
}
