import { bytesToHex } from "@noble/hashes/utils.js";
import { verifyPath } from "./merkle.js";
import { readSeal, verifyChunk, type Seal } from "./seal.js";
import { Reader } from "./wire.js";

/** The outcome codes by number. */
export const OUTCOME_CODES = {
  0: "",
  1: "malformed",
  2: "bad_signature",
  3: "wrong_chain",
  4: "expired",
  5: "unknown_account",
  6: "wrong_key",
  7: "nonce_used",
  8: "cannot_pay_fee",
  9: "congested",
  10: "unknown_recipient",
  11: "insufficient_funds",
  12: "invalid_argument",
  13: "drop_exists",
  14: "unknown_drop",
  15: "not_started",
  16: "sold_out",
  17: "over_limit",
  18: "unknown_item",
  19: "not_owner",
  20: "not_listed",
  21: "over_max_price",
  30: "account_exists",
  31: "key_exists",
  32: "too_many_keys",
  33: "unknown_key",
  34: "key_in_use",
  35: "no_recovery",
  36: "too_few_keys",
  37: "primary_key_required",
  38: "late_revocation",
  50: "not_creator",
  51: "drop_paused",
  52: "drop_ended",
  53: "cosigner_required",
  54: "wrong_drop_kind",
  55: "raffle_open",
  56: "raffle_closed",
  57: "already_drawn",
  58: "wrong_seal",
  59: "not_drawn",
  60: "unknown_entry",
  61: "already_settled",
  62: "wrong_settlement",
  63: "not_issuer",
  64: "reference_used",
  65: "supply_out_of_range",
  98: "unsupported_call",
  100: "wrong_sponsor_key",
  101: "sponsor_cannot_pay",
  102: "recovery_pending",
  103: "recovery_not_due",
  104: "key_expired",
  105: "key_not_permitted",
  106: "over_key_limit",
  107: "too_few_signatures",
  108: "sponsor_over_limit",
  109: "missing_padding",
} as const;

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
   * The serial of a buy_drop, the new account, the entry of an enter_raffle, the number of a resale, or the index of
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
      transactionIndex: verifyPath(reader, "outcome", leaf, chunk.outcomesRoot),
      seal,
      proof,
    };
  });
}
