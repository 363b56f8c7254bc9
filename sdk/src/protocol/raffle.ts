// The records of a raffle, and the shuffle that turns its seed into winners.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, createView, hexToBytes } from "@noble/hashes/utils.js";
import { hashInDomain, makeStatement } from "./hash.js";
import type { Operation } from "./operation.js";
import { decodeCounter, decodeDrop, decodeRecord, DROP_TABLE, FIELDS, makeKey, type Query } from "./query.js";
import type { Seal } from "./seal-fields.js";
import { convertUint64, encodeBigEndian, type Uint64 } from "./wire.js";

const RAFFLE_FIELDS = { entryCount: 3, entry: 4, settledCount: 5, closeHeight: 6 };
const ENTRY_STATUSES = ["pending", "awarded", "refunded"] as const;
const ROUND_COUNT = 90;
/** The time after Raffle.endTimeMs at which an undrawn raffle expires: 30 days. */
export const DRAW_WINDOW_MS = 30n * 24n * 3600n * 1000n;

/** The progress of a raffle. Its other terms are those of its drop. */
export interface Raffle {
  readonly drop: bigint;
  readonly supply: bigint;
  readonly endTimeMs: bigint;
  /** true if the raffle was ended before its close or after its expiry. No entry wins then. */
  readonly isCanceled: boolean;
  readonly entryCount: bigint;
  readonly settledCount: bigint;
  /** The price of all entries that are not settled. */
  readonly escrow: bigint;
  /** The height whose seal gives seed, or null until the raffle is closed. */
  readonly closeHeight: bigint | null;
  /** Hexadecimal, or null until the raffle is drawn. */
  readonly seed: string | null;
}

type Draw = Pick<Raffle, "seed" | "entryCount" | "supply">;

export interface Entry {
  readonly account: bigint;
  readonly status: (typeof ENTRY_STATUSES)[number];
}

/** The value is null unless drop is a raffle. */
export function queryRaffle(drop: Uint64): Query<Raffle | null> {
  const id = convertUint64("drop", drop);
  const fields = [FIELDS.record, RAFFLE_FIELDS.entryCount, RAFFLE_FIELDS.settledCount, RAFFLE_FIELDS.closeHeight];
  return {
    message: { target: { case: "raffle", value: id } },
    keys: fields.map((field) => makeKey(DROP_TABLE, id, field)),
    decodeValues(value, ...counters) {
      const { terms, seed = null } = decodeDrop(value) ?? {};
      if (terms?.endTimeMs === undefined) return null;
      const [entryCount = 0n, settledCount = 0n, closeHeight = 0n] = counters.map(decodeCounter);
      return {
        drop: id,
        supply: terms.supply,
        endTimeMs: terms.endTimeMs,
        isCanceled: terms.status === "ended",
        entryCount,
        settledCount,
        escrow: (entryCount - settledCount) * terms.price,
        closeHeight: closeHeight || null,
        seed,
      };
    },
  };
}

export function makeEntryKey(drop: bigint, entry: bigint): Uint8Array {
  return makeKey(DROP_TABLE, drop, RAFFLE_FIELDS.entry, entry);
}

/** Only a settled entry has the price and the creator of its drop. */
export function decodeEntry(value: Uint8Array): { entry: Entry; price: bigint; creator: bigint } | null {
  return decodeRecord("entry", value, (reader) => {
    const entry = { account: reader.readVarint(), status: reader.readChoice(ENTRY_STATUSES) };
    return entry.status === "pending"
      ? { entry, price: 0n, creator: 0n }
      : { entry, price: reader.readVarint(), creator: reader.readVarint() };
  });
}

export function queryEntry(drop: Uint64, entry: Uint64): Query<Entry | null> {
  const id = { drop: convertUint64("drop", drop), entry: convertUint64("entry", entry) };
  return {
    message: { target: { case: "entry", value: id } },
    keys: [makeEntryKey(id.drop, id.entry)],
    decodeValues: (value) => decodeEntry(value)?.entry ?? null,
  };
}

/** Returns the seed of the raffle drop, which was closed at the height of seal. */
export function computeSeed(drop: bigint, seal: Seal): string {
  if (seal.signature === "") throw new RangeError(`the seal of height ${seal.height} has no signature of its own`);
  return bytesToHex(hashInDomain("raffleSeed", encodeBigEndian(drop), hexToBytes(seal.signature)));
}

/** One round of the swap-or-not shuffle. It is its own inverse. */
type Round = (index: bigint) => bigint;

function makeRound(seed: string, count: bigint, round: number): Round {
  const statement = makeStatement("raffleShuffle", hexToBytes(seed), Uint8Array.of(round), encodeBigEndian(count));
  const [view, pivot] = [createView(statement), createView(sha256(statement)).getBigUint64(0)];
  return (index) => {
    const partner = (pivot + count - index) % count;
    view.setBigUint64(statement.length - 8, partner > index ? partner : index);
    return (sha256(statement)[7] ?? 0) % 2 === 1 ? partner : index;
  };
}

let latestShuffle = { seed: "", count: 0n, rounds: [] as Round[] };

function listRounds(seed: string, count: bigint): Round[] {
  if (latestShuffle.seed !== seed || latestShuffle.count !== count) {
    latestShuffle = {
      seed,
      count,
      rounds: Array.from({ length: ROUND_COUNT }, (_, round) => makeRound(seed, count, round)),
    };
  }
  return latestShuffle.rounds;
}

/** Returns the serial that entry has won, or null if it has lost or raffle is not drawn. It needs no network. */
export function findSerial({ seed, entryCount, supply }: Draw, entry: Uint64): bigint | null {
  const index = convertUint64("entry", entry);
  if (seed === null || index >= entryCount) return null;
  const rank = listRounds(seed, entryCount).reduce((current, applyRound) => applyRound(current), index);
  return rank < supply ? rank : null;
}

/** Returns the entry that has won serial, or null if none has. It needs no network. */
export function findWinner({ seed, entryCount, supply }: Draw, serial: Uint64): bigint | null {
  const rank = convertUint64("serial", serial);
  if (seed === null || rank >= entryCount || rank >= supply) return null;
  return listRounds(seed, entryCount).reduceRight((current, applyRound) => applyRound(current), rank);
}

/** Returns the award or the refund of an entry of the drawn or canceled raffle. */
export function makeSettlement(raffle: Raffle, entry: bigint): Operation {
  const [drop, serial] = [raffle.drop, findSerial(raffle, entry)];
  return serial === null ? { op: "refund_entry", drop, entry } : { op: "award_entry", drop, entry, serial };
}
