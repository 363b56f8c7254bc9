import { hashInDomain } from "./hash.js";
import type { Reader } from "./wire.js";

export const MAX_BITMAP_BYTES = 512;

/** The header of the result of a height, which a seal signs. */
export interface ResultHeader {
  readonly height: bigint;
  readonly parentId: Uint8Array;
  readonly blockId: Uint8Array;
  readonly timeMs: bigint;
  readonly stateRoot: Uint8Array;
  readonly chunksRoot: Uint8Array;
  readonly id: Uint8Array;
  readonly bytes: Uint8Array;
}

export function readResultHeader(reader: Reader): ResultHeader {
  const [fields, bytes] = reader.captureBytes(() => {
    reader.readVersion();
    const [height, parentId, blockId] = [reader.readVarint(), reader.readHash(), reader.readHash()];
    reader.readBytes(MAX_BITMAP_BYTES); // The voided batches.
    const timeMs = reader.readVarint();
    reader.readBytes(MAX_BITMAP_BYTES); // The demoted verifiers.
    return { height, parentId, blockId, timeMs, stateRoot: reader.readHash(), chunksRoot: reader.readHash() };
  });
  return Object.assign(fields, { id: hashInDomain("resultHeader", bytes), bytes });
}
