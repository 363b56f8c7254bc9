// Proofs of presence and absence in the crit-bit state trie. internal/ledger/state/doc.go specifies the format.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { hashNode, hashPair } from "./hash.js";
import { encodeBigEndian, HASH_BYTES, hasBytesAt, Reader } from "./wire.js";

export const KEY_BYTES = 18;
export const MAX_VALUE_BYTES = 1024;
export const MAX_STATE_PROOF_BYTES = 16 << 10;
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

/** A node on the path to a key, with the lengths of the parts of its proof before and after its subtree. */
interface PathNode {
  prefixLength: number;
  suffixLength: number;
  firstBit: number;
  hash: Uint8Array;
}

/** Hashes the revealed part of a trie, and finds the leaf at which the search for key ends. */
class TrieReader {
  /** Stays undefined if the proof hides that leaf. */
  leaf: Leaf | undefined;
  /** The masks of the key bits of the current node's ancestors, and of those at which its path turns right. */
  private readonly branchBits = new Uint8Array(KEY_BYTES);
  private readonly rightBits = new Uint8Array(KEY_BYTES);

  /** The nodes on the path to key that readNode has read, from the deepest. start and end are offsets in reader. */
  readonly path: { start: number; end: number; firstBit: number; hash: Uint8Array }[] = [];

  constructor(
    private readonly reader: Reader,
    private readonly key: Uint8Array,
  ) {}

  /** Descends from a branch at bit toward key, without reading it. */
  skipBranch(bit: number): void {
    toggleBit(this.branchBits, bit);
    if (testBit(this.key, bit)) toggleBit(this.rightBits, bit);
  }

  /** Returns the hash of a subtree. It recurses at most KEY_BITS deep, because the bits on a path strictly ascend. */
  readNode(firstBit: number, isOnKeyPath: boolean): Uint8Array {
    const start = this.reader.consumedCount;
    const hash = this.hashSubtree(firstBit, isOnKeyPath);
    if (isOnKeyPath) this.path.push({ start, end: this.reader.consumedCount, firstBit, hash });
    return hash;
  }

  private hashSubtree(firstBit: number, isOnKeyPath: boolean): Uint8Array {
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

/**
 * The latest valid proof of a leaf. That of a neighbouring key differs only within one subtree, and is valid if that
 * subtree has the same hash.
 */
class RecentProof {
  private readonly bytes = new Uint8Array(MAX_STATE_PROOF_BYTES);
  private length = 0;
  private readonly root = new Uint8Array(HASH_BYTES);
  private readonly key = new Uint8Array(KEY_BYTES);
  /** The nodes from the root to the leaf. */
  private readonly path: PathNode[] = [];

  /** Returns the leaf of key, or undefined if proof needs to be verified from its root. */
  verifySubtree(root: Uint8Array, proof: Uint8Array, key: Uint8Array): Leaf | undefined {
    const depth = hasBytesAt(root, 0, this.root) ? this.findSharedDepth(proof, key) : 0;
    const node = this.path[depth];
    if (depth === 0 || !node) return undefined;
    try {
      const subtree = proof.subarray(node.prefixLength, proof.length - node.suffixLength);
      const [trie, hash] = Reader.decodeAll("state proof", subtree, (reader) => {
        const trie = new TrieReader(reader, key);
        for (const { firstBit } of this.path.slice(1, depth + 1)) trie.skipBranch(firstBit - 1);
        return [trie, trie.readNode(node.firstBit, true)] as const;
      });
      if (!trie.leaf || !hasBytesAt(hash, 0, node.hash)) return undefined;
      this.replacePath(root, proof, key, trie, depth);
      return trie.leaf;
    } catch (error) {
      if (error instanceof InvalidProofError) return undefined;
      throw error;
    }
  }

  /** Returns the depth of the deepest node that is on the path to key, and outside whose subtree proof has the same bytes. */
  private findSharedDepth(proof: Uint8Array, key: Uint8Array): number {
    const { bytes, length, path } = this;
    const limit = Math.min(length, proof.length);
    let [prefixLength, suffixLength] = [0, 0];
    while (prefixLength < limit && bytes[prefixLength] === proof[prefixLength]) prefixLength++;
    while (suffixLength < limit && bytes[length - 1 - suffixLength] === proof[proof.length - 1 - suffixLength])
      suffixLength++;
    const isShared = (node: PathNode) =>
      node.prefixLength <= prefixLength &&
      node.suffixLength <= suffixLength &&
      node.prefixLength + node.suffixLength < proof.length &&
      testBit(key, node.firstBit - 1) === testBit(this.key, node.firstBit - 1);
    let depth = 0;
    for (let child = path[1]; child && isShared(child); child = path[depth + 1]) depth++;
    return depth;
  }

  /** Records the valid proof, of which trie has read the subtree at depth. At depth 0, it has read all of proof. */
  replacePath(root: Uint8Array, proof: Uint8Array, key: Uint8Array, trie: TrieReader, depth: number): void {
    if (proof.length > MAX_STATE_PROOF_BYTES || key.length !== KEY_BYTES) return;
    const offset = depth === 0 ? 0 : (this.path[depth]?.prefixLength ?? 0);
    this.path.length = depth;
    for (const { start, end, firstBit, hash } of trie.path.reverse())
      this.path.push({ prefixLength: offset + start, suffixLength: proof.length - offset - end, firstBit, hash });
    this.bytes.set(proof);
    this.root.set(root);
    this.key.set(key);
    this.length = proof.length;
  }
}

const recentProof = new RecentProof();

/** Returns the leaf of key in the trie with root, or throws InvalidProofError. */
export function verifyStateProof(root: Uint8Array, proof: Uint8Array, key: Uint8Array): Leaf {
  const neighbour = recentProof.verifySubtree(root, proof, key);
  if (neighbour) return neighbour;
  const [trie, hash] = Reader.decodeAll("state proof", proof, (reader) => {
    reader.readVersion();
    const trie = new TrieReader(reader, key);
    return [trie, trie.readNode(0, true)] as const;
  });
  if (!equalBytes(hash, root))
    throw new InvalidProofError(`the state proof has root ${bytesToHex(hash)}, expected ${bytesToHex(root)}`);
  if (root.every((byte) => byte === 0)) return ABSENT_LEAF;
  if (!trie.leaf) throw new InvalidProofError(`the state proof does not cover key ${bytesToHex(key)}`);
  recentProof.replacePath(root, proof, key, trie, 0);
  return trie.leaf;
}
