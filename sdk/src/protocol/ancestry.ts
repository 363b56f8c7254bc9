// A seal with the proof of some of its ancestors. internal/protocol/anchor.go and ancestry_proof.go specify the formats.
import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { hashInDomain } from "./hash.js";
import { hashInner } from "./merkle.js";
import { MAX_BITMAP_BYTES, readResultHeader, type ResultHeader } from "./result.js";
import { encodeBigEndian, encodeBytes, encodeList, FORMAT_VERSION, HASH_BYTES, Reader } from "./wire.js";

export const SIGNATURE_BYTES = 48;
/** Follows the header of an anchored seal, in place of a signature. */
export const ANCHOR_MARKER = 1;
const MAX_RESULTS = 4096;
const MAX_SIBLINGS = 32 * MAX_RESULTS;
const MAX_VOIDS = 8192;
/** Each peak is encoded as three voids with this bit, of 11 bytes each. */
const PEAK_MARKER = 1 << 24;
const PEAK_BYTES = 33;

interface Result extends ResultHeader {
  /** The siblings of a leaf, from left to right. It is undefined for a result that its child's parent ID proves. */
  readonly path: Uint8Array[] | undefined;
}

/** Reads a block header, and returns its accumulator, whose leaf h-1 is the result ID of height h. */
function readAccumulator(reader: Reader): { leafCount: number; peakBytes: Uint8Array } {
  const skipIntegers = (count: number) => Array.from({ length: count }, () => reader.readVarint());
  skipIntegers(2); // The view and the height.
  reader.readHash(); // The parent.
  skipIntegers(3); // The time and the two totals.
  const leafCount = reader.readNumber(Number.MAX_SAFE_INTEGER);
  skipIntegers(1); // The kept height.
  const voids = reader.readList(MAX_VOIDS, () => ({ high: reader.readVarint(), low: reader.readNumber(2 ** 31) }));
  for (let count = 0; count < 3; count++) reader.readBytes(MAX_BITMAP_BYTES); // The demoted and convicted nodes.
  reader.readHash(); // The payload.
  const pieces = voids
    .filter(({ low }) => low >= PEAK_MARKER)
    .flatMap(({ high, low }) => [encodeBigEndian(high), Uint8Array.of(low >> 16, low >> 8, low)]);
  return { leafCount, peakBytes: concatBytes(...pieces) };
}

function splitLeaves(leaves: Result[], lastHeight: number): [Result[], Result[]] {
  const covered = leaves.filter(({ height }) => height <= lastHeight);
  return [covered, leaves.slice(covered.length)];
}

/** Returns the hash of the size leaves above baseHeight, and completes the paths of leaves, which ascend. */
function hashSubtree(baseHeight: number, size: number, leaves: Result[], readSibling: () => Uint8Array): Uint8Array {
  if (!leaves[0]) return readSibling();
  if (size === 1) return leaves[0].id;
  const [leftLeaves, rightLeaves] = splitLeaves(leaves, baseHeight + size / 2);
  const left = hashSubtree(baseHeight, size / 2, leftLeaves, readSibling);
  const right = hashSubtree(baseHeight + size / 2, size / 2, rightLeaves, readSibling);
  for (const { path } of leftLeaves) path?.push(right);
  for (const { path } of rightLeaves) path?.unshift(left);
  // Only a subtree without any of leaves can be all zero, and the hash of that is a sibling.
  return hashInner(left, right);
}

function rejectProof(reason: string): never {
  throw new InvalidProofError(`the ancestry proof ${reason}`);
}

