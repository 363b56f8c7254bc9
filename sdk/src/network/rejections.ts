import { Code, ConnectError } from "@connectrpc/connect";
import { InvalidProofError, NotFoundError, UnavailableError } from "../errors.js";
import { isMissingHistory, isRejection } from "./gateway.js";

/** How often a URL that fails is asked, since it may balance several gateways. */
export const MAX_FAILED_ROUNDS = 3;
/** MAX_FAILED_ROUNDS for a stream or a search that would end because a gateway lacks a height. */
const MAX_MISSING_HISTORY_ROUNDS = 8;
/** How long the rejections of some gateways wait for those that are unreachable or stale. */
const CONFIRMATION_TIMEOUT_MS = 10_000;

/** Returns those of failures, the results of Gateway.recordFailure, that are rejections or forged answers. */
export function selectRejections(failures: Error[]): Error[] {
  return failures.filter(({ cause }) => isRejection(cause) || cause instanceof InvalidProofError);
}

/** Returns NotFoundError if the cause of one of rejections is a denial, and otherwise UnavailableError. */
export function makeRejectionError(rejections: Error[], isDenial: (cause: unknown) => boolean): Error {
  const message = rejections.map((rejection) => rejection.message).join("; ");
  const denial = rejections.find(({ cause }) => isDenial(cause));
  if (denial) return new NotFoundError(message, { cause: denial.cause });
  return new UnavailableError(message, { cause: rejections[0]?.cause });
}

/** Reports whether error is a result of makeRejectionError. */
export function isRejectionError(error: unknown): error is NotFoundError | UnavailableError {
  return error instanceof NotFoundError || error instanceof UnavailableError;
}

/** Decides when a request that must not give up early has been rejected for good. */
export class RejectionLog {
  /** The number of consecutive rounds with a rejection, the first of which ended at startTimeMs. */
  private roundCount = 0;
  private startTimeMs = 0;

  /** Notes that a gateway serves the request. */
  recordService(): void {
    this.roundCount = 0;
  }

  /**
   * Takes one failure of each gateway, and throws if the rounds so far show that none will serve the
   * request. An overloaded gateway may have the data, so it prevents that. An unreachable or stale one delays it.
   */
  recordRound(failures: Error[]): void {
    const rejections = selectRejections(failures);
    const isOverloaded = failures.some(
      ({ cause }) => cause instanceof ConnectError && cause.code === Code.ResourceExhausted,
    );
    if (this.roundCount === 0) this.startTimeMs = performance.now();
    this.roundCount = rejections.length === 0 || isOverloaded ? 0 : this.roundCount + 1;
    const isOverdue = performance.now() - this.startTimeMs > CONFIRMATION_TIMEOUT_MS;
    const minCount = failures.some(({ cause }) => isMissingHistory(cause))
      ? MAX_MISSING_HISTORY_ROUNDS
      : MAX_FAILED_ROUNDS;
    if (this.roundCount >= minCount && (rejections.length === failures.length || isOverdue))
      throw makeRejectionError(rejections, isRejection);
  }
}
