// Paths in a tree with the shape of RFC 6962, whose root also commits to the leaf count.
import { equalBytes } from "@noble/curves/utils.js";
import { InvalidProofError } from "../errors.js";
import { hashNode, hashPair } from "./hash.js";
import { encodeBigEndian, type Reader } from "./wire.js";

const LEAF_TAG = 0;
const INNER_PREFIX = Uint8Array.of(1);
const ROOT_TAG = 2;
/** Exceeds the length of every list in a result, and keeps indexes within 32-bit arithmetic. */
const MAX_LEAF_COUNT = 2 ** 30;

export function hashRoot(leafCount: number, top: Uint8Array): Uint8Array {
  return hashNode(ROOT_TAG, encodeBigEndian(BigInt(leafCount)), top);
}

export function hashInner(left: Uint8Array, right: Uint8Array): Uint8Array {
  return hashPair(INNER_PREFIX, left, right);
}

/** Reads a path, checks that it leads from the leaf with data to root, and returns the leaf's position. */
export function verifyPath(
  reader: Reader,
  name: string,
  data: Uint8Array,
  root: Uint8Array,
): { index: number; leafCount: number } {
  const index = reader.readNumber(MAX_LEAF_COUNT);
  const leafCount = reader.readNumber(MAX_LEAF_COUNT);
  let remainingCount = reader.readNumber(30);
  let hash = hashNode(LEAF_TAG, data);
  for (let position = index, last = leafCount - 1; last > 0; position >>= 1, last >>= 1) {
    // The last node of a level with an odd length has no sibling.
    if ((position ^ 1) > last) continue;
    const sibling = reader.readHash();
    hash = position & 1 ? hashInner(sibling, hash) : hashInner(hash, sibling);
    remainingCount--;
  }
  if (index >= leafCount || remainingCount !== 0 || !equalBytes(hashRoot(leafCount, hash), root)) {
    throw new InvalidProofError(`the Merkle path of the ${name} does not lead to the committed root`);
  }
  return { index, leafCount };
}
