// The lists of offers and of an account's orders.
import { InvalidProofError, UnknownRecordError } from "../errors.js";
import type { OrderPage, OrderRow as OrderRowMessage } from "../generated/remint/v1/storefront_pb.js";
import { queryItem, type ItemRow } from "../protocol/item.js";
import { queryAuction, queryOffer, type Auction, type Offer } from "../protocol/order.js";
import { deferDecoding, type Query } from "../protocol/query.js";
import { checkPage, MAX_PAGE_LIMIT, type PageOrder } from "./pages.js";
import type { Session } from "./session.js";

const KINDS = ["offer", "bid", "auction", "listing"];

/** An order whose state is proven at height. A bid is an auction in which the account has the highest bid. */
export type OrderRow = { readonly height: bigint } & (
  | { readonly kind: "offer"; readonly offer: Offer }
  | { readonly kind: "bid" | "auction"; readonly auction: Auction }
  | { readonly kind: "listing"; readonly listing: ItemRow }
);

export interface OrderList extends PageOrder<OrderRow> {
  /** Reports whether row has a position in the list. */
  isStored: (row: OrderRow) => boolean;
  /** Reports whether such a row has not ended. */
  isCurrent: (row: OrderRow) => boolean;
}

/** Returns the IDs of the record of row. */
function getIds(row: OrderRow): bigint[] {
  if (row.kind === "offer") return [row.offer.buyer, row.offer.offer];
  const { drop, serial } = row.kind === "listing" ? row.listing : row.auction;
  return [drop, serial];
}

function findAccount(row: OrderRow): bigint | null {
  if (row.kind === "offer") return row.offer.buyer;
  if (row.kind === "listing") return row.listing.owner;
  return row.kind === "bid" ? row.auction.bidder : row.auction.seller;
}

export function makeOfferList(drop: bigint, serial: bigint | undefined): OrderList {
  const fitsItem = (offer: Offer) => serial === undefined || (offer.serial ?? serial) === serial;
  return {
    positionLength: 3,
    getPosition: (row) => [BigInt.asUintN(64, ~(row.kind === "offer" ? row.offer.price : 0n)), ...getIds(row)],
    isStored: (row) => row.kind === "offer" && row.offer.drop === drop && fitsItem(row.offer),
    isCurrent: (row) => row.kind === "offer" && row.offer.status === "open",
  };
}

export function makeAccountOrderList(account: bigint): OrderList {
  return {
    positionLength: 3,
    getPosition: (row) => [BigInt(KINDS.indexOf(row.kind)), ...getIds(row)],
    isStored: (row) => findAccount(row) === account,
    isCurrent: (row) => row.kind !== "listing" || row.listing.price !== null,
  };
}

async function verifyRow(session: Session, message: OrderRowMessage, height: bigint): Promise<OrderRow> {
  const { kind, query, answer: { proofs = [], referenceProofs = [] } = {} } = message;
  const verifyValue = async <T>(valueQuery: Query<T | null>) => {
    const answer = session.verifier.verifyAnswer(deferDecoding(valueQuery), height, [...proofs, ...referenceProofs]);
    if (answer.seal.height !== height)
      throw new InvalidProofError(`an order has a seal at height ${answer.seal.height}, expected ${height}`);
    await session.freshness.checkLatest(answer, 0n);
    const value = answer.value();
    if (value === null) throw new InvalidProofError(`a listed ${kind} does not exist at height ${height}`);
    return value;
  };
  const target = query?.target;
  if (kind === "offer" && target?.case === "offer")
    return { kind, height, offer: await verifyValue(queryOffer(target.value.buyer, target.value.offer)) };
  if ((kind === "bid" || kind === "auction") && target?.case === "auction")
    return { kind, height, auction: await verifyValue(queryAuction(target.value.drop, target.value.serial)) };
  if (kind !== "listing" || target?.case !== "item")
    throw new InvalidProofError(`an order has kind=${kind.slice(0, 32)}, which its query does not fit`);
  const { drop, serial } = target.value;
  return { kind, height, listing: { drop, serial, height, ...(await verifyValue(queryItem(drop, serial))) } };
}

/** Derives each row from its proofs. A page without rows must have skipped a stored one, so the list is finite. */
export async function verifyOrderPage(session: Session, list: OrderList, cursor: string, page: OrderPage | undefined) {
  if (!page || page.rows.length > MAX_PAGE_LIMIT)
    throw new InvalidProofError(`a page has ${page?.rows.length ?? "no"} orders, expected 0 to ${MAX_PAGE_LIMIT}`);
  const { height, nextCursor } = page;
  const skipped = page.rows.length === 0 ? page.skippedRow : undefined;
  const messages = skipped ? [skipped] : page.rows;
  const rows = [];
  for (const message of messages) {
    try {
      rows.push(await verifyRow(session, message, height));
    } catch (error) {
      if (!(error instanceof UnknownRecordError)) throw error;
    }
  }
  if (!rows.every((row) => list.isStored(row) && list.isCurrent(row) === !skipped))
    throw new InvalidProofError("a row does not belong to the list");
  const unknownCount = messages.length - rows.length;
  checkPage(list, cursor, { rows, nextCursor, unknownCount });
  const indexedHeight = height < page.indexedHeight ? height : page.indexedHeight;
  return { rows: skipped ? [] : rows, nextCursor, indexedHeight, unknownCount };
}
