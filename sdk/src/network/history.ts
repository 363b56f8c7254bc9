// Verifies that a page of a history is complete, like client/history_proof.go. The next cursor follows from proofs, so
// every page before the end passes a real event or write of the account or item.
import { InvalidProofError } from "../errors.js";
import type { HistoryProof } from "../generated/remint/v1/storefront_pb.js";
import {
  COUNTER_RULES,
  COUNTER_STATUS_KEY,
  countEvents,
  decodeCounterStatus,
  makeAccountCountersKey,
  makeItemCountersKey,
} from "../protocol/counters.js";
import { getDefinition } from "../protocol/operation.js";
import { ACCOUNT_TABLE, DROP_TABLE, FIELDS, makeKey } from "../protocol/query.js";
import type { Leaf } from "../protocol/state.js";
import {
  changesItem,
  findAllocated,
  matchesFilter,
  parseCursor,
  type EventFilter,
  type LedgerEvent,
} from "./events.js";
import type { Session } from "./session.js";

/** The events of one account or item. */
export interface History {
  readonly isItem: boolean;
  readonly recordKey: Uint8Array;
  readonly countersKey: Uint8Array;
  countEvents(counters: Uint8Array): bigint;
  /** Throws unless event belongs to the history. */
  checkEvent(event: LedgerEvent): void;
  /** Reports whether the counters include event. They exclude the mint of an item. */
  isCounted(event: LedgerEvent): boolean;
  /** Reports whether event minted the item or created the account. */
  beginsWith(event: LedgerEvent): boolean;
}

const listOperations = (event: LedgerEvent) => event.steps ?? [event];
const hasUnknownOperation = (event: LedgerEvent) =>
  listOperations(event).some(({ transaction }) => transaction.operation.op === "unknown");

export function makeAccountHistory(filter: EventFilter & { account: bigint }): History {
  return {
    isItem: false,
    recordKey: makeKey(ACCOUNT_TABLE, filter.account, FIELDS.record),
    countersKey: makeAccountCountersKey(filter.account),
    countEvents: (counters) => countEvents(counters, filter.withEarnings, filter.withSponsored),
    checkEvent(event) {
      if (!matchesFilter(event, filter)) throw new InvalidProofError(`event ${event.cursor} does not match the filter`);
    },
    isCounted: () => true,
    beginsWith: (event) => listOperations(event).some((step) => findAllocated(step, "new_account") === filter.account),
  };
}

export function makeItemHistory(drop: bigint, serial: bigint): History {
  const hasChange = (event: LedgerEvent, isMint: boolean) =>
    listOperations(event).some(
      (step) =>
        changesItem(step, drop, serial) &&
        (getDefinition(step.transaction.operation.op).itemEffect === "mint") === isMint,
    );
  return {
    isItem: true,
    recordKey: makeKey(DROP_TABLE, drop, FIELDS.item, serial),
    countersKey: makeItemCountersKey(drop, serial),
    countEvents: (counters) => countEvents(counters),
    checkEvent(event) {
      if (!changesItem(event, drop, serial))
        throw new InvalidProofError(`event ${event.cursor} does not change item ${serial} of drop ${drop}`);
    },
    isCounted: (event) => hasChange(event, false),
    beginsWith: (event) => hasChange(event, true),
  };
}

// A location is a result of parseCursor. A gateway accepts indexes up to MAX_INDEX.
const INDEX_MASK = 2n ** 20n - 1n;
const MAX_INDEX = 4095n;
const getHeight = (location: bigint) => location >> 40n;
const getChunkStart = (location: bigint) => location & ~INDEX_MASK;
const locateEvent = ({ receipt }: LedgerEvent) =>
  (receipt.height << 40n) | BigInt(receipt.chunkIndex * 2 ** 20 + receipt.transactionIndex);

/** Returns the cursor of the highest location before location. */
export function formatPrevious(location: bigint): string {
  const [height, chunkIndex, index] = [getHeight(location), (location >> 20n) & INDEX_MASK, location & INDEX_MASK];
  if (index > 0n) return `${height}.${chunkIndex}.${index - 1n}`;
  return chunkIndex > 0n ? `${height}.${chunkIndex - 1n}.${MAX_INDEX}` : `${height - 1n}`;
}

