import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { verifyPath } from "./merkle.js";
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

/** Reads the proof of a write to key in the result of seal. */
function verifyWrite(reader: Reader, seal: Seal, key: Uint8Array): ValueProof {
  const chunk = verifyChunk(reader, seal);
  const [{ leaf, value }, write] = reader.captureBytes(() => {
    const writtenKey = reader.readFixed(KEY_BYTES);
    if (!equalBytes(writtenKey, key)) {
      throw new InvalidProofError(`the write proof has key ${bytesToHex(writtenKey)}, expected ${bytesToHex(key)}`);
    }
    const oldValue = reader.readBytes(MAX_VALUE_BYTES);
    const oldLeaf = oldValue.length > 0 ? { value: oldValue, height: reader.readVarint() } : ABSENT_LEAF;
    return { leaf: oldLeaf, value: reader.readBytes(MAX_VALUE_BYTES) };
  });
  verifyPath(reader, "write", write, chunk.writesRoot);
  return { seal, leaf, write: { chunkIndex: chunk.index, value } };
}

/** Decodes the proof of key and checks its Merkle paths. The caller verifies the seal. */
export function readValueProof(proof: Uint8Array, key: Uint8Array): ValueProof {
  return Reader.decodeAll("value proof", proof, (reader) => {
    reader.readVersion();
    const seal = readSeal(reader);
    if (reader.readNumber(1) === 1) return verifyWrite(reader, seal, key);
    return {
      seal,
      leaf: verifyStateProof(getBinarySeal(seal).stateRoot, reader.readBytes(MAX_STATE_PROOF_BYTES), key),
    };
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
