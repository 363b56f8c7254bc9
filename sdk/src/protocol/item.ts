// Items, and the grants of limited keys with which their listings end. internal/market/grants.go specifies the records.
import { readAccountKey } from "./key.js";
import { KEYRING_FIELD, MAX_KEYRING_KEYS, readKeyring } from "./keyring.js";
import { ACCOUNT_TABLE, decodeRecord, DROP_TABLE, FIELDS, makeKey, type DependentQuery } from "./query.js";
import { ACTIVATION_TABLE } from "./state.js";
import { convertUint64, type Reader, type Uint64 } from "./wire.js";

/** The size of the record of a burned item, which is a zero byte. */
const TOMBSTONE_BYTES = 1;
const LOCKED_ITEM_BYTES = 9;
const LISTED_ITEM_BYTES = 16;
const LOCKS = ["frozen", "auction"] as const;
const GRANTS_FIELD = 64;
const LISTING_GRANT_FIELD = 16;
/** The serial of every unlimited key. */
const OWNER_SERIAL = 0n;
/** The end of an order whose grant is gone. An end of 0 is never reached. */
const REVOKED_END_MS = 1n;

export interface Item {
  readonly owner: bigint;
  /** null unless the item is listed. A listing that a limited key made ends with that key. */
  readonly price: bigint | null;
  /**
   * The Unix time at which the listing or its key expires. A Client has applied it. Verifier.verifyAnswer can do that only
   * if the answer's seal has the answer's height.
   */
  readonly endTimeMs?: bigint;
  /** Set while the owner cannot move, list or burn the item. */
  readonly lock?: "frozen" | "auction";
}

interface Grants {
  current: { serial: bigint; endTimeMs: bigint }[];
  /** The end of the listings from before rules version 6. */
  oldListingEndMs: bigint;
}

type ReadReference = (key: Uint8Array) => Uint8Array;

function readGrantsRecord(reader: Reader): Grants {
  reader.readVarint(); // The last serial.
  const current = reader.readList(MAX_KEYRING_KEYS, () => {
    readAccountKey(reader);
    const grant = { serial: reader.readVarint(), endTimeMs: reader.readVarint() };
    reader.readNumber(1); // Whether the key could list before rules version 6.
    return grant;
  });
  return { current, oldListingEndMs: reader.readVarint() };
}

/** Returns null if account has had no limited key under rules version 6. */
function readGrants(readReference: ReadReference, account: bigint): Grants | null {
  const stored = decodeRecord("grants", readReference(makeKey(ACCOUNT_TABLE, account, GRANTS_FIELD)), readGrantsRecord);
  if (stored) return stored;
  const keyring = decodeRecord("keyring", readReference(makeKey(ACCOUNT_TABLE, account, KEYRING_FIELD)), readKeyring);
  if (!keyring?.limitedKeys) return null;
  const listers = keyring.limitedKeys.filter((key) => key.permissions.includes("list_item") && key.endTimeMs > 0n);
  return {
    current: keyring.limitedKeys.map(({ endTimeMs }, index) => ({ serial: BigInt(index + 1), endTimeMs })),
    oldListingEndMs: listers.reduce(
      (first, { endTimeMs }) => (first > 0n && first < endTimeMs ? first : endTimeMs),
      0n,
    ),
  };
}

function findOrderEnd(grants: Grants, serial: bigint): bigint {
  if (serial === OWNER_SERIAL) return 0n;
  return grants.current.find((grant) => grant.serial === serial)?.endTimeMs ?? REVOKED_END_MS;
}

/** Reports whether the key that made an order of account with the grant serial was removed or got new limits. */
export function isGrantRevoked(readReference: ReadReference, account: bigint, serial: bigint): boolean {
  if (serial === OWNER_SERIAL) return false;
  const grants = readGrants(readReference, account);
  return !grants || findOrderEnd(grants, serial) === REVOKED_END_MS;
}

export function isInAuction(readReference: ReadReference, { drop, serial }: { drop: bigint; serial: bigint }): boolean {
  return (
    queryItem(drop, serial).decodeValues(readReference(makeKey(DROP_TABLE, drop, FIELDS.item, serial)))?.lock ===
    "auction"
  );
}

function readListingEnd(readReference: ReadReference, id: { drop: bigint; serial: bigint }, owner: bigint): bigint {
  const grants = readGrants(readReference, owner);
  if (!grants) return 0n;
  const value = readReference(makeKey(DROP_TABLE, id.drop, LISTING_GRANT_FIELD, id.serial));
  const record = decodeRecord("listing grant", value, (reader) => ({
    account: reader.readVarint(),
    serial: reader.readVarint(),
  }));
  if (record?.account === owner) return findOrderEnd(grants, record.serial);
  // Under earlier rules, a listing outlives its key.
  const isActive = grants.oldListingEndMs > 0n && readReference(makeKey(ACTIVATION_TABLE, 0n, 0)).length > 0;
  return isActive ? grants.oldListingEndMs : 0n;
}

function readItem(reader: Reader, byteCount: number): Item {
  const owner = reader.readBigEndian();
  if (byteCount === LOCKED_ITEM_BYTES) {
    const lock = LOCKS[reader.readNumber(LOCKS.length) - 1] ?? reader.rejectInput("lock=0, expected 1 or 2");
    return { owner, price: null, lock };
  }
  const price = byteCount > LOCKED_ITEM_BYTES ? reader.readBigEndian() : null;
  return byteCount > LISTED_ITEM_BYTES ? { owner, price, endTimeMs: reader.readBigEndian() } : { owner, price };
}

function applyTime(item: Item | null, timeMs: bigint): Item | null {
  return item?.endTimeMs !== undefined && timeMs >= item.endTimeMs ? { owner: item.owner, price: null } : item;
}

export function queryItem(drop: Uint64, serial: Uint64): DependentQuery<Item | null> {
  const id = { drop: convertUint64("drop", drop), serial: convertUint64("serial", serial) };
  return {
    message: { target: { case: "item", value: id } },
    keys: [makeKey(DROP_TABLE, id.drop, FIELDS.item, id.serial)],
    decodeValues: (value) =>
      value.length === TOMBSTONE_BYTES && value[0] === 0
        ? null
        : decodeRecord("item", value, (reader) => readItem(reader, value.length)),
    applyReferences(item, readReference) {
      if (typeof item?.price !== "bigint") return item;
      const endTimeMs = readListingEnd(readReference, id, item.owner);
      const isEarlier = endTimeMs > 0n && endTimeMs < (item.endTimeMs ?? endTimeMs + 1n);
      return isEarlier ? applyTime({ ...item, endTimeMs }, REVOKED_END_MS) : item;
    },
    applyTime,
  };
}

/** An item whose owner and price are proven at height. */
export interface ItemRow extends Item {
  readonly drop: bigint;
  readonly serial: bigint;
  readonly height: bigint;
}
