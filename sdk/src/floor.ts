import { IdempotencyConflictError, NonceUsedError, RemintError } from "./errors.js";
import { MAX_PAGE_LIMIT } from "./network/pages.js";
import { isRejectionError } from "./network/rejections.js";
import type { CallOptions, Session } from "./network/session.js";
import { deriveNonce } from "./nonces.js";
import { copyOptions } from "./options.js";
import type { Item } from "./protocol/item.js";
import type { OutcomeCode, Receipt } from "./protocol/receipt.js";
import { convertUint64, type Uint64 } from "./protocol/wire.js";
import type { Sender } from "./sender.js";

const MAX_ASSIGNED_SERIALS = 4;
/** A retry without an assigned listing chooses at random among this many of the cheapest. */
const UNASSIGNED_RETRY_ROWS = 32;
/** The failures of a buy_item that another listing can avoid. */
const LOST_LISTING_CODES: OutcomeCode[] = ["not_listed", "over_max_price", "unknown_item", "item_frozen", "in_auction"];

/** Asks for one item of drop, at the lowest available price up to maxPrice. */
export interface FloorOrder {
  drop: Uint64;
  maxPrice: Uint64;
  acceptTerms?: boolean | undefined;
  /** All calls of an account with one key together buy at most one item, and pay at most two fees. */
  idempotencyKey: string;
}

interface Listing {
  readonly serial: bigint;
  readonly price: bigint;
}

/** An attempt to buy the item serial at its listed price. */
export interface FloorPurchase extends Listing {
  readonly receipt: Receipt;
}

/** A gateway shows no listing of another account within maxPrice. */
export class NoListingError extends RemintError {
  override name = "NoListingError";
}

/** Implements Client.buyFloor. */
export async function buyFloor(sender: Sender<bigint>, session: Session, order: FloorOrder): Promise<FloorPurchase> {
  order = copyOptions(order, ["drop", "maxPrice", "acceptTerms", "idempotencyKey"]);
  const [buyer, firstNonce] = [new FloorBuyer(sender, session, order), deriveNonce(order.idempotencyKey)];
  const first = await buyer.attemptPurchase(order.idempotencyKey);
  if (!LOST_LISTING_CODES.includes(first.receipt.code)) return first;
  // The retry is signed only after the proof that the first attempt has failed. Its key has a bounded length.
  return buyer.attemptPurchase(`remint/floor/${firstNonce}`, { height: first.receipt.height, nonce: firstNonce });
}

interface LostAttempt {
  height: bigint;
  nonce: bigint;
}

class FloorBuyer {
  private readonly drop: bigint;
  private readonly maxPrice: bigint;
  private readonly readOptions: CallOptions;

  constructor(
    private readonly sender: Sender<bigint>,
    private readonly session: Session,
    private readonly order: FloorOrder,
  ) {
    this.drop = convertUint64("drop", order.drop);
    this.maxPrice = convertUint64("maxPrice", order.maxPrice);
    this.readOptions = { timeoutMs: sender.options.timeoutMs, signal: sender.options.signal };
  }

  /** Returns the purchase with idempotencyKey, and sends it if there is none. */
  async attemptPurchase(idempotencyKey: string, lost?: LostAttempt): Promise<FloorPurchase> {
    const { client, account, signer, options } = this.sender;
    const earlier = await this.findPurchase(idempotencyKey);
    if (earlier) return earlier;
    const { serial, price } = await this.chooseListing(lost);
    // The listing's own price keeps its seller from raising it to the buyer's limit.
    const { acceptTerms = false } = this.order;
    const operation = { op: "buy_item", drop: this.drop, serial, maxPrice: price, acceptTerms } as const;
    try {
      const nonce = deriveNonce(idempotencyKey);
      return {
        serial,
        price,
        receipt: await client.submitOperation(account, signer, operation, { ...options, nonce }),
      };
    } catch (error) {
      const concurrent = error instanceof NonceUsedError && (await this.findPurchase(idempotencyKey));
      if (concurrent) return concurrent;
      throw error;
    }
  }

  private async findPurchase(idempotencyKey: string): Promise<FloorPurchase | null> {
    const { client, account } = this.sender;
    const executed = await client.findTransaction(account, idempotencyKey, this.readOptions);
    if (!executed) return null;
    const { transaction, receipt } = executed;
    const { operation } = transaction;
    if (operation.op === "buy_item" && operation.drop === this.drop && operation.maxPrice <= this.maxPrice)
      return { serial: operation.serial, price: operation.maxPrice, receipt };
    throw new IdempotencyConflictError(
      `account ${account} used idempotencyKey=${JSON.stringify(this.order.idempotencyKey)} for another order: ` +
        `${operation.op} in transaction ${transaction.id} at height ${receipt.height}`,
    );
  }

  private convertIfSuitable(serial: bigint, item: Item | null): Listing | undefined {
    if (typeof item?.price !== "bigint" || item.price > this.maxPrice || item.owner === this.sender.account)
      return undefined;
    return { serial, price: item.price };
  }

  /** Returns a proven open listing of another account within maxPrice. */
  private async chooseListing(lost?: LostAttempt): Promise<Listing> {
    const { client } = this.sender;
    for (const serial of lost ? await this.requestAssignedSerials(lost) : []) {
      const listing = this.convertIfSuitable(serial, (await client.getItem(this.drop, serial, this.readOptions)).value);
      if (listing) return listing;
    }
    const choiceCount = lost ? UNASSIGNED_RETRY_ROWS : 1;
    for (let cursor: string | undefined = "", limit = choiceCount; cursor !== undefined; limit = MAX_PAGE_LIMIT) {
      const { rows, nextCursor } = await client.storefront.listListings(this.drop, {
        ...this.readOptions,
        cursor,
        limit,
      });
      const listings = rows.flatMap((row) => this.convertIfSuitable(row.serial, row) ?? []);
      const listing = listings[Math.floor(Math.random() * Math.min(listings.length, choiceCount))];
      if (listing) return listing;
      cursor = (rows.at(-1)?.price ?? 0n) > this.maxPrice ? undefined : nextCursor;
    }
    throw new NoListingError(`no listing within the price limit: drop=${this.drop}, maxPrice=${this.maxPrice}`);
  }

  /** Returns a gateway's unproven advice for the retry of lost, or nothing if no gateway gives any. */
  private async requestAssignedSerials(lost: LostAttempt): Promise<bigint[]> {
    const { session, drop, maxPrice } = this;
    const request = { ...lost, drop, maxPrice, account: this.sender.account };
    try {
      const { serials } = await session.runCall(this.readOptions, (deadline) =>
        session.requestWithFailover(deadline, (gateway, signal) =>
          gateway.storefront.assignListing(request, { signal }),
        ),
      );
      return serials.slice(0, MAX_ASSIGNED_SERIALS);
    } catch (error) {
      if (isRejectionError(error)) return [];
      throw error;
    }
  }
}
