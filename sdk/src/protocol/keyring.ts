// The state keys and records of accounts' keys, which need rules version 3.
import { hexToBytes } from "@noble/hashes/utils.js";
import { MAX_PARTY_KEYS } from "./atomic.js";
import { hashInDomain } from "./hash.js";
import { encodeAccountKey, readAccountKey } from "./key.js";
import { readPermissions, type LimitedKey } from "./operation.js";
import { ACCOUNT_TABLE, decodeRecord, makeHashedKey, makeKey, queryAccount, type Query } from "./query.js";
import { convertUint64, type Reader, type Uint64 } from "./wire.js";

const KEYRING_FIELD = 4;
const MAX_KEYRING_KEYS = 8;
const KEY_HOLDER_TABLE = 4;
const KEY_LINK_TABLE = 255;
/** The Account.publicKey of an account without a primary key. */
const NO_PRIMARY_KEY = "02".padEnd(64, "0");

/** Who can sign for an account. */
export interface AccountKeys {
  /** Public keys with equal authority. */
  readonly keys: string[];
  /** How many of keys must sign a transaction. It is absent if one suffices. */
  readonly threshold?: number;
  /** Absent if the account has none. */
  readonly limitedKeys?: Required<LimitedKey>[];
  readonly recovery: Recovery | null;
}

/** A key that can replace all others, delayMs after it has started a recovery. */
export interface Recovery {
  readonly key: string;
  readonly delayMs: bigint;
  /** The Unix time from which the pending recovery can finish, or null if none is pending. */
  readonly dueTimeMs: bigint | null;
  /** The requested replacement, which takes effect by itself at its dueTimeMs. A key of null is a removal. */
  readonly change?: { readonly key: string | null; readonly delayMs: bigint; readonly dueTimeMs: bigint };
}

function readRecoveryKey(reader: Reader): { key: string | null; delayMs: bigint } {
  const delayMs = reader.readVarint();
  return { key: delayMs > 0n ? readAccountKey(reader) : null, delayMs };
}

function readKeyring(reader: Reader): AccountKeys {
  const startMs = reader.readBigEndian();
  const keys = reader.readList(MAX_KEYRING_KEYS, () => readAccountKey(reader));
  const { key, delayMs } = readRecoveryKey(reader);
  const recovery = key === null ? null : { key, delayMs, dueTimeMs: startMs > 0n ? startMs + delayMs : null };
  if (!reader.hasInput()) return { keys, recovery };
  const threshold = reader.readNumber(MAX_PARTY_KEYS);
  const limitedKeys = reader.readList(MAX_KEYRING_KEYS, () => ({
    key: readAccountKey(reader),
    permissions: readPermissions(reader),
    dailyLimit: reader.readVarint(),
    endTimeMs: reader.readVarint(),
  }));
  const change = reader.readNumber(1) === 1 && {
    ...readRecoveryKey(reader),
    dueTimeMs: reader.readBigEndian() + delayMs,
  };
  return {
    keys,
    recovery: recovery && change ? { ...recovery, change } : recovery,
    ...(threshold > 1 && { threshold }),
    ...(limitedKeys.length > 0 && { limitedKeys }),
  };
}

/** Returns keys as the ledger interprets them at timeMs. The stored record changes only with its next write. */
export function applyRecoveryChange(keys: AccountKeys | null, timeMs: bigint): AccountKeys | null {
  const change = keys?.recovery?.change;
  if (!change || timeMs < change.dueTimeMs) return keys;
  return {
    ...keys,
    recovery: change.key === null ? null : { key: change.key, delayMs: change.delayMs, dueTimeMs: null },
  };
}

export function queryKeys(account: Uint64): Query<AccountKeys | null> {
  const id = convertUint64("account", account);
  const accountQuery = queryAccount(id);
  return {
    message: { target: { case: "keys", value: id } },
    keys: [...accountQuery.keys, makeKey(ACCOUNT_TABLE, id, KEYRING_FIELD)],
    decodeValues(accountValue, keyringValue) {
      const primaryKey = accountQuery.decodeValues(accountValue)?.publicKey;
      if (primaryKey === undefined) return null;
      const keyring = decodeRecord("keyring", keyringValue, readKeyring) ?? { keys: [], recovery: null };
      return primaryKey === NO_PRIMARY_KEY ? keyring : { ...keyring, keys: [primaryKey, ...keyring.keys] };
    },
  };
}

/** Selects the account to which publicKey is linked. Client.findAccount also checks that the key can still sign. */
export function queryKeyLink(publicKey: string): Query<bigint | null> {
  const hash = hashInDomain("accountKey", encodeAccountKey("publicKey", publicKey));
  return {
    message: { target: { case: "keyLink", value: hexToBytes(publicKey) } },
    keys: [makeHashedKey(KEY_LINK_TABLE, hash)],
    decodeValues: (value) => decodeRecord("key link", value, (reader) => reader.readBigEndian()),
  };
}

/** An element of the list of the accounts that got a key. Only the one with index 0 has the list's holderCount. */
export interface KeyHolder {
  readonly holderCount: bigint;
  readonly account: bigint;
}

/** Selects the element with index in the list that rules version 5 keeps of the accounts that got publicKey. */
export function queryKeyHolder(publicKey: string, index: bigint): Query<KeyHolder | null> {
  const hash = hashInDomain("accountKey", encodeAccountKey("publicKey", publicKey));
  const listId = new DataView(hash.buffer, hash.byteOffset).getBigUint64(0);
  return {
    message: { target: { case: "keyHolder", value: { key: hexToBytes(publicKey), index } } },
    keys: [makeKey(KEY_HOLDER_TABLE, listId, 0, index)],
    decodeValues: (value) =>
      decodeRecord("key holder", value, (reader) => ({
        holderCount: index === 0n ? reader.readBigEndian() : 0n,
        account: reader.readBigEndian(),
      })),
  };
}

/** Selects the number of holders that transactions have appended. It is stored as the link of a key that cannot have one. */
export const queryHolderCounter = () => queryKeyLink(NO_PRIMARY_KEY);
