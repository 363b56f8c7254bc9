import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { verifyPath } from "./merkle.js";
import { readSeal, verifyChunk, type Seal } from "./seal.js";
import { ABSENT_LEAF, KEY_BYTES, MAX_VALUE_BYTES, verifyStateProof, type Leaf } from "./state.js";
import { Reader } from "./wire.js";

const MAX_STATE_PROOF_BYTES = 16 << 10;

/** Reads the proof of a write to key in the result of seal, and returns the leaf that it replaced. */
function verifyWrite(reader: Reader, seal: Seal, key: Uint8Array): Leaf {
  const chunk = verifyChunk(reader, seal);
  const [oldLeaf, write] = reader.captureBytes(() => {
    const writtenKey = reader.readFixed(KEY_BYTES);
    if (!equalBytes(writtenKey, key)) {
      throw new InvalidProofError(`the write proof has key ${bytesToHex(writtenKey)}, expected ${bytesToHex(key)}`);
    }
    const value = reader.readBytes(MAX_VALUE_BYTES);
    const leaf = value.length > 0 ? { value, height: reader.readVarint() } : ABSENT_LEAF;
    reader.readBytes(MAX_VALUE_BYTES); // The new value.
    return leaf;
  });
  verifyPath(reader, "write", write, chunk.writesRoot);
  return oldLeaf;
}

/**
 * Returns the value of key at height, which is empty for a proven absence. The proof shows a leaf in a sealed
 * state, or the leaf that a later write replaced. The caller verifies the seal.
 */
export function openValueProof(proof: Uint8Array, key: Uint8Array, height: bigint): { value: Uint8Array; seal: Seal } {
  return Reader.decodeAll("value proof", proof, (reader) => {
    reader.readVersion();
    const seal = readSeal(reader);
    const isWrite = reader.readNumber(1) === 1;
    const leaf = isWrite
      ? verifyWrite(reader, seal, key)
      : verifyStateProof(hexToBytes(seal.stateRoot), reader.readBytes(MAX_STATE_PROOF_BYTES), key);
    const lastHeight = isWrite ? seal.height - 1n : seal.height;
    if (height < leaf.height || height > lastHeight) {
      throw new InvalidProofError(`the value proof covers heights ${leaf.height} to ${lastHeight}, expected ${height}`);
    }
    return { value: leaf.value, seal };
  });
}
