// The records of packs, and the shuffle that turns a drawn round into the contents of its openings.
import { bytesToHex } from "@noble/hashes/utils.js";
import { decodeCounter, decodeRecord, DROP_TABLE, makeKey, type Query } from "./query.js";
import { convertUint64, type Reader, type Uint64 } from "./wire.js";

const SEAL_TABLE = 7;
const PACK_FIELDS = { pack: 32, openingCount: 33, opening: 34, round: 35, queue: 36 };
const MAX_SLOTS = 8;
const MAX_EDITIONS = 32;
const SHUFFLE_ROUNDS = 64n;
const INCREMENT = 0x9e3779b97f4a7c15n;

/** A drop whose items come only from one kind of pack. */
export interface Edition {
  readonly drop: bigint;
  readonly supply: bigint;
  /** One for each slot. A slot draws an edition in proportion to its weight, among those that have not run out. */
  readonly weights: readonly bigint[];
  /** The items of the drawn rounds, delivered or not. */
  readonly drawnCount: bigint;
}

export interface Pack {
  readonly slotCount: number;
  readonly editions: readonly Edition[];
  readonly openingCount: bigint;
  /** The height of the oldest round that is not drawn, or null. */
  readonly pendingHeight: bigint | null;
}

export interface PackItem {
  readonly drop: bigint;
  readonly serial: bigint;
}

/** An opened pack. */
export interface Opening {
  readonly drop: bigint;
  readonly index: bigint;
  /** The account that opened the pack with serial at openHeight, and gets its contents. */
  readonly account: bigint;
  readonly serial: bigint;
  readonly openHeight: bigint;
  readonly isDelivered: boolean;
  /** The item in each slot. It is null until the round is drawn, and in the value of queryOpening. */
  readonly contents: PackItem[] | null;
}

/** The openings of one drop at one height. */
export interface Round {
  readonly firstOpening: bigint;
  readonly openingCount: bigint;
  /** The height of the next round, if that began before this one was drawn. */
  readonly nextHeight: bigint | null;
  /** true if the ledger has the seal of the round's height. */
  readonly isRevealed: boolean;
  /** Hexadecimal, or null until the round is drawn. */
  readonly seed: string | null;
  /** What the round has drawn of each edition: consecutive serials, divided among the slots in their order. */
  readonly shares: readonly { drop: bigint; firstSerial: bigint; counts: bigint[] }[];
}

const readVarints = (reader: Reader, length: number) => Array.from({ length }, () => reader.readVarint());

function decodeTerms(value: Uint8Array) {
  return decodeRecord("pack", value, (reader) => {
    const slotCount = reader.readNumber(MAX_SLOTS);
    const editions = Array.from({ length: reader.readNumber(MAX_EDITIONS) }, () => ({
      drop: reader.readVarint(),
      supply: reader.readVarint(),
      weights: readVarints(reader, slotCount),
    }));
    return { slotCount, editions };
  });
}

/** The value is null unless drop sells packs. */
export function queryPack(drop: Uint64): Query<Pack | null> {
  const id = convertUint64("drop", drop);
  return {
    message: { target: { case: "pack", value: id } },
    keys: [PACK_FIELDS.pack, PACK_FIELDS.openingCount, PACK_FIELDS.queue].map((field) =>
      makeKey(DROP_TABLE, id, field),
    ),
    decodeValues(value, counter, queueValue) {
      const terms = decodeTerms(value);
      const queue = decodeRecord("round queue", queueValue, (reader) => ({
        heights: readVarints(reader, 2),
        drawnCounts: readVarints(reader, reader.readNumber(MAX_EDITIONS)),
      }));
      if (!terms) return null;
      const pendingHeight = queue?.heights[0] ?? 0n;
      return {
        slotCount: terms.slotCount,
        editions: terms.editions.map((edition, index) => ({ ...edition, drawnCount: queue?.drawnCounts[index] ?? 0n })),
        openingCount: decodeCounter(counter),
        pendingHeight: pendingHeight || null,
      };
    },
  };
}