interface HistoryResponse {
  nextCursor: string;
  indexedHeight: bigint;
  completeness?: HistoryProof | undefined;
}

interface PageEnd {
  nextCursor?: string;
  isComplete: boolean;
}

type ProofName = "upper" | "lower" | "origin" | "status" | "progress";

/** Verifies one response, whose events have been verified one by one. */
export class HistoryCheck {
  private readonly start: bigint;
  private readonly hasOlderRules: boolean;

  constructor(
    private readonly session: Session,
    private readonly history: History,
    private readonly cursor: string,
    private readonly response: HistoryResponse,
    private readonly events: LedgerEvent[],
  ) {
    this.start = parseCursor(cursor || String(response.indexedHeight));
    this.hasOlderRules = session.verifier.genesis.rulesVersion < COUNTER_RULES;
  }

  /** Returns at most limit events up to the cursor, or throws InvalidProofError. */
  async verifyPage(limit: number): Promise<PageEnd & { rows: LedgerEvent[] }> {
    let previous = this.start | INDEX_MASK;
    for (const event of this.events) {
      this.history.checkEvent(event);
      if (locateEvent(event) >= previous) throw new InvalidProofError(`event ${event.cursor} is out of order`);
      previous = locateEvent(event);
    }
    const end = await this.findEnd();
    const rows = this.events.filter((event) => locateEvent(event) <= this.start);
    const last = rows.length > limit && rows[limit - 1];
    return { ...end, rows: rows.slice(0, limit), ...(last && { nextCursor: formatPrevious(locateEvent(last)) }) };
  }

  private async findEnd(): Promise<PageEnd> {
    const counters = await this.verifyLeafAfter("upper", this.history.countersKey, this.start, this.cursor === "");
    const upperCount = this.history.countEvents(counters.value);
    const unknown = this.events.find(hasUnknownOperation);
    // The counters prove the number of rows, but only a later version can tell whether an unknown one belongs to them.
    if (upperCount > 0n)
      return { ...(await this.checkCountedEvents(upperCount)), ...(unknown && { isComplete: false }) };
    if (!unknown) return this.checkOlderEvents();
    if (this.events.length === 1 && this.mayBeMint(unknown)) return { isComplete: false };
    throw new InvalidProofError(`event ${unknown.cursor} has an unknown operation, but is not counted`);
  }

  /**
   * Reports whether event has an unknown operation that may have minted the item. The counters include any other unknown
   * event, because its rules are later than theirs.
   */
  private mayBeMint(event: LedgerEvent): boolean {
    return this.history.isItem && hasUnknownOperation(event);
  }

  /** Requires as many events as the counters, which have upperCount at the cursor, gained above the lower proof. */
  private async checkCountedEvents(upperCount: bigint): Promise<PageEnd> {
    const { history, events } = this;
    const { location: lower, leaf } = this.verifyWrite("lower", history.countersKey);
    const lowerCount = history.countEvents(leaf.value);
    const [older, ...further] = events.filter((event) => locateEvent(event) < lower);
    if (
      older &&
      (lowerCount > 0n || further.length > 0 || !(this.mayBeMint(older) || (await this.isRecentMint(older))))
    )
      throw new InvalidProofError(`event ${older.cursor} is below the counters`);
    const count = events.filter((event) => locateEvent(event) >= lower && history.isCounted(event)).length;
    const hasUnknownMint = lowerCount === 0n && events.slice(-1).some((event) => this.mayBeMint(event));
    if (hasUnknownMint && BigInt(older ? count : count - 1) === upperCount) return { isComplete: false };
    if (count === 0 || lowerCount + BigInt(count) !== upperCount) {
      const expected = `those from number ${lowerCount + 1n} to ${upperCount}`;
      throw new InvalidProofError(`the page has ${count} events, expected ${expected}`);
    }
    const [end, continued] = [{ isComplete: true }, { isComplete: true, nextCursor: formatPrevious(lower) }];
    if (lowerCount > 0n) {
      this.locateLastRow();
      return continued;
    }
    if (this.hasBeginning()) return end;
    if (!history.isItem) return this.hasOlderRules ? continued : end;
    // The next page must not start below the mint.
    const item = await this.verifyOrigin();
    if (item.value.length === 0 || item.height >= getHeight(lower))
      throw new InvalidProofError(`the page lacks the mint at height ${getHeight(lower)}`);
    return item.height === 0n && !this.hasOlderRules ? end : continued;
  }

