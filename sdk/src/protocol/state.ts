// Proofs of presence and absence in the crit-bit state trie. internal/ledger/state/doc.go specifies the format.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { hashNode, hashPair } from "./hash.js";
import { encodeBigEndian, Reader } from "./wire.js";

export const KEY_BYTES = 18;
export const MAX_VALUE_BYTES = 1024;
/** The tables after this one, up to LAST_DELETABLE_TABLE, are deletable. */
export const ACTIVATION_TABLE = 128;
const LAST_DELETABLE_TABLE = 191;
const KEY_BITS = 8 * KEY_BYTES;
const LEAF_TAG = 0x10;
const BRANCH_TAG = 0x11;
const BRANCH_PREFIXES = Array.from({ length: KEY_BITS }, (_, bit) => Uint8Array.of(BRANCH_TAG, bit));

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

const testBit = (bytes: Uint8Array, bit: number) => ((bytes[bit >> 3] ?? 0) & (0x80 >> (bit & 7))) !== 0;

function toggleBit(bytes: Uint8Array, bit: number): void {
  bytes[bit >> 3] = (bytes[bit >> 3] ?? 0) ^ (0x80 >> (bit & 7));
}

/** Hashes the revealed part of a trie, and finds the leaf at which the search for key ends. */
class TrieReader {
  /** Stays undefined if the proof hides that leaf. */
  leaf: Leaf | undefined;
  /** The masks of the key bits of the current node's ancestors, and of those at which its path turns right. */
  private readonly branchBits = new Uint8Array(KEY_BYTES);
  private readonly rightBits = new Uint8Array(KEY_BYTES);

  constructor(
    private readonly reader: Reader,
    private readonly key: Uint8Array,
  ) {}

  /** Returns the hash of a subtree. It recurses at most KEY_BITS deep, because the bits on a path strictly ascend. */
  readNode(firstBit: number, isOnKeyPath: boolean): Uint8Array {
    const { reader, branchBits, rightBits } = this;
    const header = reader.readNumber(4 * MAX_VALUE_BYTES);
    if (header === 0 && firstBit === 0) return reader.readHash();
    if ((header & 3) === 0) return this.readLeaf(header >> 2, isOnKeyPath);
    const bit = firstBit + (header >> 2);
    const prefix = BRANCH_PREFIXES[bit] ?? reader.rejectInput(`branch bit ${bit}, expected less than ${KEY_BITS}`);
    const isKeyRight = testBit(this.key, bit);
    toggleBit(branchBits, bit);
    const left = header & 1 ? this.readNode(bit + 1, isOnKeyPath && !isKeyRight) : reader.readHash();
    toggleBit(rightBits, bit);
    const right = header & 2 ? this.readNode(bit + 1, isOnKeyPath && isKeyRight) : reader.readHash();
    toggleBit(rightBits, bit);
    toggleBit(branchBits, bit);
    return hashPair(prefix, left, right);
  }

  private readLeaf(valueLength: number, isOnKeyPath: boolean): Uint8Array {
    const { reader } = this;
    if (valueLength === 0) reader.rejectInput("empty value");
    const mask = reader.readNumber(2 ** KEY_BYTES - 1);
    const key = this.rightBits.slice();
    for (let index = 0; index < KEY_BYTES; index++) {
      if (((mask >> index) & 1) === 0) continue;
      const residual = reader.readByte();
      if (residual === 0 || (residual & (this.branchBits[index] ?? 0)) !== 0)
        reader.rejectInput(`the residual of key byte ${index} is zero or contains a branch bit`);
      key[index] = (key[index] ?? 0) | residual;
    }
    const leaf = { height: reader.readVarint(), value: reader.readFixed(valueLength) };
    if (isOnKeyPath) this.leaf = equalBytes(key, this.key) ? leaf : ABSENT_LEAF;
    return hashNode(LEAF_TAG, key, encodeBigEndian(leaf.height), leaf.value);
  }
}

/** Returns the leaf of key in the trie with root, or throws InvalidProofError. */
export function verifyStateProof(root: Uint8Array, proof: Uint8Array, key: Uint8Array): Leaf {
  const { hash, leaf } = Reader.decodeAll("state proof", proof, (reader) => {
    reader.readVersion();
    const trie = new TrieReader(reader, key);
    return { hash: trie.readNode(0, true), leaf: trie.leaf };
  });
  if (!equalBytes(hash, root))
    throw new InvalidProofError(`the state proof has root ${bytesToHex(hash)}, expected ${bytesToHex(root)}`);
  if (root.every((byte) => byte === 0)) return ABSENT_LEAF;
  if (!leaf) throw new InvalidProofError(`the state proof does not cover key ${bytesToHex(key)}`);
  return leaf;
}
