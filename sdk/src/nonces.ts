import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { NONCES_PER_WORD } from "./protocol/nonce.js";

const COUNTER_COUNT = 4096n;

/**
 * Allocates nonces without storage or coordination. Each allocator counts from its own random start among 2^44
 * state words, so the nonces of an account share few words and are below 2^53 in practice. Accounts share
 * counters to bound memory, which leaves gaps but never repeats a nonce.
 */
export class NonceAllocator {
  private readonly start = (BigInt(`0x${bytesToHex(randomBytes(6))}`) >> 4n) * NONCES_PER_WORD;
  private readonly counters = new Map<bigint, bigint>();

  allocateNonce(account: bigint): bigint {
    const count = this.counters.get(account % COUNTER_COUNT) ?? 0n;
    this.counters.set(account % COUNTER_COUNT, count + 1n);
    return this.start + count;
  }
}
