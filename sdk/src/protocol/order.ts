// Offers and auctions. internal/market/offer.go and auction.go specify the records.
import { isGrantRevoked, isInAuction } from "./item.js";
import { decodeRecord, makeKey, type DependentQuery } from "./query.js";
import { convertUint64, type Reader, type Uint64 } from "./wire.js";

const OFFER_TABLE = 140;
const AUCTION_TABLE = 141;
const MAX_BID = 2n ** 64n - 1n;

/**
 * Any account can cancel an offer, or settle an auction, that is not open. A void order can only be refunded: its limited
 * key was removed or got new limits, or the drop's authority froze or moved the auction's item. A Client has applied the
 * end time. Verifier.verifyAnswer can do that only if the answer's seal has the answer's height.
 */
export type OrderStatus = "open" | "ended" | "void";

/** An offer that was neither accepted nor canceled. price is in escrow. */
export interface Offer {
  readonly buyer: bigint;
  readonly offer: bigint;
  readonly drop: bigint;
  /** null if the offer is for any item of drop. */
  readonly serial: bigint | null;
  readonly price: bigint;
  /** The Unix time at which the offer expires, or its limited key if that is earlier. */
  readonly endTimeMs: bigint;
  readonly status: OrderStatus;
}

/** An auction that was not settled. bid is in escrow. */
export interface Auction {
  readonly drop: bigint;
  readonly serial: bigint;
  readonly seller: bigint;
  /** The least first bid. */
  readonly price: bigint;
  /** The least next bid. */
  readonly minBid: bigint;
  /** null before the first bid. */
  readonly bidder: bigint | null;
  readonly bid: bigint;
  /** The Unix time at which the bidding ends. A bid raises it to extensionMs after that bid. */
  readonly endTimeMs: bigint;
  readonly extensionMs: bigint;
  /** endTimeMs before any extension. A place_bid names the auction by it. */
  readonly scheduledEndMs: bigint;
  /** Set if a limited key created the auction. The seller can then void it until it is settled. */
  readonly isRevocable: boolean;
  readonly status: OrderStatus;
}

/** The serial of the grant of each decoded order, which is no part of its public form. */
const grantSerials = new WeakMap<Offer | Auction, bigint>();

function attachGrant<Order extends Offer | Auction>(order: Order, grantSerial: bigint): Order {
  grantSerials.set(order, grantSerial);
  return order;
}

function applyTime<Order extends Offer | Auction>(order: Order | null, timeMs: bigint): Order | null {
  return order?.status === "open" && timeMs >= order.endTimeMs ? { ...order, status: "ended" } : order;
}

function readOffer(reader: Reader, offer: bigint): Offer {
  const [buyer, drop] = [reader.readBigEndian(), reader.readVarint()];
  const serial = reader.readNumber(1) === 1 ? reader.readVarint() : null;
  const [price, endTimeMs] = [reader.readVarint(), reader.readVarint()];
  return attachGrant({ buyer, offer, drop, serial, price, endTimeMs, status: "open" }, reader.readVarint());
}

/** A finished offer is deleted, so only the latest height can prove an absence. */
export function queryOffer(buyer: Uint64, offer: Uint64): DependentQuery<Offer | null> {
  const id = { buyer: convertUint64("buyer", buyer), offer: convertUint64("offer", offer) };
  return {
    message: { target: { case: "offer", value: id } },
    keys: [makeKey(OFFER_TABLE, id.buyer, 0, id.offer)],
    decodeValues: (value) => decodeRecord("offer", value, (reader) => readOffer(reader, id.offer)),
    applyReferences: (order, readReference) =>
      order && isGrantRevoked(readReference, order.buyer, grantSerials.get(order) ?? 0n)
        ? { ...order, status: "void" }
        : order,
    applyTime,
  };
}

function readAuction(reader: Reader, item: { drop: bigint; serial: bigint }): Auction {
  const [seller, price, extensionMs] = [reader.readBigEndian(), reader.readVarint(), reader.readVarint()];
  const [scheduledEndMs, latestEndMs, grantSerial] = [reader.readVarint(), reader.readVarint(), reader.readVarint()];
  const [bidder, bid] = reader.readNumber(1) === 1 ? [reader.readVarint(), reader.readVarint()] : [null, 0n];
  const extendedEndMs = reader.readBigEndian() + extensionMs;
  const limitedEndMs = extendedEndMs < latestEndMs ? extendedEndMs : latestEndMs;
  const endTimeMs = limitedEndMs > scheduledEndMs ? limitedEndMs : scheduledEndMs;
  const minBid = bidder === null ? price : bid + (bid < MAX_BID ? 1n : 0n);
  const terms = { ...item, seller, price, minBid, bidder, bid, endTimeMs, extensionMs, scheduledEndMs };
  return attachGrant({ ...terms, isRevocable: grantSerial !== 0n, status: "open" }, grantSerial);
}

/** A settled auction is deleted, so only the latest height can prove an absence. */
export function queryAuction(drop: Uint64, serial: Uint64): DependentQuery<Auction | null> {
  const id = { drop: convertUint64("drop", drop), serial: convertUint64("serial", serial) };
  return {
    message: { target: { case: "auction", value: id } },
    keys: [makeKey(AUCTION_TABLE, id.drop, 0, id.serial)],
    decodeValues: (value) => decodeRecord("auction", value, (reader) => readAuction(reader, id)),
    applyReferences: (order, readReference) =>
      order &&
      (!isInAuction(readReference, id) || isGrantRevoked(readReference, order.seller, grantSerials.get(order) ?? 0n))
        ? { ...order, status: "void" }
        : order,
    applyTime,
  };
}
