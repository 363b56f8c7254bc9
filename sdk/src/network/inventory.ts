// Verifies that the pages of an account's items are complete, like client/inventory.go.
import { InvalidProofError } from "../errors.js";
import type { ListItemsResponse } from "../generated/remint/v1/storefront_pb.js";
import {
  COUNTER_RULES,
  COUNTER_STATUS_KEY,
  countItems,
  decodeCounterStatus,
  makeAccountCountersKey,
} from "../protocol/counters.js";
import { CountMismatchError, FAILURE_BACKOFF_MS, FORGERY_BACKOFF_MS, type Gateway } from "./gateway.js";
import { parsePosition } from "./pages.js";
import type { Session } from "./session.js";

/**
 * The text "DROP.SERIAL.HEIGHT.COUNT", where COUNT rows precede the item at HEIGHT. Without COUNT, the rest of the
 * list is a claim, and without HEIGHT it is of the latest height. UNKNOWN_ROW_SUFFIX says that one of those rows had an
 * unknown record.
 */
export interface InventoryCursor {
  /** The cursor for the gateway. */
  position: string;
  height?: bigint | undefined;
  rowCount?: bigint | undefined;
  hasUnknownRow?: boolean;
}

const UNKNOWN_ROW_SUFFIX = ".unknown";

function parseInventoryCursor(text: string): InventoryCursor {
  if (text === "") return { position: "", rowCount: 0n };
  const hasUnknownRow = text.endsWith(UNKNOWN_ROW_SUFFIX);
  const numbers = parsePosition(hasUnknownRow ? text.slice(0, -UNKNOWN_ROW_SUFFIX.length) : text) ?? [];
  if (numbers.length < 2) throw new RangeError(`cursor="${text.slice(0, 90)}", expected a nextCursor of listItems`);
  return { position: numbers.slice(0, 2).join("."), height: numbers[2], rowCount: numbers[3], hasUnknownRow };
}

/** Returns the position of text in the list of drop at height, or throws RangeError if text belongs to another list. */
export function locateInInventory(text: string, drop?: bigint, height?: bigint): InventoryCursor {
  const cursor = parseInventoryCursor(text);
  if (height !== undefined && height !== (cursor.height ??= height))
    throw new RangeError(`cursor="${text}" has height ${cursor.height}, expected ${height}`);
  if (drop === undefined) return cursor;
  const position = cursor.position || `${drop}.0`;
  if (!position.startsWith(`${drop}.`)) throw new RangeError(`cursor="${text}" is not within drop ${drop}`);
  return { position, height: cursor.height };
}

/** Ends page, which has height and starts within drop, after the last item of drop. */
export function restrictToDrop<Row extends { drop: bigint }>(
  page: { rows: Row[]; nextCursor: string },
  drop: bigint,
  height: bigint,
): { rows: Row[]; nextCursor: string } {
  const [nextDrop, serial] = parsePosition(page.nextCursor) ?? [];
  const nextCursor = nextDrop === drop && serial !== undefined ? [drop, serial, height].join(".") : "";
  return { rows: page.rows.filter((row) => row.drop === drop), nextCursor };
}

/** Returns the number of items of account at the height of response, or undefined if the ledger lacks it. */
export async function verifyItemCount(
  { verifier, freshness }: Session,
  account: bigint,
  cursor: InventoryCursor,
  { height, countersProof, statusProof }: ListItemsResponse,
): Promise<bigint | undefined> {
  if (height !== (cursor.height ?? height))
    throw new InvalidProofError(`the page has height ${height}, expected ${cursor.height}`);
  const { rulesVersion, developmentSeed, accountCount, isAged } = verifier.genesis;
  const hasOlderRules = rulesVersion < COUNTER_RULES;
  const verifyValue = async (key: Uint8Array, proof: Uint8Array) => {
    const query = { message: {}, keys: [key], decodeValues: (value: Uint8Array) => value };
    const answer = verifier.verifyAnswer(query, height, [proof]);
    if (cursor.height === undefined) await freshness.checkLatest(answer, 0n);
    return answer.value;
  };
  const count = countItems(await verifyValue(makeAccountCountersKey(account), countersProof));
  // Gateways do not index the old items of an aged development genesis.
  if (isAged) return undefined;
  if (!hasOlderRules) return developmentSeed !== undefined && account < accountCount ? count + 1n : count;
  return decodeCounterStatus(await verifyValue(COUNTER_STATUS_KEY, statusProof)).hasItemCounts ? count : undefined;
}

/** Returns the end of a page whose rows are in order, in a list of totalCount rows of which rowCount precede it. */
export function findInventoryEnd(
  { items: rows, height, nextCursor }: ListItemsResponse,
  rowCount: bigint,
  totalCount: bigint,
  hasUnknownRow: boolean,
): { nextCursor: string; isComplete: boolean; totalCount: bigint; indexedHeight: bigint } {
  // The count holds at height, and not at a lower one that the gateway claims for its index.
  const proven = { totalCount, indexedHeight: height };
  const [count, last] = [rowCount + BigInt(rows.length), rows.at(-1)];
  if (count === totalCount) return { nextCursor: "", isComplete: !hasUnknownRow, ...proven };
  if (count > totalCount || nextCursor === "" || !last) {
    const message = `the list has ${count} items at height ${height}, expected ${totalCount}`;
    throw rowCount > 0n ? new CountMismatchError(message) : new InvalidProofError(message);
  }
  const position = [last.drop, last.serial + 1n, height, count].join(".");
  return { nextCursor: hasUnknownRow ? position + UNKNOWN_ROW_SUFFIX : position, isComplete: false, ...proven };
}

/** Bounds the lists whose source a Client remembers. */
const MAX_INVENTORY_SOURCES = 4096;

/**
 * Holds the gateway of the first page of each inventory. Only the last page reveals an omission, and not its author. So
 * that gateway is asked first for the later pages. If one fails everywhere, the next attempt begins with another gateway.
 */
export class InventorySources {
  private readonly sources = new Map<string, Gateway>();

  setSource(account: bigint, height: bigint, gateway: Gateway): void {
    this.sources.set(`${account}.${height}`, gateway);
    const [oldest = ""] = this.sources.keys();
    if (this.sources.size > MAX_INVENTORY_SOURCES) this.sources.delete(oldest);
  }

  /** Returns undefined for a first page and for an unknown list. */
  getSource(account: bigint, { height, rowCount }: InventoryCursor): Gateway | undefined {
    return rowCount ? this.sources.get(`${account}.${String(height)}`) : undefined;
  }

  /** Without hasCountMismatch the source is no suspected forger, since honest gateways also refuse an old height. */
  avoidSource(account: bigint, cursor: InventoryCursor, hasCountMismatch: boolean): void {
    this.getSource(account, cursor)?.avoidFor(hasCountMismatch ? FORGERY_BACKOFF_MS : FAILURE_BACKOFF_MS);
  }
}