/** Checks the multiproof of leaves, which ascend, against the accumulator of the block header with blockId. */
function checkLeaves(leaves: Result[], block: Uint8Array, blockId: Uint8Array, siblings: Uint8Array[]): void {
  if (!equalBytes(hashInDomain("blockHeader", block), blockId)) rejectProof("lacks the header of the sealed block");
  const { leafCount, peakBytes } = Reader.decodeAll("block header", block, readAccumulator);
  let usedCount = 0;
  const readSibling = () => siblings[usedCount++] ?? rejectProof(`has ${siblings.length} siblings, expected more`);
  for (let size = 2 ** 52, baseHeight = 0, offset = 0, covered; size >= 1; size /= 2) {
    if (baseHeight + size > leafCount) continue;
    [covered, leaves] = splitLeaves(leaves, baseHeight + size);
    const peak = peakBytes.subarray(offset, offset + HASH_BYTES);
    if (covered[0] && !equalBytes(hashSubtree(baseHeight, size, covered, readSibling), peak))
      rejectProof(`does not lead from height ${covered[0].height} to a peak of the accumulator`);
    [baseHeight, offset] = [baseHeight + size, offset + PEAK_BYTES];
  }
  if (leaves[0]) rejectProof(`has a leaf of height ${leaves[0].height}, expected at most ${leafCount}`);
  if (usedCount < siblings.length) rejectProof(`has ${siblings.length} siblings, expected ${usedCount}`);
}

function readAnchor(reader: Reader) {
  const [sealed, seal] = reader.captureBytes(() => {
    const header = readResultHeader(reader);
    reader.readFixed(SIGNATURE_BYTES);
    return header;
  });
  reader.readVersion();
  const headers = reader.readList(MAX_RESULTS, () => readResultHeader(reader));
  const leafBits = reader.readBytes(MAX_BITMAP_BYTES);
  const block = reader.readNumber(1) ? reader.captureBytes(() => readAccumulator(reader))[1] : new Uint8Array();
  const siblings = reader.readList(MAX_SIBLINGS, () => reader.readHash());
  const results = headers.map((header, index): Result => {
    return Object.assign(header, { path: ((leafBits[index >> 3] ?? 0) >> (index & 7)) & 1 ? [] : undefined });
  });
  return { sealed, seal, results, block, siblings };
}

/** The results that an anchor proves. The caller verifies its seal. */
export class ProvenChain {
  /** The encoding of the anchor's signed seal. */
  readonly seal: Uint8Array;
  readonly height: bigint;
  /** The ancestors, in descending order of height. */
  readonly results: readonly Result[];
  private readonly block: Uint8Array;
  private readonly indexes: Map<bigint, number>;

  /** Throws InvalidProofError unless the ancestry proof of anchor is valid. */
  constructor(anchor: Uint8Array) {
    const { sealed, seal, results, block, siblings } = Reader.decodeAll("anchor", anchor, readAnchor);
    let child = sealed;
    for (const result of results) {
      if (result.height === 0n || result.height >= child.height)
        rejectProof(`has height ${result.height} after ${child.height}`);
      if (!result.path && !equalBytes(result.id, child.parentId))
        rejectProof(`lacks the parent of height ${child.height}`);
      child = result;
    }
    const leaves = results.filter(({ path }) => path).reverse();
    if (leaves.length > 0) checkLeaves(leaves, block, sealed.blockId, siblings);
    else if (siblings.length > 0) rejectProof(`has ${siblings.length} siblings, expected 0`);
    [this.seal, this.height, this.results, this.block] = [seal, sealed.height, results, block];
    this.indexes = new Map(results.map(({ height }, index) => [height, index]));
  }

  /** Returns the encoding of a seal of height that can be verified alone, or throws InvalidProofError. */
  extractSeal(height: bigint): Uint8Array {
    if (height === this.height) return this.seal;
    const index = this.indexes.get(height) ?? -1;
    const result = this.results[index] ?? rejectProof(`lacks height ${height}`);
    let first = index;
    while (first > 0 && !this.results[first]?.path) first--;
    const path = this.results[first]?.path;
    const anchor = concatBytes(
      this.seal,
      Uint8Array.of(FORMAT_VERSION),
      encodeList(this.results.slice(first, index + 1), ({ bytes }) => bytes),
      // The bitmap of the leaves, and the optional block header.
      ...(path ? [Uint8Array.of(1, 1, 1), this.block] : [Uint8Array.of(0, 0)]),
      encodeList(path ?? [], (sibling) => sibling),
    );
    return concatBytes(result.bytes, Uint8Array.of(ANCHOR_MARKER), encodeBytes(anchor));
  }
}
