import { InvalidProofError, UnknownRecordError } from "./errors.js";
import type { Event, ItemRow as ItemRowMessage, ListItemHistoryResponse } from "./generated/remint/v1/storefront_pb.js";
import { restoreSeals, type AnchoredResponse } from "./network/ancestry.js";
import { followEvents, parseCursor, verifyEvent, type LedgerEvent } from "./network/events.js";
import { BehindError, parseProgress, type Progress } from "./network/freshness.js";
import { CountMismatchError, type Gateway } from "./network/gateway.js";
import { HistoryCheck, makeAccountHistory, makeItemHistory, type History } from "./network/history.js";
import {
  findInventoryEnd,
  InventorySources,
  locateInInventory,
  restrictToDrop,
  verifyItemCount,
} from "./network/inventory.js";
import { makeAccountOrderList, makeOfferList, verifyOrderPage, type OrderRow } from "./network/orders.js";
import { checkPage, MAX_PAGE_LIMIT, type PageOrder } from "./network/pages.js";
import { checkSalePage } from "./network/sales.js";
import { mapInTimeSlices } from "./network/scheduler.js";
import { isRejectionError } from "./network/rejections.js";
import type { CallOptions, Session } from "./network/session.js";
import type { Deadline } from "./network/timing.js";
import { CALL_OPTIONS, copyOptions } from "./options.js";
import { queryItem, type ItemRow } from "./protocol/item.js";
import type { Offer } from "./protocol/order.js";
import { deferDecoding, queryAccount } from "./protocol/query.js";
import { queryDrop } from "./protocol/terms.js";
import { convertUint64, decodeHex, HASH_BYTES, type Uint64 } from "./protocol/wire.js";

/** A page of a history has whole chunks of up to 256 events at both ends. */
const MAX_PAGE_EVENTS = MAX_PAGE_LIMIT + 2 * 256;
const PAGE_OPTIONS = [...CALL_OPTIONS, "cursor", "limit"] as const;

export interface PageOptions extends CallOptions {
  /** The nextCursor of the previous page. */
  cursor?: string | undefined;
  /** The most rows, from 1 to 256. The default is 50. */
  limit?: number;
}

/** Part of a list, whose rows follow those of the earlier pages. */
export interface Page<Row> {
  readonly rows: Row[];
  /** undefined at the end of the list. An earlier page may be short, and that of a history empty. */
  readonly nextCursor: string | undefined;
  /**
   * Set if proofs show that no row is missing up to nextCursor, or up to the end of the list. Otherwise that is the
   * gateway's claim. Only histories and listItems can have it.
   */
  readonly isComplete: boolean;
  /** The proven number of rows of all pages of listItems. */
  readonly totalCount?: bigint;
  /** Rows above this height may be missing. It is proven only in a first page with isComplete or totalCount. */
  readonly indexedHeight: bigint;
  /** The number of items that rows omits because their records are of an unknown kind. */
  readonly unknownCount: number;
}

/** An offer whose state is proven at height. */
export interface OfferRow extends Offer {
  readonly height: bigint;
}

export interface ItemOptions extends PageOptions {
  /** Selects one drop. The state has no count of those items, so no page has isComplete or totalCount. */
  drop?: Uint64 | undefined;
  /**
   * A sealed height. Gateways refuse it once the account has since lost items in over 1,024 chunks, or gained over 10,000
   * in a row. Before rules version 6, each chunk with its transactions counts as a loss. The default is the latest height.
   */
  height?: Uint64 | undefined;
}

export interface EarningsOptions {
  /** Also selects the sales that paid the account as a drop's creator or as the marketplace. */
  withEarnings?: boolean;
  /** Also selects the transactions whose fee the account paid as their sponsor. */
  withSponsored?: boolean;
}