export function queryOpening(drop: Uint64, opening: Uint64): Query<Opening | null> {
  const id = { drop: convertUint64("drop", drop), opening: convertUint64("opening", opening) };
  return {
    message: { target: { case: "opening", value: id } },
    keys: [makeKey(DROP_TABLE, id.drop, PACK_FIELDS.opening, id.opening)],
    decodeValues: (value) =>
      decodeRecord("opening", value, (reader) => ({
        drop: id.drop,
        index: id.opening,
        account: reader.readVarint(),
        serial: reader.readVarint(),
        openHeight: reader.readVarint(),
        isDelivered: reader.readNumber(1) === 1,
        contents: null,
      })),
  };
}

export function queryRound(drop: Uint64, height: Uint64): Query<Round | null> {
  const id = { drop: convertUint64("drop", drop), height: convertUint64("height", height) };
  return {
    message: { target: { case: "round", value: id } },
    keys: [
      makeKey(DROP_TABLE, id.drop, PACK_FIELDS.round, id.height),
      makeKey(DROP_TABLE, id.drop, PACK_FIELDS.pack),
      makeKey(SEAL_TABLE, id.height, 0),
    ],
    decodeValues: (value, packValue, signature) =>
      decodeRecord("round", value, (reader) => {
        const round = {
          firstOpening: reader.readVarint(),
          openingCount: reader.readVarint(),
          nextHeight: reader.readVarint() || null,
          isRevealed: signature.length > 0,
        };
        if (!reader.hasInput()) return { ...round, seed: null, shares: [] };
        const [seed, slotCount] = [bytesToHex(reader.readHash()), reader.readNumber(MAX_SLOTS)];
        const editions = decodeTerms(packValue)?.editions.slice(0, reader.readNumber(MAX_EDITIONS)) ?? [];
        const shares = editions.map(({ drop }) => ({
          drop,
          firstSerial: reader.readVarint(),
          counts: readVarints(reader, slotCount),
        }));
        return { ...round, seed, shares };
      }),
  };
}

/** The mixer of SplitMix64. */
function mixBits(value: bigint): bigint {
  let bits = BigInt.asUintN(64, value);
  bits = BigInt.asUintN(64, (bits ^ (bits >> 30n)) * 0xbf58476d1ce4e5b9n);
  bits = BigInt.asUintN(64, (bits ^ (bits >> 27n)) * 0x94d049bb133111ebn);
  return bits ^ (bits >> 31n);
}

/** Maps position to its rank in the swap-or-not shuffle of count positions for slot. */
export function computePackRank(seed: string, slot: number, position: bigint, count: bigint): bigint {
  const counter = BigInt(`0x${seed.slice(0, 16)}`) + BigInt(slot) * SHUFFLE_ROUNDS * INCREMENT;
  let rank = position;
  for (let round = 1n; round <= SHUFFLE_ROUNDS; round++) {
    const key = mixBits(counter + round * INCREMENT);
    const partner = (((key * count) >> 64n) + count - rank) % count;
    if (mixBits(key + (partner > rank ? partner : rank) * INCREMENT) % 2n === 1n) rank = partner;
  }
  return rank;
}

/** Returns the item in each slot of an opening, or null unless round is drawn and has it. It needs no network. */
export function findContents({ seed, firstOpening, openingCount, shares }: Round, opening: Uint64): PackItem[] | null {
  const position = convertUint64("opening", opening) - firstOpening;
  if (seed === null || position < 0n || position >= openingCount) return null;
  return (shares[0]?.counts ?? []).map((_, slot) => {
    let rank = computePackRank(seed, slot, position, openingCount);
    for (const { drop, firstSerial, counts } of shares) {
      const count = counts[slot] ?? 0n;
      if (rank < count)
        return { drop, serial: counts.slice(0, slot).reduce((sum, earlier) => sum + earlier, firstSerial + rank) };
      rank -= count;
    }
    throw new RangeError(`the round has fewer items in slot ${slot} than its openingCount=${openingCount}`);
  });
}

/** Returns the probability that slot draws each edition, given those that have run out. */
export function computeOdds({ editions }: Pack, slot: number): number[] {
  const weights = editions.map(({ weights, supply, drawnCount }) => (drawnCount < supply ? Number(weights[slot]) : 0));
  const total = weights.reduce((sum, weight) => sum + weight, 0);
  return weights.map((weight) => weight / total);
}
