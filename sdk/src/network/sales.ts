// Verifies a page of a drop's sales, like client/sales.go.
import { InvalidProofError } from "../errors.js";
import { locateAmounts } from "../protocol/amounts.js";
import { parseCursor, type LedgerEvent } from "./events.js";
import { formatPrevious } from "./history.js";

/** Reports whether event, which is not atomic, has paid for an item of drop. */
export function isSale({ sale, transaction: { operation } }: LedgerEvent, drop: bigint): boolean {
  return sale !== undefined && "drop" in operation && operation.drop === drop;
}

/** Reports whether later rules define the operation of event, or the record of its amounts. */
function isUnknown({ transaction, receipt, amountsProof }: LedgerEvent): boolean {
  return transaction.operation.op === "unknown" || (!amountsProof && locateAmounts(transaction, receipt) !== undefined);
}

/** Checks the verified events of the page at cursor. The next cursor follows from the last one, so the list is finite. */
export function checkSalePage(drop: bigint, cursor: string, events: LedgerEvent[], claimsEnd: boolean) {
  const rows = [];
  let nextCursor = cursor;
  for (const event of events) {
    const [location, operations] = [parseCursor(event.cursor), event.steps ?? [event]];
    if (nextCursor !== "" && location > parseCursor(nextCursor))
      throw new InvalidProofError(`event ${event.cursor} is out of order`);
    if (operations.some((operation) => isSale(operation, drop))) rows.push(event);
    else if (!operations.some(isUnknown))
      throw new InvalidProofError(`event ${event.cursor} sells no item of drop ${drop}`);
    nextCursor = formatPrevious(location);
  }
  if (!claimsEnd && events.length === 0) throw new InvalidProofError("the page has no sale, but does not end the list");
  return { rows, nextCursor: claimsEnd ? "" : nextCursor, unknownCount: events.length - rows.length };
}