/** The gateway's unproven report of what an account got from the fee pool for its nodes. */
export interface ReportedPayout {
  /** The epoch that began with the payout, before the first transaction of height. */
  readonly epoch: bigint;
  readonly height: bigint;
  readonly timeMs: bigint;
  readonly amount: bigint;
}

export interface StreamOptions extends EarningsOptions {
  /** The cursor of the last processed event, or a height: "0" precedes every event. The default is the latest height. */
  cursor?: string | undefined;
  /** Selects the transactions that involve this account. */
  account?: Uint64;
  /** Selects the operations on this drop and its items. */
  drop?: Uint64;
  /** Makes the stream throw the signal's reason. */
  signal?: AbortSignal;
  /** Receives the cause of each reconnection. */
  onFailure?: (failure: Error) => void;
}

const ID_ORDER: PageOrder<bigint> = { getPosition: (id) => [id] };
const ITEM_ORDER: PageOrder<Pick<ItemRow, "drop" | "serial">> = { getPosition: ({ drop, serial }) => [drop, serial] };
const LISTING_ORDER: PageOrder<ItemRow> = { getPosition: ({ price, serial }) => [price ?? 0n, serial] };
const PAYOUT_ORDER: PageOrder<ReportedPayout> = { getPosition: ({ epoch }) => [epoch], isDescending: true };

/** What a request has verified of a response. An empty nextCursor ends the list. */
interface VerifiedPage<Row> {
  rows: Row[];
  nextCursor?: string;
  indexedHeight: bigint;
  isComplete?: boolean;
  totalCount?: bigint;
  unknownCount?: number;
}

type PageRequest<Row> = (
  gateway: Gateway,
  page: { cursor: string; limit: number },
  call: { signal: AbortSignal; onHeader: (headers: Headers) => void; onTrailer: () => void },
  attempt: Deadline,
) => Promise<VerifiedPage<Row>>;

interface PageChecks<Row> {
  /** The gateway to ask first. */
  first?: Gateway | undefined;
  /** The order of a list whose cursors are the gateway's. */
  order?: PageOrder<Row>;
  /** Set if the cursor names the height of the page, which then need not be recent. */
  hasFixedHeight?: boolean;
  readRow?: (deadline: Deadline, row: Row, indexedHeight: bigint) => Promise<void>;
}

/** Lists and events from the indexes of gateways. Each item and event is verified. */
export class Storefront {
  private readonly inventorySources = new InventorySources();

  constructor(
    private readonly session: Session,
    private readonly getSealedHeight: (options: CallOptions) => Promise<bigint>,
  ) {}

  /**
   * Returns the items of account, in ascending order of drop and serial. All pages are of the height of the first.
   * totalCount proves their number, so the list ends with every item or with an error. Only its last page has
   * isComplete, because only that one reveals an omission from an earlier one. Both are unset while a ledger that began
   * before rules version 6 has not counted its older items.
   */
  async listItems(account: Uint64, options: ItemOptions = {}): Promise<Page<ItemRow>> {
    options = copyOptions(options, [...PAGE_OPTIONS, "drop", "height"]);
    const { drop: dropOption, height: heightOption, ...pageOptions } = options;
    const drop = dropOption === undefined ? undefined : convertUint64("drop", dropOption);
    const fixedHeight = heightOption === undefined ? undefined : convertUint64("height", heightOption);
    const id = convertUint64("account", account);
    const cursor = locateInInventory(options.cursor ?? "", drop, fixedHeight);
    const { position, height, rowCount } = cursor;
    const request = { account: id, withProofs: true, withCompleteness: true, ...(height !== undefined && { height }) };
    let hasCountMismatch = false;
    return this.requestPage(
      pageOptions,
      { hasFixedHeight: height !== undefined, first: this.inventorySources.getSource(id, cursor) },
      async (gateway, { limit }, call, attempt) => {
        const response = await this.requestAnchored((ancestry) =>
          gateway.storefront.listItems({ ...request, page: { cursor: position, limit }, ancestry }, call),
        );
        const totalCount = await verifyItemCount(this.session, id, cursor, response);
        const page = await this.verifyItems(attempt, response, true, (row) => row.owner === id);
        // An item with an unknown record shows no owner, but has a position and counts like any other.
        checkPage(ITEM_ORDER, position, { rows: response.items, nextCursor: page.nextCursor });
        if (drop !== undefined) return { ...page, ...restrictToDrop(page, drop, response.height) };
        if (totalCount === undefined || rowCount === undefined) return page;
        const hasUnknownRow = cursor.hasUnknownRow === true || page.unknownCount > 0;
        try {
          const end = findInventoryEnd(response, rowCount, totalCount, hasUnknownRow);
          if (rowCount === 0n && end.nextCursor) this.inventorySources.setSource(id, response.height, gateway);
          return { ...page, ...end };
        } catch (error) {
          hasCountMismatch ||= error instanceof CountMismatchError;
          throw error;
        }
      },
    ).catch((error: unknown) => {
      if (isRejectionError(error)) this.inventorySources.avoidSource(id, cursor, hasCountMismatch);
      throw error;
    });
  }

