import { bytesToHex } from "@noble/hashes/utils.js";
import { verifyPath } from "./merkle.js";
import { readSeal, verifyChunk, type Seal } from "./seal.js";
import { Reader } from "./wire.js";

/** The outcome codes, indexed by their number. The codes up to congested skip a transaction. */
export const OUTCOME_CODES = [
  "",
  "malformed",
  "bad_signature",
  "wrong_chain",
  "expired",
  "unknown_account",
  "wrong_key",
  "nonce_used",
  "cannot_pay_fee",
  "congested",
  "unknown_recipient",
  "insufficient_funds",
  "invalid_argument",
  "drop_exists",
  "unknown_drop",
  "not_started",
  "sold_out",
  "over_limit",
  "unknown_item",
  "not_owner",
  "not_listed",
  "over_max_price",
] as const;

/** The codes above it are reserved for further skips. */
const LAST_FAILURE_CODE = 99;

/** A code of later rules is "unknown(N)". */
export type OutcomeCode = (typeof OUTCOME_CODES)[number] | `unknown(${number})`;

/** The outcome of one ordered copy of a transaction. */
export interface Receipt {
  readonly transactionId: string;
  /** An ok or failed transaction consumed its nonce and paid the fee. A skipped copy changed nothing. */
  readonly status: "ok" | "failed" | "skipped";
  /** The reason for a failure or skip. It is empty for status ok. */
  readonly code: OutcomeCode;
  /** The serial of a successful buy_drop or the account of a create_account, and otherwise 0. */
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
      status:
        number === 0
          ? "ok"
          : number <= OUTCOME_CODES.indexOf("congested") || number > LAST_FAILURE_CODE
            ? "skipped"
            : "failed",
      code: OUTCOME_CODES[number] ?? `unknown(${number})`,
      allocated,
      height: seal.height,
      chunkIndex: chunk.index,
      transactionIndex: verifyPath(reader, "outcome", leaf, chunk.outcomesRoot),
      seal,
      proof,
    };
  });
}
