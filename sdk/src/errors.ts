import type { Seal } from "./protocol/seal-fields.js";

/** The base class of the errors that describe a ledger answer. Bad arguments throw RangeError or TypeError. */
export class RemintError extends Error {
  override name = "RemintError";
}

/** Bytes that are malformed or do not verify against the genesis file. */
export class InvalidProofError extends RemintError {
  override name = "InvalidProofError";
}

/**
 * Two valid seals of different results at one height. They prove that two ledgers have this genesis, such as a network and
 * its clone, but not which is the original. Every pending and later call of the Client or Verifier therefore throws it.
 */
export class ForkError extends RemintError {
  override name = "ForkError";

  /** seals holds the seal that was verified first, and then the other. */
  constructor(readonly seals: readonly [Seal, Seal]) {
    super(
      `the ledger has forked: height ${seals[0].height} has valid seals of the results ` +
        `${seals[0].resultId} and ${seals[1].resultId}`,
    );
  }
}

/** A proven value whose layout belongs to later rules than this version has. */
export class UnknownRecordError extends RemintError {
  override name = "UnknownRecordError";
}

/** A latest-height answer that is older than maxStalenessMs, or below an already verified height. */
export class StaleAnswerError extends RemintError {
  override name = "StaleAnswerError";
}

/** A current gateway denies that the data exists or rejects the request, and no other supplied it. This proves nothing. */
export class NotFoundError extends RemintError {
  override name = "NotFoundError";
}

/** The gateways that answered forged the data or lack its height, so the data may exist. */
export class UnavailableError extends RemintError {
  override name = "UnavailableError";
}

/** No verified answer arrived within timeoutMs. The outcome of a submission stays open. */
export class TimeoutError extends RemintError {
  override name = "TimeoutError";
}

/** A proof that a transaction will never execute: its nonce is unused at a sealed time past its expiry. */
export class ExpiredError extends RemintError {
  override name = "ExpiredError";
}

/** The transaction expired over an hour ago, the state no longer shows whether it executed, and no gateway supplied a receipt. */
export class NonceEvictedError extends RemintError {
  override name = "NonceEvictedError";
}

/** The nonce is provably used, by this or another transaction, and the gateways deny having a receipt. */
export class NonceUsedError extends RemintError {
  override name = "NonceUsedError";
}

/** A proof that the account has used an idempotency key for another operation. */
export class IdempotencyConflictError extends RemintError {
  override name = "IdempotencyConflictError";
}

/**
 * A proof that the transaction had not executed at height, and that its signers could not send it.
 * A copy may still execute until the expiry if their accounts change.
 */
export class RefusalError extends RemintError {
  override name = "RefusalError";

  constructor(
    readonly code:
      | "already_done"
      | "unknown_account"
      | "wrong_key"
      | "cannot_pay_fee"
      | "wrong_sponsor_key"
      | "sponsor_cannot_pay"
      | "recovery_pending"
      | "recovery_not_due"
      | "key_expired"
      | "key_not_permitted"
      | "over_key_limit"
      | "too_few_signatures"
      | "sponsor_over_limit",
    readonly height: bigint,
    reason: string,
  ) {
    super(`transaction refused with code ${code} at height ${height}: ${reason}. It may still execute if that changes`);
  }
}

/** Returns the message of a thrown value. */
export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** A key has been removed from the account to which it is linked, and cannot open another. */
export class KeyRemovedError extends RemintError {
  override name = "KeyRemovedError";
}

/** The state cannot yet prove that a key has no account. A key that has just been generated can send open_account. */
export class KeysNotMigratedError extends RemintError {
  override name = "KeysNotMigratedError";
}

/**
 * account got a key without a link. That does not show that account belongs to the key's holder, because anybody can
 * add a known key to an account. The holder confirms an account of its own with link_key. It declines another with the
 * option isNewKey or, if that fails too, with open_account and a link_key of the new account.
 */
export class UnlinkedKeyError extends RemintError {
  override name = "UnlinkedKeyError";

  constructor(
    publicKey: string,
    readonly account: bigint,
  ) {
    super(
      `key ${publicKey} was given to account ${account} but is not linked: anybody can add a key, so ` +
        "have it sign link_key for that account only if that is its holder's, and otherwise for an account from open_account",
    );
  }
}
