import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { hashRoot, verifyPath } from "./merkle.js";
import type { Seal } from "./seal-fields.js";
import { getBinarySeal, readSeal, verifyChunk } from "./seal.js";
import {
  ABSENT_LEAF,
  isDeletable,
  KEY_BYTES,
  MAX_STATE_PROOF_BYTES,
  MAX_VALUE_BYTES,
  verifyStateProof,
  type Leaf,
} from "./state.js";
import { Reader } from "./wire.js";

export interface ValueProof {
  seal: Seal;
  /** The leaf in the sealed state, or the one that write replaced. */
  leaf: Leaf;
  write?: { chunkIndex: number; value: Uint8Array };
}

const MAX_BLOCK_CHUNKS = 512;

/** Reads a write with its path to writesRoot. */
function readWrite(reader: Reader, writesRoot: Uint8Array) {
  const [write, encoding] = reader.captureBytes(() => {
    const key = reader.readFixed(KEY_BYTES);
    const oldValue = reader.readBytes(MAX_VALUE_BYTES);
    const oldLeaf = oldValue.length > 0 ? { value: oldValue, height: reader.readVarint() } : ABSENT_LEAF;
    return { key, oldLeaf, value: reader.readBytes(MAX_VALUE_BYTES) };
  });
  return Object.assign(write, verifyPath(reader, "write", encoding, writesRoot));
}

/** Reads the proof of a write to key in the result of seal. */
function verifyWrite(reader: Reader, seal: Seal, key: Uint8Array): ValueProof {
  const chunk = verifyChunk(reader, seal);
  const write = readWrite(reader, chunk.writesRoot);
  if (!equalBytes(write.key, key)) {
    throw new InvalidProofError(`the write proof has key ${bytesToHex(write.key)}, expected ${bytesToHex(key)}`);
  }
  return { seal, leaf: write.oldLeaf, write: { chunkIndex: chunk.index, value: write.value } };
}

/** Reads the proof that a chunk in the result of seal has no write of key, and returns the chunk's index. */
function verifyWriteAbsence(reader: Reader, seal: Seal, key: Uint8Array): number {
  const { index, writesRoot } = verifyChunk(reader, seal);
  const readAdjacent = () => (reader.readNumber(1) === 1 ? readWrite(reader, writesRoot) : undefined);
  const [lower, upper, hexKey] = [readAdjacent(), readAdjacent(), bytesToHex(key)];
  const isAdjacent =
    lower || upper
      ? (lower?.index ?? -1) + 1 === (upper?.index ?? lower?.leafCount)
      : equalBytes(writesRoot, hashRoot(0, new Uint8Array(writesRoot.length)));
  if (!isAdjacent || (lower && bytesToHex(lower.key) >= hexKey) || (upper && bytesToHex(upper.key) <= hexKey))
    throw new InvalidProofError(`the record proof does not exclude a write of key ${hexKey} in chunk ${index}`);
  return index;
}

function verifyValue(reader: Reader, key: Uint8Array): ValueProof {
  reader.readVersion();
  const seal = readSeal(reader);
  if (reader.readNumber(1) === 1) return verifyWrite(reader, seal, key);
  return { seal, leaf: verifyStateProof(getBinarySeal(seal).stateRoot, reader.readBytes(MAX_STATE_PROOF_BYTES), key) };
}

/** Decodes the proof of key and checks its Merkle paths. The caller verifies the seal. */
export function readValueProof(proof: Uint8Array, key: Uint8Array): ValueProof {
  return Reader.decodeAll("value proof", proof, (reader) => verifyValue(reader, key));
}

/**
 * Returns the value of key at the end of a chunk, which need not have written it. protocol.RecordProof in Go describes
 * proof. The caller verifies the seal.
 */
export function openRecordProof(
  proof: Uint8Array,
  key: Uint8Array,
  { height, chunkIndex }: { height: bigint; chunkIndex: number },
): { value: Uint8Array; seal: Seal } {
  return Reader.decodeAll("record proof", proof, (reader) => {
    const { seal, leaf, write } = verifyValue(reader, key);
    if (write && seal.height === height && write.chunkIndex <= chunkIndex) {
      const count = chunkIndex - write.chunkIndex;
      const absences = count > 0 ? reader.readList(MAX_BLOCK_CHUNKS, () => verifyWriteAbsence(reader, seal, key)) : [];
      if (absences.length === count && absences.every((index, offset) => index === write.chunkIndex + 1 + offset))
        return { value: write.value, seal };
    } else if (seal.height >= height && leaf.height < height) {
      return { value: leaf.value, seal };
    }
    throw new InvalidProofError(
      `the record is not a write of chunk ${chunkIndex} at height ${height}, nor the value that it has kept`,
    );
  });
}

/**
 * Returns the value of key at height, which is empty for a proven absence. The proof shows a leaf in a sealed
 * state, or the leaf that a later write replaced. Only a state proof at height shows that a deletable key is absent.
 * The caller verifies the seal.
 */
export function openValueProof(proof: Uint8Array, key: Uint8Array, height: bigint): { value: Uint8Array; seal: Seal } {
  const { seal, leaf, write } = readValueProof(proof, key);
  const lastHeight = write ? seal.height - 1n : seal.height;
  if (height < leaf.height || height > lastHeight) {
    throw new InvalidProofError(`the value proof covers heights ${leaf.height} to ${lastHeight}, expected ${height}`);
  }
  if (leaf.value.length === 0 && isDeletable(key) && height !== seal.height) {
    throw new InvalidProofError(
      `key ${bytesToHex(key)} is deletable, so its absence needs a state proof at height ${height}`,
    );
  }
  return { value: leaf.value, seal };
}
