import type { Session } from "./network/session.js";
import { runWithDeadline, waitUnlessAborted, type Deadline } from "./network/timing.js";
import type { Operation } from "./protocol/operation.js";
import { queryAuction } from "./protocol/order.js";
import { convertUint64 } from "./protocol/wire.js";

type Bid = Extract<Operation, { op: "place_bid" }>;

export function isUnboundBid(operation: Operation): operation is Bid {
  return operation.op === "place_bid" && convertUint64("endTimeMs", operation.endTimeMs ?? 0) === 0n;
}

/** Verifies the latest seal of each gateway that answers, so that the highest is the least height of later answers. */
async function learnHighestSeal(session: Session, deadline: Deadline): Promise<void> {
  await Promise.allSettled(
    session.gateways.map((gateway) =>
      runWithDeadline(session.silenceTimeoutMs, deadline.signal, async ({ signal }) =>
        session.verifier.verifySeal((await waitUnlessAborted(gateway.ledger.getStatus({}, { signal }), signal)).seal),
      ),
    ),
  );
}

/** Gives bid the scheduled end of the item's current auction, so that it cannot enter a later one. */
export async function bindBid(session: Session, deadline: Deadline, bid: Bid): Promise<Bid> {
  const readAuction = async () => (await session.readValue(deadline, queryAuction(bid.drop, bid.serial))).value;
  let auction = await readAuction();
  if (!auction || auction.status === "void" || auction.endTimeMs <= session.freshness.clock.getTime()) {
    // The answer may come from a cache, or from a gateway that lags.
    await learnHighestSeal(session, deadline);
    auction = await readAuction();
  }
  return { ...bid, endTimeMs: auction?.scheduledEndMs ?? session.freshness.clock.getTime() };
}
