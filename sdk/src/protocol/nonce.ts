// The records of used nonces. The comment of the Go package contract has their layout.
import { ACCOUNT_TABLE, FIELDS, makeKey, type Query } from "./query.js";
import { convertUint64, Reader, type Uint64 } from "./wire.js";

export const NONCES_PER_WORD = 256n;
const WORD_BYTES = 32;
/** The number of buckets at each level. */
const BUCKET_COUNTS = [0n, 1n, 2n, 3n, 4n, 5n].map((level) => 16n ** level);

export interface NonceStatus {
  isUsed: boolean;
  /** Whether the nonce is used and can never be evicted. */
  isPermanent: boolean;
  /** Exceeds the expiry of every transaction whose use of the nonce may have been evicted. */
  horizonMs: bigint;
}

export function queryNonceStatus(account: Uint64, nonce: Uint64): Query<NonceStatus> {
  const id = { account: convertUint64("account", account), nonce: convertUint64("nonce", nonce) };
  const [word, bit] = [id.nonce / NONCES_PER_WORD, Number(id.nonce % NONCES_PER_WORD)];
  const hasBit = (bitmap: Uint8Array) => ((bitmap[bit >> 3] ?? 0) & (1 << (bit & 7))) !== 0;
  const readBucket = (reader: Reader, status: NonceStatus): NonceStatus => {
    const horizonMs = reader.readVarint() / 2n;
    let { isUsed } = status;
    while (reader.hasInput()) {
      const isMatch = reader.readVarint() === word;
      reader.readVarint(); // The latest expiry.
      if (hasBit(reader.readBytes(WORD_BYTES)) && isMatch) isUsed = true;
    }
    return { ...status, isUsed, horizonMs: horizonMs > status.horizonMs ? horizonMs : status.horizonMs };
  };
  return {
    message: { target: { case: "nonce", value: { ...id, includeExpiring: true } } },
    keys: [
      makeKey(ACCOUNT_TABLE, id.account, FIELDS.nonces, word),
      ...BUCKET_COUNTS.map((count) => makeKey(ACCOUNT_TABLE, id.account, FIELDS.nonceBucket, count + (word % count))),
    ],
    decodeValues: (permanent, ...buckets) =>
      buckets
        .filter((bucket) => bucket.length > 0)
        .reduce((status, bucket) => Reader.decodeAll("nonce bucket", bucket, (reader) => readBucket(reader, status)), {
          isUsed: hasBit(permanent),
          isPermanent: hasBit(permanent),
          horizonMs: 0n,
        }),
  };
}

/** Selects whether account has consumed nonce. An expiring nonce may be unused again an hour after its expiry. */
export function queryNonce(account: Uint64, nonce: Uint64): Query<boolean> {
  const query = queryNonceStatus(account, nonce);
  return { ...query, decodeValues: (...values) => query.decodeValues(...values).isUsed };
}
