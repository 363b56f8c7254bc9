// The state keys and records of accounts' keys, which need rules version 3.
import { hexToBytes } from "@noble/hashes/utils.js";
import { hashInDomain } from "./hash.js";
import { encodeAccountKey, readAccountKey } from "./key.js";
import { ACCOUNT_TABLE, decodeRecord, makeHashedKey, makeKey, queryAccount, type Query } from "./query.js";
import { convertUint64, type Reader, type Uint64 } from "./wire.js";

const KEYRING_FIELD = 4;
const MAX_KEYRING_KEYS = 8;
const KEY_LINK_TABLE = 255;
/** The Account.publicKey of an account without a primary key. */
const NO_PRIMARY_KEY = "02".padEnd(64, "0");

/** Who can sign for an account. */
export interface AccountKeys {
  /** Public keys with equal authority. */
  readonly keys: string[];
  readonly recovery: Recovery | null;
}

/** A key that can replace all others, delayMs after it has started a recovery. */
export interface Recovery {
  readonly key: string;
  readonly delayMs: bigint;
  /** The Unix time from which the pending recovery can finish, or null if none is pending. */
  readonly dueTimeMs: bigint | null;
}

function readKeyring(reader: Reader): AccountKeys {
  const startMs = reader.readBigEndian();
  const keys = Array.from({ length: reader.readNumber(MAX_KEYRING_KEYS) }, () => readAccountKey(reader));
  const delayMs = reader.readVarint();
  const dueTimeMs = startMs > 0n ? startMs + delayMs : null;
  return { keys, recovery: delayMs > 0n ? { key: readAccountKey(reader), delayMs, dueTimeMs } : null };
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
      const { keys, recovery } = decodeRecord("keyring", keyringValue, readKeyring) ?? { keys: [], recovery: null };
      return { keys: primaryKey === NO_PRIMARY_KEY ? keys : [primaryKey, ...keys], recovery };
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
