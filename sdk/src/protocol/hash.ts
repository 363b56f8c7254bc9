import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { FORMAT_VERSION } from "./wire.js";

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

const PREFIX = utf8ToBytes("remint");

/** Returns the concatenation of parts after the prefix of domain. */
export function makeStatement(domain: Domain, ...parts: Uint8Array[]): Uint8Array {
  return concatBytes(PREFIX, Uint8Array.of(FORMAT_VERSION, DOMAINS[domain]), ...parts);
}

export function hashInDomain(domain: Domain, ...parts: Uint8Array[]): Uint8Array {
  return sha256(makeStatement(domain, ...parts));
}

/** Returns the hash of a tree node, whose kind is the byte tag. */
export function hashNode(tag: number, ...parts: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(Uint8Array.of(tag), ...parts));
}