  /** Returns the listed items of drop, in ascending order of price and serial. A gateway can omit some. */
  async listListings(drop: Uint64, options: PageOptions = {}): Promise<Page<ItemRow>> {
    const id = convertUint64("drop", drop);
    return this.requestPage(options, {}, async (gateway, page, call, attempt) => {
      const response = await gateway.storefront.listListings({ drop: id, page, withProofs: true }, call);
      const verified = await this.verifyItems(attempt, response, false, (row) => row.drop === id && row.price !== null);
      const skipped = verified.rows.length === 0 && response.skippedItem;
      const rows = skipped ? [this.verifySkippedListing(id, skipped, response.height)] : verified.rows;
      checkPage(LISTING_ORDER, page.cursor, { ...verified, rows });
      return verified;
    });
  }

  /** Returns the stored listing that an empty page has passed, because it has ended. The list is thus finite. */
  private verifySkippedListing(drop: bigint, { serial, proof }: ItemRowMessage, height: bigint): ItemRow {
    const query = queryItem(drop, serial);
    const storedItem = { message: query.message, keys: query.keys, decodeValues: query.decodeValues.bind(query) };
    const item = this.session.verifier.verifyAnswer(storedItem, height, [proof]).value;
    if (typeof item?.price === "bigint") return { drop, serial, height, ...item };
    throw new InvalidProofError(`the skipped item ${serial} of drop ${drop} has no listing`);
  }

  /**
   * Returns the open offers for drop, in descending order of price. serial selects those that the owner of this item can
   * accept. A gateway can omit some.
   */
  async listOffers(drop: Uint64, options: PageOptions & { serial?: Uint64 | undefined } = {}): Promise<Page<OfferRow>> {
    options = copyOptions(options, [...PAGE_OPTIONS, "serial"]);
    const { serial, ...pageOptions } = options;
    const request = {
      drop: convertUint64("drop", drop),
      ...(serial !== undefined && { serial: convertUint64("serial", serial) }),
    };
    const list = makeOfferList(request.drop, request.serial);
    return this.requestPage(pageOptions, {}, async (gateway, page, call) => {
      const { orders } = await gateway.storefront.listOffers({ ...request, page, withProofs: true }, call);
      const verified = await verifyOrderPage(this.session, list, page.cursor, orders);
      const rows = verified.rows.flatMap((row) => (row.kind === "offer" ? [{ ...row.offer, height: row.height }] : []));
      return { ...verified, rows };
    });
  }

  /**
   * Returns the offers of account, the auctions in which it has the highest bid, its own auctions and its listings, in that
   * order. An offer or an auction that has ended stays until its escrow is released. A gateway can omit some.
   */
  async listOrders(account: Uint64, options: PageOptions = {}): Promise<Page<OrderRow>> {
    const id = convertUint64("account", account);
    return this.requestPage(options, {}, async (gateway, page, call) => {
      const { orders } = await gateway.storefront.listOrders({ account: id, page, withProofs: true }, call);
      return verifyOrderPage(this.session, makeAccountOrderList(id), page.cursor, orders);
    });
  }

