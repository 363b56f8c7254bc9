import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Genesis } from "./genesis.js";
import { convertUint64, decodeHex, encodeBigEndian, type Uint64 } from "./wire.js";

export const PUBLIC_KEY_BYTES = 32;
const SEED_BYTES = 32;

/** An Ed25519 signing key. Logging or serializing it does not reveal the seed. */
export class PrivateKey {
  /** The public key in hexadecimal. */
  readonly publicKey: string;
  readonly #seed: Uint8Array;

  /** seed is the 32-byte seed of RFC 8032 in hexadecimal. The default is random. */
  constructor(seed = bytesToHex(randomBytes(SEED_BYTES))) {
    this.#seed = decodeHex("seed", seed, SEED_BYTES);
    this.publicKey = bytesToHex(ed25519.getPublicKey(this.#seed));
  }

  /** Returns the secret to store, which the constructor accepts. */
  exportSeed(): string {
    return bytesToHex(this.#seed);
  }

  signMessage(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#seed);
  }
}

/** Returns the genesis key of account on a development network. Anyone can derive it. */
export function deriveDevelopmentKey(genesis: Genesis, account: Uint64): PrivateKey {
  const id = convertUint64("account", account);
  if (genesis.developmentSeed === undefined || id >= genesis.accountCount) {
    const development = String(genesis.developmentSeed !== undefined);
    throw new RangeError(
      `account ${id} has no development key: development=${development}, account_count=${genesis.accountCount}`,
    );
  }
  return new PrivateKey(
    bytesToHex(sha256(concatBytes(hexToBytes(genesis.developmentSeed), utf8ToBytes("account"), encodeBigEndian(id)))),
  );
}
