import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hashInDomain } from "./protocol/hash.js";
import { NONCES_PER_WORD } from "./protocol/nonce.js";
import { convertUint64, type Uint64 } from "./protocol/wire.js";

const COUNTER_COUNT = 4096n;
const MAX_IDEMPOTENCY_KEY_BYTES = 255;

export interface NonceOptions {
  /** A nonce that the ledger keeps forever. The default is a new one, which expires under rules version 2. */
  nonce?: Uint64 | undefined;
  /**
   * Names the transaction among those of its account, and replaces nonce with its deriveNonce. At most one transaction
   * with that key executes, from any machine and at any time.
   */
  idempotencyKey?: string | undefined;
}

/** Returns the permanent nonce of idempotencyKey, whose UTF-8 bytes count exactly. It is from 2^62 to below 2^63. */
export function deriveNonce(idempotencyKey: string): bigint {
  if (typeof idempotencyKey !== "string")
    throw new TypeError(`idempotencyKey has type ${typeof idempotencyKey}, expected string`);
  // UTF-8 would give different keys with lone surrogates the same bytes.
  if (/\p{Surrogate}/u.test(idempotencyKey)) throw new RangeError("idempotencyKey has a lone surrogate");
  const bytes = utf8ToBytes(idempotencyKey);
  if (bytes.length === 0 || bytes.length > MAX_IDEMPOTENCY_KEY_BYTES)
    throw new RangeError(`idempotencyKey has ${bytes.length} bytes, expected 1 to ${MAX_IDEMPOTENCY_KEY_BYTES}`);
  const hash = hashInDomain("idempotencyKey", bytes);
  return (1n << 62n) | (BigInt(`0x${bytesToHex(hash.subarray(0, 8))}`) >> 2n);
}

/** Returns the permanent nonce that options choose, or undefined. */
export function getChosenNonce({ nonce, idempotencyKey }: NonceOptions): bigint | undefined {
  if (idempotencyKey === undefined) return nonce === undefined ? undefined : convertUint64("nonce", nonce);
  if (nonce !== undefined) throw new TypeError("the options have both nonce and idempotencyKey, expected at most one");
  return deriveNonce(idempotencyKey);
}

/** Begins the 2^52 expiring nonces that make a transaction conditional. */
const MIN_CONDITIONAL_NONCE = 1n << 52n;

/**
 * Allocates nonces without storage or coordination. Each allocator counts from its own random start among 2^44
 * state words, so the nonces of an account share few words and are below 2^53 in practice. Accounts share
 * counters to bound memory, which leaves gaps but never repeats a nonce.
 */
export class NonceAllocator {
  private readonly start = (BigInt(`0x${bytesToHex(randomBytes(6))}`) >> 4n) * NONCES_PER_WORD;
  private readonly counters = new Map<bigint, bigint>();

  allocateNonce(account: bigint, isConditional = false): bigint {
    const count = this.counters.get(account % COUNTER_COUNT) ?? 0n;
    this.counters.set(account % COUNTER_COUNT, count + 1n);
    return this.start + count + (isConditional ? MIN_CONDITIONAL_NONCE : 0n);
  }
}