  /** Returns drop IDs in ascending order, after a read has proven that each drop exists. A gateway can omit some. */
  async listDrops(options: PageOptions = {}): Promise<Page<bigint>> {
    const checks = { order: ID_ORDER, readRow: this.verifyDrop.bind(this) };
    return this.requestPage(options, checks, async (gateway, page, call) => {
      const { drops, nextCursor, indexedHeight } = await gateway.storefront.listDrops({ page }, call);
      if (drops.length > MAX_PAGE_LIMIT)
        throw new InvalidProofError(`a page has ${drops.length} drops, expected at most ${MAX_PAGE_LIMIT}`);
      return { rows: drops, nextCursor, indexedHeight };
    });
  }

  /** Throws unless drop exists. An absence below indexedHeight may only show that the read lags. */
  private async verifyDrop(deadline: Deadline, drop: bigint, indexedHeight: bigint): Promise<void> {
    const { message: target, keys } = queryDrop(drop);
    const query = { message: target, keys, decodeValues: (record: Uint8Array) => record.length > 0 };
    const { value: exists, height } = await this.session.readValue(deadline, query);
    if (exists) return;
    const message = `drop ${drop} does not exist at height ${height}`;
    throw height < indexedHeight ? new BehindError(message) : new InvalidProofError(message);
  }

  /**
   * Returns the executed transactions that involve account, newest first. It has each one under rules version 6 or
   * later, in pages with isComplete. Older transactions follow in pages without it.
   */
  async listTransactions(account: Uint64, options: PageOptions & EarningsOptions = {}): Promise<Page<LedgerEvent>> {
    options = copyOptions(options, [...PAGE_OPTIONS, "withEarnings", "withSponsored"]);
    const { withEarnings = false, withSponsored = false, ...pageOptions } = options;
    const filter = { account: convertUint64("account", account), withEarnings, withSponsored };
    const history = makeAccountHistory({ ...filter, drop: undefined });
    return this.requestPage(pageOptions, {}, async (gateway, page, call) => {
      const request = { ...filter, page, withReceipts: true, withCompleteness: true };
      const response = await this.requestAnchored((ancestry) =>
        gateway.storefront.listTransactions({ ...request, ancestry }, call),
      );
      return this.verifyHistory(history, page, response, call.signal);
    });
  }

  /** Returns the payouts of account, newest first. Only the Go client and the wallet can prove them. */
  async listPayouts(account: Uint64, options: PageOptions = {}): Promise<Page<ReportedPayout>> {
    const id = convertUint64("account", account);
    // Each epoch has a height, so a sealed height bounds the descending epochs, and with them the number of pages.
    const readRow = async (deadline: Deadline, { epoch }: ReportedPayout, indexedHeight: bigint) => {
      if (epoch <= this.session.verifier.sealedHeight) return;
      const { height } = await this.session.readValue(deadline, queryAccount(id));
      const message = `epoch ${epoch} has not begun at height ${height}`;
      if (epoch > height) throw height < indexedHeight ? new BehindError(message) : new InvalidProofError(message);
    };
    return this.requestPage(options, { order: PAYOUT_ORDER, readRow }, async (gateway, page, call) => {
      const { payouts, nextCursor, indexedHeight } = await gateway.storefront.listPayouts({ account: id, page }, call);
      const rows = payouts.map(({ epoch, height, timeMs, amount }) => ({ epoch, height, timeMs, amount }));
      return { rows, nextCursor, indexedHeight };
    });
  }

