// Signs time proofs and seals for the genesis of the shared vectors.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { hashNode, makeStatement } from "../src/protocol/hash.js";
import { hashRoot } from "../src/protocol/merkle.js";
import { encodeBigEndian, encodeVarint, FORMAT_VERSION } from "../src/protocol/wire.js";
import { genesis, vectors } from "./vectors.js";

const CIPHERSUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const { Fr } = bls12_381.fields;
const points = vectors.shareKeys.map((share, index) => ({ x: BigInt(index + 1), y: BigInt(`0x${share}`) }));
/** The Lagrange interpolation of the shares at 0. */
const sealSecret = points
  .map(({ x, y }) =>
    points.reduce((term, other) => (other.x === x ? term : Fr.mul(term, Fr.div(other.x, Fr.sub(other.x, x)))), y),
  )
  .reduce((sum, term) => Fr.add(sum, term));

export function signWithSealKey(domain: "seal" | "time", ...subject: Uint8Array[]): Uint8Array {
  const statement = makeStatement(domain, hexToBytes(genesis.hash), encodeBigEndian(0n), ...subject);
  return bls12_381.shortSignatures.hash(statement, CIPHERSUITE).multiply(sealSecret).toBytes();
}

/** Returns the proof of timeMs for a batch that has only challenge. */
export function signTimeProof(challenge: Uint8Array, timeMs: bigint): Uint8Array {
  const root = hashRoot(1, hashNode(0, challenge));
  const signature = signWithSealKey("time", root, encodeBigEndian(timeMs));
  const path = [0, 1, 0].map((field) => encodeVarint(field)); // The index, the leaf count and the number of siblings.
  return concatBytes(encodeVarint(FORMAT_VERSION), root, encodeVarint(timeMs), signature, ...path);
}
