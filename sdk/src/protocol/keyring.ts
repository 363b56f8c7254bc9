// The state keys and records of accounts' keys, which need rules version 3.
import { hexToBytes } from "@noble/hashes/utils.js";
import { MAX_PARTY_KEYS } from "./atomic.js";
import type { Genesis } from "./genesis.js";
import { hashInDomain } from "./hash.js";
import { encodeAccountKey, readAccountKey } from "./key.js";
import { readPermissions } from "./field.js";
import type { LimitedKey } from "./operation.js";
import {
  ACCOUNT_TABLE,
  decodeRecord,
  GLOBAL_TABLE,
  makeHashedKey,
  makeKey,
  queryAccount,
  type Query,
} from "./query.js";
import { convertUint64, type Reader, type Uint64 } from "./wire.js";

export const KEYRING_FIELD = 4;
export const MAX_KEYRING_KEYS = 8;
const KEY_CURSOR_FIELD = 9;
const KEY_HOLDER_TABLE = 4;
const KEY_BUCKET_TABLE = 6;
const MEAN_BUCKET_LENGTH = 32n;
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

export function readKeyring(reader: Reader): AccountKeys {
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

const hashKey = (publicKey: string) => hashInDomain("accountKey", encodeAccountKey("publicKey", publicKey));
const readPrefix = (bytes: Uint8Array) => new DataView(bytes.buffer, bytes.byteOffset).getBigUint64(0);
const decodeLink = (value: Uint8Array) => decodeRecord("key link", value, (reader) => reader.readBigEndian());

/** Selects the account to which publicKey is linked. Client.findAccount also checks that the key can still sign. */
export function queryKeyLink(publicKey: string): Query<bigint | null> {
  const hash = hashKey(publicKey);
  return {
    message: { target: { case: "keyLink", value: hexToBytes(publicKey) } },
    keys: [makeHashedKey(KEY_LINK_TABLE, hash)],
    decodeValues: decodeLink,
  };
}

/** An account that got a key without its signature. holderCount is the length of the list at index 0, and otherwise 0. */
export interface KeyHolder {
  readonly account: bigint;
  readonly holderCount: bigint;
}

/** Selects an element of the list of the accounts that got publicKey under rules version 5, or from version 7 on. */
export function queryKeyHolder(publicKey: string, index: bigint): Query<KeyHolder | null> {
  const hash = hashKey(publicKey);
  return {
    message: { target: { case: "keyHolder", value: { key: hexToBytes(publicKey), index } } },
    keys: [makeKey(KEY_HOLDER_TABLE, readPrefix(hash), 0, index)],
    decodeValues: (value) =>
      decodeRecord("key holder", value, (reader) => ({
        holderCount: index === 0n ? reader.readBigEndian() : 0n,
        account: reader.readBigEndian(),
      })),
  };
}

/** All that a sign-up needs to know about a key, which may since have been removed from any of these accounts. */
export interface KeyStatus {
  readonly linkedAccount: bigint | null;
  /** The key has signed link_key under rules version 6. */
  readonly isLinkSigned: boolean;
  /** The first account that had the unlinked key beside another at the activation of rules version 6. */
  readonly oldHolder: { readonly account: bigint; readonly hasOthers: boolean } | null;
  /** The progress of the migration of keys. It is zero before the activation, and if the genesis has version 6. */
  readonly cursor: { readonly migratedCount: bigint; readonly accountCount: bigint };
  /** The accounts of a development genesis of version 6 whose genesis key may be this one. */
  readonly genesisAccounts: bigint[];
}

/** The length of the marker that link_key leaves in place of the old holder. */
const SIGNED_LINK_BYTES = 1;

function decodeOldHolder(value: Uint8Array): KeyStatus["oldHolder"] {
  return decodeRecord("old holder", value, (reader) => ({
    account: reader.readBigEndian(),
    hasOthers: reader.hasInput() && reader.readNumber(1) === 1,
  }));
}

export function queryKeyStatus(genesis: Genesis, publicKey: string): Query<KeyStatus> {
  const linkKey = makeHashedKey(KEY_LINK_TABLE, hashKey(publicKey));
  const holderKey = linkKey.map((byte, index) => (index === linkKey.length - 1 ? byte ^ 1 : byte));
  const keys = [linkKey, holderKey, makeKey(GLOBAL_TABLE, 0n, KEY_CURSOR_FIELD)];
  const key = hexToBytes(publicKey);
  const hasBuckets = genesis.rulesVersion >= 6 && genesis.developmentSeed !== undefined;
  const genesisBucket = (readPrefix(key) * (genesis.accountCount / MEAN_BUCKET_LENGTH + 1n)) >> 64n;
  return {
    message: { target: { case: "keyStatus", value: hasBuckets ? { key, genesisBucket } : { key } } },
    keys: hasBuckets ? [...keys, makeKey(KEY_BUCKET_TABLE, genesisBucket, 0)] : keys,
    decodeValues: (link, holder, cursor, bucket = new Uint8Array()) => ({
      linkedAccount: decodeLink(link),
      isLinkSigned: holder.length === SIGNED_LINK_BYTES,
      oldHolder: holder.length === SIGNED_LINK_BYTES ? null : decodeOldHolder(holder),
      cursor: decodeRecord("key cursor", cursor, (reader) => ({
        migratedCount: reader.readBigEndian(),
        accountCount: reader.readBigEndian(),
      })) ?? { migratedCount: 0n, accountCount: 0n },
      genesisAccounts: decodeRecord("key bucket", bucket, (reader) => searchBucket(reader, key)) ?? [],
    }),
  };
}

/** A posting of a bucket is bytes 4 to 7 of a key, and its account as 4 bytes. */
function searchBucket(reader: Reader, key: Uint8Array): bigint[] {
  const [accounts, fingerprint] = [[] as bigint[], BigInt.asUintN(32, readPrefix(key))];
  while (reader.hasInput()) {
    const posting = reader.readBigEndian();
    if (posting >> 32n === fingerprint) accounts.push(BigInt.asUintN(32, posting));
  }
  return accounts;
}