  /** Returns the successful transactions that minted or changed an item. It is as complete as listTransactions. */
  async listItemHistory(drop: Uint64, serial: Uint64, options: PageOptions = {}): Promise<Page<LedgerEvent>> {
    const item = { drop: convertUint64("drop", drop), serial: convertUint64("serial", serial) };
    const history = makeItemHistory(item.drop, item.serial);
    return this.requestPage(options, {}, async (gateway, page, call) => {
      const request = { ...item, page, withReceipts: true, withCompleteness: true };
      const response = await this.requestAnchored((ancestry) =>
        gateway.storefront.listItemHistory({ ...request, ancestry }, call),
      );
      return this.verifyHistory(history, page, response, call.signal);
    });
  }

  /**
   * Returns, newest first, the transactions that sold or resold an item of drop. If the drop had items before rules
   * version 6, the page after its later sales fails. The sale of an atomic one is among its steps. A gateway can omit
   * some. The cursor may also be the height at which to start.
   */
  async listSales(drop: Uint64, options: PageOptions = {}): Promise<Page<LedgerEvent>> {
    const id = convertUint64("drop", drop);
    if (options.cursor) parseCursor(options.cursor);
    return this.requestPage(options, {}, async (gateway, page, call) => {
      const { events, nextCursor, indexedHeight } = await this.requestAnchored((ancestry) =>
        gateway.storefront.listSales({ drop: id, page, withReceipts: true, ancestry }, call),
      );
      const verified = await this.verifyEvents(events, page.limit, call.signal);
      return { ...checkSalePage(id, page.cursor, verified, nextCursor === ""), indexedHeight };
    });
  }

  /** Returns the executed transaction with transactionId, or throws NotFoundError. */
  async getTransaction(transactionId: string, options: CallOptions = {}): Promise<LedgerEvent> {
    options = copyOptions(options, CALL_OPTIONS);
    const request = { transactionId: decodeHex("transactionId", transactionId, HASH_BYTES) };
    return this.session.runCall(options, (deadline) =>
      this.session.requestWithFailover(deadline, async (gateway, signal) => {
        const event = verifyEvent(
          this.session.verifier,
          (await gateway.storefront.getTransaction(request, { signal })).event,
        );
        if (event.transaction.id === transactionId.toLowerCase()) return event;
        throw new InvalidProofError(`the event is for transaction ${event.transaction.id}, expected ${transactionId}`);
      }),
    );
  }

  /**
   * Yields executed transactions in ledger order without repeats, and resumes on another gateway after a failure. It
   * throws NotFoundError if the gateways lack heights that it has not yet read, or have not sealed that of the cursor.
   */
  async *streamEvents(options: StreamOptions = {}): AsyncGenerator<LedgerEvent, void, undefined> {
    options = copyOptions(options, [
      "cursor",
      "account",
      "drop",
      "withEarnings",
      "withSponsored",
      "signal",
      "onFailure",
    ]);
    const { account, drop, signal = new AbortController().signal, onFailure = () => undefined } = options;
    const filter = {
      account: account === undefined ? undefined : convertUint64("account", account),
      drop: drop === undefined ? undefined : convertUint64("drop", drop),
      withEarnings: options.withEarnings ?? false,
      withSponsored: options.withSponsored ?? false,
    };
    this.session.checkStreamSupport();
    const cursor = options.cursor ?? String(await this.getSealedHeight({ signal }));
    parseCursor(cursor);
    yield* followEvents(this.session, cursor, filter, signal, onFailure);
  }

