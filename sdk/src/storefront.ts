import { InvalidProofError, UnknownRecordError } from "./errors.js";
import type { Event as EventMessage, ItemRow as ItemRowMessage } from "./generated/remint/v1/storefront_pb.js";
import {
  changesItem,
  followEvents,
  parseCursor,
  verifyEvent,
  type EventFilter,
  type LedgerEvent,
} from "./network/events.js";
import { BehindError, parseProgress, type Progress } from "./network/freshness.js";
import type { Gateway } from "./network/gateway.js";
import { fetchPage, ID_ORDER, parsePosition, type PageOrder } from "./network/pages.js";
import type { CallOptions, Session } from "./network/session.js";
import { yieldIfBusy, type Deadline } from "./network/timing.js";
import { CALL_OPTIONS, checkOptions } from "./options.js";
import { queryItem, type Item } from "./protocol/item.js";
import { deferDecoding, queryDrop } from "./protocol/query.js";
import { convertUint64, decodeHex, HASH_BYTES, type Uint64 } from "./protocol/wire.js";

const MAX_PAGE_LIMIT = 256;
const PAGE_OPTIONS = [...CALL_OPTIONS, "cursor", "limit"] as const;

export interface PageOptions extends CallOptions {
  /** The nextCursor of the previous page. */
  cursor?: string | undefined;
  /** The most rows, from 1 to 256. The default is 50. */
  limit?: number;
}

/** Part of a list, whose rows follow those of the earlier pages. No proof shows that the gateway omitted nothing. */
export interface Page<Row> {
  readonly rows: Row[];
  /** undefined at the end of the list. A page may be short or empty before the end. */
  readonly nextCursor: string | undefined;
  /** The gateway's claim. Rows that appeared above this height may be missing. */
  readonly indexedHeight: bigint;
  /** The number of items that rows omits because their records are of an unknown kind. */
  readonly unknownCount: number;
}

/** An item whose owner and price are proven at height. */
export interface ItemRow extends Item {
  readonly drop: bigint;
  readonly serial: bigint;
  readonly height: bigint;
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

const ITEM_ORDER: PageOrder<ItemRow> = { getPosition: ({ drop, serial }) => [drop, serial] };
const LISTING_ORDER: PageOrder<ItemRow> = { getPosition: ({ price, serial }) => [price ?? 0n, serial] };
const PAYOUT_ORDER: PageOrder<ReportedPayout> = { getPosition: ({ epoch }) => [epoch], isDescending: true };
const EVENT_ORDER: PageOrder<LedgerEvent> = {
  getPosition: ({ cursor }) => parsePosition(cursor) ?? [],
  isDescending: true,
};

interface PageResponse {
  nextCursor: string;
  indexedHeight: bigint;
  /** The height of the rows' state, if they have one. */
  height?: bigint;
  items?: unknown[];
}

type PageRequest<Row> = (
  gateway: Gateway,
  page: { cursor: string; limit: number },
  call: { signal: AbortSignal; onHeader: (headers: Headers) => void; onTrailer: () => void },
) => Promise<[PageResponse, Row[]]>;

/** Lists and events from the indexes of gateways. Each item and event is verified. */
export class Storefront {
  constructor(
    private readonly session: Session,
    private readonly getSealedHeight: (options: CallOptions) => Promise<bigint>,
  ) {}

  /** Returns the items of account, in ascending order of drop and serial. */
  async listItems(account: Uint64, options: PageOptions = {}): Promise<Page<ItemRow>> {
    const id = convertUint64("account", account);
    return this.requestPage(options, ITEM_ORDER, async (gateway, page, call) => {
      const response = await gateway.storefront.listItems({ account: id, page, withProofs: true }, call);
      const rows = await this.verifyItems(response, (row) => row.owner === id);
      return [response, rows];
    });
  }

  /** Returns the listed items of drop, in ascending order of price and serial. */
  async listListings(drop: Uint64, options: PageOptions = {}): Promise<Page<ItemRow>> {
    const id = convertUint64("drop", drop);
    return this.requestPage(options, LISTING_ORDER, async (gateway, page, call) => {
      const response = await gateway.storefront.listListings({ drop: id, page, withProofs: true }, call);
      const rows = await this.verifyItems(response, (row) => row.drop === id && row.price !== null);
      return [response, rows];
    });
  }

  /** Returns drop IDs in ascending order, after a read has proven that each drop exists. */
  async listDrops(options: PageOptions = {}): Promise<Page<bigint>> {
    return this.requestPage(
      options,
      ID_ORDER,
      async (gateway, page, call) => {
        const response = await gateway.storefront.listDrops({ page }, call);
        if (response.drops.length > MAX_PAGE_LIMIT)
          throw new InvalidProofError(`a page has ${response.drops.length} drops, expected at most ${MAX_PAGE_LIMIT}`);
        return [response, response.drops];
      },
      (deadline, drop, indexedHeight) => this.verifyDrop(deadline, drop, indexedHeight),
    );
  }

  /** Throws unless drop exists. An absence below indexedHeight may only show that the read lags. */
  private async verifyDrop(deadline: Deadline, drop: bigint, indexedHeight: bigint): Promise<void> {
    const query = { ...queryDrop(drop), decodeValues: (record: Uint8Array) => record.length > 0 };
    const { value: exists, height } = await this.session.readValue(deadline, query);
    if (exists) return;
    const message = `drop ${drop} does not exist at height ${height}`;
    throw height < indexedHeight ? new BehindError(message) : new InvalidProofError(message);
  }

