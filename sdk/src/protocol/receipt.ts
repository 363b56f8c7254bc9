import { bytesToHex } from "@noble/hashes/utils.js";
import { OUTCOME_CODES } from "./definitions.generated.js";
import { verifyPath } from "./merkle.js";
import type { Seal } from "./seal-fields.js";
import { readSeal, verifyChunk } from "./seal.js";
import { Reader } from "./wire.js";

/** The other codes, apart from 0, skip a transaction. */
const FIRST_FAILURE_CODE = 10;
const LAST_FAILURE_CODE = 99;

/** A code of later rules is "unknown(N)". */
export type OutcomeCode = (typeof OUTCOME_CODES)[keyof typeof OUTCOME_CODES] | `unknown(${number})`;

/** The outcome of one ordered copy of a transaction. */
export interface Receipt {
  readonly transactionId: string;
  /** An ok or failed transaction consumed its nonce and paid the fee. A skipped copy changed nothing. */
  readonly status: "ok" | "failed" | "skipped";
  /** The reason for a failure or skip. It is empty for status ok. */
  readonly code: OutcomeCode;
  /**
   * The minted serial, the new account, the entry of an enter_raffle, the number of a resale, or the index of
   * the operation at which an atomic transaction failed. Otherwise 0.
   */
  readonly allocated: bigint;
  readonly height: bigint;
  readonly chunkIndex: number;
  /** The index of the transaction in its chunk. */
  readonly transactionIndex: number;
  readonly seal: Seal;
  /** The encoding that Verifier.verifyReceipt accepts. */
  readonly proof: Uint8Array;
}

/** Decodes proof and checks its Merkle paths. The caller verifies the seal. */
export function openReceipt(proof: Uint8Array): Receipt {
  return Reader.decodeAll("receipt", proof, (reader) => {
    reader.readVersion();
    const seal = readSeal(reader);
    const chunk = verifyChunk(reader, seal);
    const [{ id, number, allocated }, leaf] = reader.captureBytes(() => ({
      id: reader.readHash(),
      number: reader.readNumber(0xff),
      allocated: reader.readVarint(),
    }));
    return {
      transactionId: bytesToHex(id),
      status: number === 0 ? "ok" : number < FIRST_FAILURE_CODE || number > LAST_FAILURE_CODE ? "skipped" : "failed",
      code: (OUTCOME_CODES as Record<number, OutcomeCode>)[number] ?? `unknown(${number})`,
      allocated,
      height: seal.height,
      chunkIndex: chunk.index,
      transactionIndex: verifyPath(reader, "outcome", leaf, chunk.outcomesRoot).index,
      seal,
      proof,
    };
  });
}
