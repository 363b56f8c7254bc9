// libsodium accepts only a subset of what ZIP 215 and the ledger do. So its acceptance is final, and @noble/curves
// decides every other input.
import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { sodiumLibrary } from "./webassembly.js";

export const SEED_BYTES = 32;

/** Returns seed followed by its public key. */
export function deriveKeyPair(seed: Uint8Array): Uint8Array {
  return (
    sodiumLibrary.useInstance()?.crypto_sign_seed_keypair(seed).privateKey ??
    concatBytes(seed, ed25519.getPublicKey(seed))
  );
}

/** keyPair is a result of deriveKeyPair. */
export function signEd25519(message: Uint8Array, keyPair: Uint8Array): Uint8Array {
  return (
    sodiumLibrary.useInstance()?.crypto_sign_detached(message, keyPair) ??
    ed25519.sign(message, keyPair.subarray(0, SEED_BYTES))
  );
}

/** Checks signature by the rules of ZIP 215. */
export function verifyEd25519(signature: Uint8Array, message: Uint8Array, publicKey: Uint8Array): boolean {
  if (sodiumLibrary.useInstance()?.crypto_sign_verify_detached(signature, message, publicKey)) return true;
  return ed25519.verify(signature, message, publicKey, { zip215: true });
}

/** Reports whether publicKey is a point without a mixed order. */
export function hasPrimeOrSmallOrder(publicKey: Uint8Array): boolean {
  try {
    // The conversion throws unless the order is prime.
    if (sodiumLibrary.useInstance()?.crypto_sign_ed25519_pk_to_curve25519(publicKey)) return true;
  } catch {
    // The order may still be small.
  }
  if (!ed25519.utils.isValidPublicKey(publicKey, true)) return false;
  const point = ed25519.Point.fromBytes(publicKey, true);
  return point.isSmallOrder() || point.isTorsionFree();
}