  /** Returns the executed transactions that involve account, newest first. */
  async listTransactions(account: Uint64, options: PageOptions & EarningsOptions = {}): Promise<Page<LedgerEvent>> {
    checkOptions(options, [...PAGE_OPTIONS, "withEarnings", "withSponsored"]);
    const { withEarnings = false, withSponsored = false, ...pageOptions } = options;
    const request = { account: convertUint64("account", account), withEarnings, withSponsored };
    return this.requestPage(pageOptions, EVENT_ORDER, async (gateway, page, call) => {
      const response = await gateway.storefront.listTransactions({ ...request, page, withReceipts: true }, call);
      return [response, await this.verifyHistory(response.events, call.signal, { ...request, drop: undefined })];
    });
  }

  /** Returns the payouts of account, newest first. Only the Go client and the wallet can prove them. */
  async listPayouts(account: Uint64, options: PageOptions = {}): Promise<Page<ReportedPayout>> {
    const id = convertUint64("account", account);
    return this.requestPage(options, PAYOUT_ORDER, async (gateway, page, call) => {
      const response = await gateway.storefront.listPayouts({ account: id, page }, call);
      return [
        response,
        response.payouts.map(({ epoch, height, timeMs, amount }) => ({ epoch, height, timeMs, amount })),
      ];
    });
  }

  /** Returns the successful transactions that minted or changed an item, newest first. */
  async listItemHistory(drop: Uint64, serial: Uint64, options: PageOptions = {}): Promise<Page<LedgerEvent>> {
    const item = { drop: convertUint64("drop", drop), serial: convertUint64("serial", serial) };
    return this.requestPage(options, EVENT_ORDER, async (gateway, page, call) => {
      const response = await gateway.storefront.listItemHistory({ ...item, page, withReceipts: true }, call);
      const events = await this.verifyHistory(response.events, call.signal);
      const unrelated = events.find((event) => !changesItem(event, item.drop, item.serial));
      if (unrelated)
        throw new InvalidProofError(`event ${unrelated.cursor} does not change item ${serial} of drop ${drop}`);
      return [response, events];
    });
  }

  /** Returns the executed transaction with transactionId, or throws NotFoundError. */
  async getTransaction(transactionId: string, options: CallOptions = {}): Promise<LedgerEvent> {
    checkOptions(options, CALL_OPTIONS);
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
    checkOptions(options, ["cursor", "account", "drop", "withEarnings", "withSponsored", "signal", "onFailure"]);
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
    order: PageOrder<Row>,
    request: PageRequest<Row>,
    readRow?: (deadline: Deadline, row: Row, indexedHeight: bigint) => Promise<void>,
  ): Promise<Page<Row>> {
    checkOptions(options, PAGE_OPTIONS);
    const { cursor = "", limit = 50 } = options;
    if (!Number.isInteger(limit) || limit < 1 || limit > MAX_PAGE_LIMIT)
      throw new RangeError(`limit=${limit}, expected 1 to ${MAX_PAGE_LIMIT}`);
    const { freshness, verifier } = this.session;
    const minHeight = verifier.sealedHeight;
    return this.session.runCall(options, (deadline) =>
      fetchPage(this.session, deadline, order, cursor, async (gateway, signal, attempt, pageCursor) => {
        let progress: Progress | undefined;
        const call = {
          signal,
          onHeader: (headers: Headers) => (progress = parseProgress(headers)),
          // The time of the verification is not the gateway's.
          onTrailer: () => {
            attempt.stopTimer();
          },
        };
        const [{ nextCursor, indexedHeight, height = indexedHeight, items }, rows] = await request(
          gateway,
          { cursor: pageCursor, limit },
          call,
        );
        await freshness.checkProgress(progress, 0n);
        freshness.checkHeight(height < indexedHeight ? height : indexedHeight, minHeight);
        // A read must follow these checks. It would replace the connection of a stale page, and their failure the new one.
        if (readRow) await Promise.all(rows.map((row) => readRow(attempt, row, indexedHeight)));
        return {
          rows,
          nextCursor: nextCursor || undefined,
          indexedHeight,
          unknownCount: (items ?? rows).length - rows.length,
        };
      }),
    );
  }

  private async verifyHistory(
    messages: EventMessage[],
    signal: AbortSignal,
    filter?: EventFilter,
  ): Promise<LedgerEvent[]> {
    const events = [];
    for (const message of messages) {
      await yieldIfBusy();
      signal.throwIfAborted();
      events.push(verifyEvent(this.session.verifier, message, filter));
    }
    return events;
  }

  private async verifyItems(
    { items, height }: { items: ItemRowMessage[]; height: bigint },
    isExpected: (row: ItemRow) => boolean,
  ): Promise<ItemRow[]> {
    const rows = [];
    for (const { drop, serial, proof, referenceProofs } of items) {
      const answer = this.session.verifier.verifyAnswer(deferDecoding(queryItem(drop, serial)), height, [
        proof,
        ...referenceProofs,
      ]);
      await this.session.freshness.checkLatest(answer, 0n);
      try {
        const item = answer.value();
        if (!item) throw new InvalidProofError(`item ${serial} of drop ${drop} does not exist at height ${height}`);
        rows.push({ drop, serial, height, ...item });
      } catch (error) {
        if (!(error instanceof UnknownRecordError)) throw error;
      }
    }
    if (!rows.every(isExpected)) throw new InvalidProofError("a row does not belong to the list");
    return rows;
  }
}
