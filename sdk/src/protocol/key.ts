import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { deriveKeyPair, SEED_BYTES, signEd25519 } from "./ed25519.js";
import type { Genesis } from "./genesis.js";
import { convertUint64, decodeHex, encodeBigEndian, type Reader, type Uint64 } from "./wire.js";

export const PUBLIC_KEY_BYTES = 32;
export const SIGNATURE_BYTES = 64;

/** A key that may sign asynchronously, so its secret can stay in a device or a service. */
export interface Signer {
  /** In hexadecimal: the 32 bytes of an Ed25519 key, or the 33 of a Passkey. */
  readonly publicKey: string;
  /** For an Ed25519 key, returns the 64-byte signature of RFC 8032. signal aborts once no call needs the signature. */
  signMessage(message: Uint8Array, options?: { signal?: AbortSignal }): Uint8Array | Promise<Uint8Array>;
}

/** Returns a signer that passes signal to each signature of signer. */
export function bindSignal(signer: Signer, signal: AbortSignal): Signer {
  if (signer instanceof PrivateKey) return signer;
  return { publicKey: signer.publicKey, signMessage: (message) => signer.signMessage(message, { signal }) };
}

export function isPasskey(publicKey: unknown): boolean {
  return typeof publicKey === "string" && publicKey.length === 66 && /^0[23][0-9a-f]{64}$/i.test(publicKey);
}

/** Encodes a passkey as it is, and an Ed25519 key after the byte 0. Throws a RangeError that includes name. */
export function encodeAccountKey(name: string, publicKey: unknown): Uint8Array {
  if (typeof publicKey !== "string" || !/^(0[23])?[0-9a-f]{64}$/i.test(publicKey))
    throw new RangeError(`${name} is not a string of 64 hexadecimal digits, or of the 66 of a passkey`);
  return hexToBytes(publicKey.padStart(66, "0"));
}

/** The inverse of encodeAccountKey. */
export function readAccountKey(reader: Reader): string {
  const encoded = bytesToHex(reader.readFixed(1 + PUBLIC_KEY_BYTES));
  if (encoded.startsWith("00")) return encoded.slice(2);
  return isPasskey(encoded) ? encoded : reader.rejectInput(`key ${encoded} has an unknown type`);
}

/** CryptoKey, which is a global type only in browsers. */
type WebCryptoKey = Parameters<typeof crypto.subtle.sign>[1];

/** Returns the Signer of an Ed25519 pair of the Web Crypto API, whose private key need not be extractable. */
export async function createWebCryptoSigner({
  publicKey,
  privateKey,
}: Record<"publicKey" | "privateKey", WebCryptoKey>): Promise<Signer> {
  if (privateKey.algorithm.name !== "Ed25519")
    throw new RangeError(`the key has algorithm ${privateKey.algorithm.name}, expected Ed25519`);
  return {
    publicKey: bytesToHex(new Uint8Array(await crypto.subtle.exportKey("raw", publicKey))),
    signMessage: async (message) =>
      new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, Uint8Array.from(message))),
  };
}

/** An Ed25519 signing key. Logging or serializing it does not reveal the seed. */
export class PrivateKey implements Signer {
  /** The public key in hexadecimal. */
  readonly publicKey: string;
  readonly #keyPair: Uint8Array;

  /** seed is the 32-byte seed of RFC 8032 in hexadecimal. The default is random. */
  constructor(seed = bytesToHex(randomBytes(SEED_BYTES))) {
    this.#keyPair = deriveKeyPair(decodeHex("seed", seed, SEED_BYTES));
    this.publicKey = bytesToHex(this.#keyPair.subarray(SEED_BYTES));
  }

  /** Returns the secret to store, which the constructor accepts. */
  exportSeed(): string {
    return bytesToHex(this.#keyPair.subarray(0, SEED_BYTES));
  }

  signMessage(message: Uint8Array): Uint8Array {
    return signEd25519(message, this.#keyPair);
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
