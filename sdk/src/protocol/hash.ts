import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { FORMAT_VERSION, HASH_BYTES, hasBytesAt } from "./wire.js";

/** The domains that separate the kinds of hashed and signed values. The numbers are part of the format. */
const DOMAINS = {
  genesis: 1,
  transactionId: 2,
  blockHeader: 6,
  blockPayload: 7,
  resultHeader: 8,
  accountKey: 14,
  raffleSeed: 15,
  raffleShuffle: 16,
  paymentReference: 17,
  idempotencyKey: 40,
  transaction: 64,
  seal: 74,
  sponsorship: 77,
  time: 78,
} as const;

type Domain = keyof typeof DOMAINS;

const PREFIX = [...utf8ToBytes("remint"), FORMAT_VERSION];

/** Returns the concatenation of parts after the prefix of domain. */
export function makeStatement(domain: Domain, ...parts: Uint8Array[]): Uint8Array {
  return concatBytes(Uint8Array.of(...PREFIX, DOMAINS[domain]), ...parts);
}

/** Holds a short preimage, because allocating one takes longer than hashing it. */
const scratch = new Uint8Array(2048);

function hashParts(prefix: readonly number[], parts: Uint8Array[]): Uint8Array {
  const length = parts.reduce((sum, part) => sum + part.length, prefix.length);
  const preimage = length <= scratch.length ? scratch.subarray(0, length) : new Uint8Array(length);
  preimage.set(prefix);
  let offset = prefix.length;
  for (const part of parts) {
    preimage.set(part, offset);
    offset += part.length;
  }
  return sha256(preimage);
}

export function hashInDomain(domain: Domain, ...parts: Uint8Array[]): Uint8Array {
  return hashParts([...PREFIX, DOMAINS[domain]], parts);
}

/** Returns the hash of a tree node, whose kind is the byte tag. */
export function hashNode(tag: number, ...parts: Uint8Array[]): Uint8Array {
  return hashParts([tag], parts);
}

const PAIR_CACHE_SLOTS = 4096;
/** A direct-mapped cache of hashPair. The proofs of neighbouring rows share most of their nodes. */
const pairCache = Array.from<{ preimage: Uint8Array; hash: Uint8Array } | undefined>({ length: PAIR_CACHE_SLOTS });

/** Returns the hash of prefix and two hashes. The caller must not modify it. */
export function hashPair(prefix: Uint8Array, left: Uint8Array, right: Uint8Array): Uint8Array {
  const leftOffset = prefix.length;
  const rightOffset = leftOffset + HASH_BYTES;
  const slot = (((left[0] ?? 0) << 6) ^ (right[0] ?? 0) ^ ((right[1] ?? 0) << 4)) % PAIR_CACHE_SLOTS;
  const entry = pairCache[slot];
  if (entry?.preimage.length === rightOffset + HASH_BYTES) {
    const { preimage, hash } = entry;
    if (
      hasBytesAt(preimage, 0, prefix) &&
      hasBytesAt(preimage, leftOffset, left) &&
      hasBytesAt(preimage, rightOffset, right)
    )
      return hash;
  }
  // Only an array of another length needs an allocation.
  const preimage =
    entry?.preimage.length === rightOffset + HASH_BYTES ? entry.preimage : new Uint8Array(rightOffset + HASH_BYTES);
  preimage.set(prefix);
  preimage.set(left, leftOffset);
  preimage.set(right, rightOffset);
  return (pairCache[slot] = { preimage, hash: sha256(preimage) }).hash;
}
