// The state keys and records of the marketplace contract.
import type { MessageInitShape } from "@bufbuild/protobuf";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { UnknownRecordError } from "../errors.js";
import type { QuerySchema } from "../generated/remint/v1/ledger_pb.js";
import { PUBLIC_KEY_BYTES } from "./key.js";
import { readText } from "./field.js";
import { KEY_BYTES } from "./state.js";
import { convertUint64, encodeBigEndian, Reader, type Uint64 } from "./wire.js";

export const GLOBAL_TABLE = 0;
export const ACCOUNT_TABLE = 1;
export const DROP_TABLE = 2;
export const FIELDS = { record: 0, nonces: 1, nonceBucket: 3, minted: 1, item: 2 };

export interface Account {
  readonly balance: bigint;
  /** The primary key, if the account has one. queryKeys selects all keys. */
  readonly publicKey: string;
}

/** What a drop can state from rules version 6 on. A purchase accepts them with acceptTerms. None ever changes. */
export interface Terms {
  /** The accounts that divide each royalty. Without them, the creator gets it. */
  readonly royaltyPayees?: readonly { readonly account: bigint; readonly bps: bigint }[];
  /** Forbids a gift, unless the creator or the authority sends or sponsors it. */
  readonly saleOnly?: true;
  /** The least royalty of a resale, and so its least price. */
  readonly minRoyalty?: bigint;
  /** The account that may freeze and move every item. */
  readonly authority?: bigint;
  /** What the allow list pays from presaleStartTimeMs until the drop's start time. */
  readonly presalePrice?: bigint;
  readonly presaleStartTimeMs?: bigint;
  readonly set?: bigint;
}

export interface Drop extends Terms {
  readonly creator: bigint;
  readonly supply: bigint;
  readonly price: bigint;
  /** The most purchases of one account, or 0 for no limit. */
  readonly limit: bigint;
  readonly royaltyBps: bigint;
  readonly startTimeMs: bigint;
  /** Untrusted text from the creator. Never insert it as HTML. */
  readonly metadata: string;
  readonly minted: bigint;
  /** Absent while the creator lets the drop sell. */
  readonly status?: "paused" | "ended";
  /** The account that must send or sponsor each purchase or entry. */
  readonly cosigner?: bigint;
  /** Only a raffle has an end time. */
  readonly endTimeMs?: bigint;
  /** Only an edition has the drop whose packs hold its items. It is always paused. */
  readonly pack?: bigint;
}

/** Selects a value of type T. */
export interface Query<T> {
  readonly message: MessageInitShape<typeof QuerySchema>;
  /** The state keys, in the order of a gateway's proofs. */
  readonly keys: Uint8Array[];
  /** Converts the proven values of keys, each of which is empty if its key is absent. */
  decodeValues(...values: Uint8Array[]): T;
}

/** A query whose value also depends on further keys, its references, and on the block's time. */
export interface DependentQuery<T> extends Query<T> {
  /** Completes a decoded value. readReference returns the proven value of a key, and values are those of keys. */
  applyReferences(value: T, readReference: (key: Uint8Array) => Uint8Array, ...values: Uint8Array[]): T;
  /** Returns value in a block with timeMs, or value itself if that time changes nothing. */
  applyTime(value: T, timeMs: bigint): T;
}

export function isDependent<T>(query: Query<T>): query is DependentQuery<T> {
  return "applyReferences" in query;
}

export function makeKey(table: number, id: bigint, field: number, subId = 0n): Uint8Array {
  const key = new Uint8Array(KEY_BYTES);
  [key[0], key[9]] = [table, field];
  key.set(encodeBigEndian(id), 1);
  key.set(encodeBigEndian(subId), 10);
  return key;
}

export function makeHashedKey(table: number, hash: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of(table), hash).subarray(0, KEY_BYTES);
}

export function decodeRecord<T>(format: string, value: Uint8Array, read: (reader: Reader) => T): T | null {
  try {
    return value.length === 0 ? null : Reader.decodeAll(format, value, read);
  } catch (cause) {
    throw new UnknownRecordError(`the ${format} is a record of an unknown kind, which needs a newer client`, { cause });
  }
}

/** Returns the result of decode as a function, which throws an UnknownRecordError of decode. */
function deferUnknownRecord<T>(decode: () => T): () => T {
  try {
    const value = decode();
    return () => value;
  } catch (error) {
    if (!(error instanceof UnknownRecordError)) throw error;
    return () => {
      throw error;
    };
  }
}

/** Returns query with a value that decodes when it is called, so that an UnknownRecordError is no gateway's failure. */
export function deferDecoding<T>(query: Query<T>): Query<() => T> | DependentQuery<() => T> {
  const decodeValues = (...values: Uint8Array[]) => deferUnknownRecord(() => query.decodeValues(...values));
  if (!isDependent(query)) return { ...query, decodeValues };
  return {
    ...query,
    decodeValues,
    applyReferences: (getValue, ...rest) => deferUnknownRecord(() => query.applyReferences(getValue(), ...rest)),
    applyTime: (getValue, timeMs) => () => query.applyTime(getValue(), timeMs),
  };
}

export function queryAccount(account: Uint64): Query<Account | null> {
  const id = convertUint64("account", account);
  return {
    message: { target: { case: "account", value: id } },
    keys: [makeKey(ACCOUNT_TABLE, id, FIELDS.record)],
    decodeValues: (value) =>
      decodeRecord("account", value, (reader) => ({
        balance: reader.readBigEndian(),
        publicKey: bytesToHex(reader.readFixed(PUBLIC_KEY_BYTES)),
      })),
  };
}

export function decodeCounter(value: Uint8Array): bigint {
  return decodeRecord("counter", value, (reader) => reader.readBigEndian()) ?? 0n;
}

/** seed is that of a drawn raffle. With mayHaveTerms, a further record can hold the Terms. */
export function decodeDrop(
  value: Uint8Array,
): { terms: Omit<Drop, "minted">; seed?: string; mayHaveTerms?: boolean } | null {
  return decodeRecord("drop", value, (reader) => {
    const basicTerms = {
      creator: reader.readVarint(),
      supply: reader.readVarint(),
      price: reader.readVarint(),
      limit: reader.readVarint(),
      royaltyBps: reader.readVarint(),
      startTimeMs: reader.readVarint(),
      metadata: readText(reader, "metadata"),
    };
    if (!reader.hasInput()) return { terms: basicTerms };
    const status = reader.readChoice([undefined, "paused", "ended"] as const);
    const restriction = reader.readNumber(1) === 1 && { cosigner: reader.readVarint() };
    const endTimeMs = reader.readVarint();
    const terms = { ...basicTerms, ...(status && { status }), ...restriction, ...(endTimeMs > 0n && { endTimeMs }) };
    if (reader.readNumber(1) === 0) return { terms, mayHaveTerms: endTimeMs > 0n };
    const scope = reader.readVarint(); // For a raffle, this is the number of entries.
    const seed = bytesToHex(reader.readHash());
    if (endTimeMs === 0n && seed.startsWith("01"))
      return { terms: { ...terms, pack: BigInt(`0x${seed.slice(2, 18)}`) }, mayHaveTerms: scope > 0n };
    return { terms, mayHaveTerms: true, ...(endTimeMs > 0n && { seed }) };
  });
}
