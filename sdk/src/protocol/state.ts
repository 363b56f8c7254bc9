// Proofs of presence and absence in the crit-bit state trie. internal/ledger/state/doc.go specifies the format.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { hashNode } from "./hash.js";
import { encodeBigEndian, Reader } from "./wire.js";

export const KEY_BYTES = 18;
export const MAX_VALUE_BYTES = 1024;
/** The tables after this one, up to LAST_DELETABLE_TABLE, are deletable. */
export const ACTIVATION_TABLE = 128;
const LAST_DELETABLE_TABLE = 191;
const KEY_BITS = 8 * KEY_BYTES;
const LEAF_TAG = 0x10;
const BRANCH_TAG = 0x11;

/** The state of one key. An absent key has an empty value and height 0. */
export interface Leaf {
  value: Uint8Array;
  /** The height of the last write. */
  height: bigint;
}

/** Reports whether an operation may delete key. The absence of any other key proves that it never existed. */
export function isDeletable(key: Uint8Array): boolean {
  const [table = 0] = key;
  return table > ACTIVATION_TABLE && table <= LAST_DELETABLE_TABLE;
}

export const ABSENT_LEAF: Leaf = { value: new Uint8Array(), height: 0n };

/** A subtree. If it has neither branch nor entry, the proof reveals only its hash. */
interface TrieNode {
  hash: Uint8Array;
  branch?: { bit: number; left: TrieNode; right: TrieNode };
  entry?: { key: bigint; leaf: Leaf };
}

/** The ancestors of a node: masks of their key bits, and of those at which the path turns right. */
interface Ancestry {
  firstBit: number;
  branchBits: bigint;
  rightBits: bigint;
}

function getBitMask(bit: number): bigint {
  return 1n << BigInt(KEY_BITS - 1 - bit);
}

function readLeaf(reader: Reader, valueLength: number, ancestry: Ancestry): TrieNode {
  if (valueLength === 0) reader.rejectInput("empty value");
  const mask = reader.readNumber(2 ** KEY_BYTES - 1);
  let key = ancestry.rightBits;
  for (let index = 0; index < KEY_BYTES; index++) {
    if (((mask >> index) & 1) === 0) continue;
    const residual = BigInt(reader.readByte()) * getBitMask(8 * index + 7);
    if (residual === 0n || (residual & ancestry.branchBits) !== 0n) {
      reader.rejectInput(`the residual of key byte ${index} is zero or contains a branch bit`);
    }
    key |= residual;
  }
  const leaf = { height: reader.readVarint(), value: reader.readFixed(valueLength) };
  const keyBytes = hexToBytes(key.toString(16).padStart(2 * KEY_BYTES, "0"));
  return { hash: hashNode(LEAF_TAG, keyBytes, encodeBigEndian(leaf.height), leaf.value), entry: { key, leaf } };
}

/** Recurses at most KEY_BITS deep, because the bits on a path are strictly ascending. */
function readNode(reader: Reader, ancestry: Ancestry): TrieNode {
  const header = reader.readNumber(4 * MAX_VALUE_BYTES);
  if (header === 0 && ancestry.firstBit === 0) return { hash: reader.readHash() };
  if ((header & 3) === 0) return readLeaf(reader, header >> 2, ancestry);
  const bit = ancestry.firstBit + (header >> 2);
  if (bit >= KEY_BITS) reader.rejectInput(`branch bit ${bit}, expected less than ${KEY_BITS}`);
  const mask = getBitMask(bit);
  const readChild = (isRevealed: boolean, rightBits: bigint): TrieNode =>
    isRevealed
      ? readNode(reader, { firstBit: bit + 1, branchBits: ancestry.branchBits | mask, rightBits })
      : { hash: reader.readHash() };
  const left = readChild((header & 1) !== 0, ancestry.rightBits);
  const right = readChild((header & 2) !== 0, ancestry.rightBits | mask);
  return { hash: hashNode(BRANCH_TAG, Uint8Array.of(bit), left.hash, right.hash), branch: { bit, left, right } };
}

/** Returns the leaf of key in the trie with root, or throws InvalidProofError. */
export function verifyStateProof(root: Uint8Array, proof: Uint8Array, key: Uint8Array): Leaf {
  let node = Reader.decodeAll("state proof", proof, (reader) => {
    reader.readVersion();
    return readNode(reader, { firstBit: 0, branchBits: 0n, rightBits: 0n });
  });
  if (!equalBytes(node.hash, root)) {
    throw new InvalidProofError(`the state proof has root ${bytesToHex(node.hash)}, expected ${bytesToHex(root)}`);
  }
  if (root.every((byte) => byte === 0)) return ABSENT_LEAF;
  const keyBits = BigInt(`0x${bytesToHex(key)}`);
  while (node.branch) node = keyBits & getBitMask(node.branch.bit) ? node.branch.right : node.branch.left;
  if (!node.entry) throw new InvalidProofError(`the state proof does not cover key ${bytesToHex(key)}`);
  return node.entry.key === keyBits ? node.entry.leaf : ABSENT_LEAF;
}