  /** Checks a page below all counted events. It has a mint, or events from before COUNTER_RULES. */
  private async checkOlderEvents(): Promise<PageEnd> {
    const [newest] = this.events;
    const claimsEnd = this.response.nextCursor === "";
    if (newest && this.hasBeginning()) return { isComplete: await this.isRecentMint(newest) };
    if (this.history.isItem && (claimsEnd || !newest)) {
      // Only an item that is absent or in the genesis has no mint.
      const item = await this.verifyOrigin();
      if (item.height > 0n)
        throw new InvalidProofError(`the history ends without the mint, but height ${item.height} wrote the item`);
      return { isComplete: !newest && (item.value.length === 0 || !this.hasOlderRules) };
    }
    if (newest) return this.endAfterRows();
    if (claimsEnd || !this.hasOlderRules) return { isComplete: !this.hasOlderRules };
    const { location } = this.verifyWrite("progress", this.history.recordKey);
    return { isComplete: false, nextCursor: formatPrevious(location) };
  }

  /** Returns the end of a page that has events and is a claim. */
  private endAfterRows(): PageEnd {
    return { isComplete: false, ...(this.response.nextCursor && { nextCursor: formatPrevious(this.locateLastRow()) }) };
  }

  /** Throws unless the page has an event up to its cursor. */
  private locateLastRow(): bigint {
    const oldest = this.events.at(-1);
    if (oldest && locateEvent(oldest) <= this.start) return locateEvent(oldest);
    throw new InvalidProofError("the page has no event up to its cursor, but does not end the list");
  }

  private hasBeginning(): boolean {
    return this.events.slice(-1).some((event) => this.history.beginsWith(event));
  }

  /** Reports whether event minted the item under rules that count its changes. */
  private async isRecentMint(event: LedgerEvent): Promise<boolean> {
    if (!this.history.isItem || !this.history.beginsWith(event)) return false;
    if (!this.hasOlderRules) return true;
    const { firstHeight } = decodeCounterStatus(
      (await this.verifyLeafAfter("status", COUNTER_STATUS_KEY, this.start, false)).value,
    );
    return firstHeight !== undefined && event.receipt.height >= firstHeight;
  }

  /** Returns the item before the chunk of the oldest event, or at the cursor if there is no event. */
  private verifyOrigin(): Promise<Leaf> {
    const oldest = this.events.at(-1);
    const location = oldest ? getChunkStart(locateEvent(oldest)) - 1n : this.start;
    return this.verifyLeafAfter("origin", this.history.recordKey, location, !oldest && this.cursor === "");
  }

  /** Returns the leaf of key at the end of the chunk of location or later. With isLatest, its seal must be recent. */
  private async verifyLeafAfter(name: ProofName, key: Uint8Array, location: bigint, isLatest: boolean): Promise<Leaf> {
    const { seal, leaf, write, location: proven } = this.openProof(name, key);
    if (proven < getChunkStart(location))
      throw new InvalidProofError(`the ${name} proof of height ${seal.height} ends before the page starts`);
    if (isLatest) await this.session.freshness.checkProgress(seal, 0n);
    return write && proven === getChunkStart(location) ? { value: write.value, height: seal.height } : leaf;
  }

  /** Returns the chunk, at most that of the cursor, in which the proof shows a write of key, and the leaf before it. */
  private verifyWrite(name: ProofName, key: Uint8Array): { location: bigint; leaf: Leaf } {
    const proof = this.openProof(name, key);
    if (proof.write && proof.location <= this.start) return proof;
    throw new InvalidProofError(`the ${name} proof has no write up to the cursor`);
  }

  /** The location of a proof is the start of the chunk of its write, or else the end of its height. */
  private openProof(name: ProofName, key: Uint8Array) {
    const proof = this.session.verifier.verifyValueProof(this.response.completeness?.[name] ?? new Uint8Array(), key);
    const { seal, write } = proof;
    return { ...proof, location: parseCursor(write ? `${seal.height}.${write.chunkIndex}.0` : `${seal.height}`) };
  }
}