  private requestPage<Row>(
    options: PageOptions,
    { first, order, hasFixedHeight, readRow }: PageChecks<Row>,
    request: PageRequest<Row>,
  ): Promise<Page<Row>> {
    options = copyOptions(options, PAGE_OPTIONS);
    const { cursor = "", limit = 50 } = options;
    if (!Number.isInteger(limit) || limit < 1 || limit > MAX_PAGE_LIMIT)
      throw new RangeError(`limit=${limit}, expected 1 to ${MAX_PAGE_LIMIT}`);
    const { freshness, verifier } = this.session;
    const minHeight = verifier.sealedHeight;
    return this.session.runCall(options, (deadline) =>
      this.session.requestWithFailover(
        deadline,
        async (gateway, signal, attempt) => {
          let progress: Progress | undefined;
          const call = {
            signal,
            onHeader: (headers: Headers) => (progress = parseProgress(headers)),
            // The time of the verification is not the gateway's.
            onTrailer: () => {
              attempt.stopTimer();
            },
          };
          const page = {
            nextCursor: "",
            isComplete: false,
            unknownCount: 0,
            ...(await request(gateway, { cursor, limit }, call, attempt)),
          };
          await freshness.checkProgress(progress, 0n);
          if (!hasFixedHeight) freshness.checkHeight(page.indexedHeight, minHeight);
          if (order) checkPage(order, cursor, page);
          // A read must follow these checks. It would replace the connection of a stale page, and their failure the new one.
          if (readRow) await Promise.all(page.rows.map((row) => readRow(attempt, row, page.indexedHeight)));
          return { ...page, nextCursor: page.nextCursor || undefined };
        },
        undefined,
        first,
      ),
    );
  }

  /** Returns the response of request, whose proofs are of the same chain as the highest seal verified so far. */
  private async requestAnchored<Response extends AnchoredResponse>(
    request: (ancestry: { knownHeight: bigint }) => Promise<Response>,
  ): Promise<Response> {
    const knownHeight = this.session.verifier.sealedHeight;
    const response = await request({ knownHeight });
    await restoreSeals(this.session, response, knownHeight);
    return response;
  }

  private async verifyEvents(messages: Event[], maxCount: number, signal: AbortSignal): Promise<LedgerEvent[]> {
    if (messages.length > maxCount)
      throw new InvalidProofError(`a page has ${messages.length} events, expected at most ${maxCount}`);
    return mapInTimeSlices(messages, (message) => verifyEvent(this.session.verifier, message), signal);
  }

  private async verifyHistory(
    history: History,
    { cursor, limit }: { cursor: string; limit: number },
    response: Omit<ListItemHistoryResponse, "$typeName">,
    signal: AbortSignal,
  ): Promise<VerifiedPage<LedgerEvent>> {
    const events = await this.verifyEvents(response.events, MAX_PAGE_EVENTS, signal);
    const page = await new HistoryCheck(this.session, history, cursor, response, events).verifyPage(limit);
    return { ...page, indexedHeight: response.indexedHeight };
  }

  /** Derives each row from its proof, which must be recent unless the caller has verified the height. */
  private async verifyItems(
    deadline: Deadline,
    response: { items: ItemRowMessage[]; nextCursor: string; height: bigint; indexedHeight: bigint },
    isHeightVerified: boolean,
    isExpected: (row: ItemRow) => boolean,
  ) {
    const { items, nextCursor, height } = response;
    const rows = [];
    for (const { drop, serial, proof, referenceProofs } of items) {
      const query = queryItem(drop, serial);
      const answer = this.session.verifier.verifyAnswer(deferDecoding(query), height, [proof, ...referenceProofs]);
      if (!isHeightVerified) await this.session.freshness.checkLatest(answer, 0n);
      try {
        const { value: item } = await this.session.applyTime(deadline, query, { ...answer, value: answer.value() });
        if (!item) throw new InvalidProofError(`item ${serial} of drop ${drop} does not exist at height ${height}`);
        rows.push({ drop, serial, height, ...item });
      } catch (error) {
        if (!(error instanceof UnknownRecordError)) throw error;
      }
    }
    if (!rows.every(isExpected)) throw new InvalidProofError("a row does not belong to the list");
    const indexedHeight = height < response.indexedHeight ? height : response.indexedHeight;
    return { rows, nextCursor, indexedHeight, unknownCount: items.length - rows.length };
  }
}
