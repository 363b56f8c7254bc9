// The encoding of a WebAuthn assertion as the signature of a transaction.
import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeBytes, type Reader } from "./wire.js";

const FLAGS_OFFSET = 32;
const MIN_AUTHENTICATOR_DATA_BYTES = 37;
const MAX_AUTHENTICATOR_DATA_BYTES = 128;
const MAX_CLIENT_DATA_SUFFIX_BYTES = 384;
const ECDSA_SIGNATURE_BYTES = 64;
/** "User present" and "user verified". */
const REQUIRED_FLAGS = 0x01 | 0x04;

/** An authenticator's response. signature is r and s, big-endian. */
export interface Assertion {
  authenticatorData: Uint8Array;
  clientData: Uint8Array;
  signature: Uint8Array;
}

/** Returns the challenge by which a passkey signs message. */
export function computeChallenge(message: Uint8Array): Uint8Array {
  return sha256(message);
}

/** WebAuthn fixes the first members of the client data, so a transaction omits them. */
function makeClientDataPrefix(message: Uint8Array): Uint8Array {
  const base64 = btoa(String.fromCharCode(...computeChallenge(message)));
  const challenge = base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  return utf8ToBytes(`{"type":"webauthn.get","challenge":"${challenge}"`);
}

/** Returns the bytes whose hash the authenticator has signed. */
export function getSignedData(assertion: Assertion): Uint8Array {
  return concatBytes(assertion.authenticatorData, sha256(assertion.clientData));
}

/** Converts a DER signature to r and s. The ledger accepts only the lower of the two valid values of s. */
export function convertSignature(der: Uint8Array): Uint8Array {
  const { r, s } = p256.Signature.fromBytes(der, "der");
  const negated = p256.Point.Fn.neg(s);
  return new p256.Signature(r, negated < s ? negated : s).toBytes("compact");
}

/** Encodes the response to the challenge of message, or throws RangeError if the ledger would not accept its form. */
export function encodeAssertion(
  message: Uint8Array,
  { authenticatorData, clientData, signature }: Assertion,
): Uint8Array {
  const prefix = makeClientDataPrefix(message);
  const suffix = clientData.subarray(prefix.length);
  if (prefix.some((byte, index) => clientData[index] !== byte))
    throw new RangeError("clientDataJSON does not start with the type and the challenge, as WebAuthn requires");
  if (authenticatorData.length > MAX_AUTHENTICATOR_DATA_BYTES || suffix.length > MAX_CLIENT_DATA_SUFFIX_BYTES) {
    throw new RangeError(
      `authenticatorData has ${authenticatorData.length} bytes and clientDataJSON has ${suffix.length} after the challenge, ` +
        `expected at most ${MAX_AUTHENTICATOR_DATA_BYTES} and ${MAX_CLIENT_DATA_SUFFIX_BYTES}`,
    );
  }
  return concatBytes(encodeBytes(authenticatorData), encodeBytes(suffix), signature);
}

/** The inverse of encodeAssertion. */
export function readAssertion(reader: Reader, message: Uint8Array): Assertion {
  return {
    authenticatorData: reader.readBytes(MAX_AUTHENTICATOR_DATA_BYTES),
    clientData: concatBytes(makeClientDataPrefix(message), reader.readBytes(MAX_CLIENT_DATA_SUFFIX_BYTES)),
    signature: reader.readFixed(ECDSA_SIGNATURE_BYTES),
  };
}

export function verifyAssertion(publicKey: Uint8Array, assertion: Assertion): boolean {
  const { authenticatorData, signature } = assertion;
  return (
    authenticatorData.length >= MIN_AUTHENTICATOR_DATA_BYTES &&
    ((authenticatorData[FLAGS_OFFSET] ?? 0) & REQUIRED_FLAGS) === REQUIRED_FLAGS &&
    p256.verify(signature, getSignedData(assertion), publicKey, { lowS: true })
  );
}
