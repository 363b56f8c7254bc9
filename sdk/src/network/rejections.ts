import { Code, ConnectError } from "@connectrpc/connect";
import { InvalidProofError, NotFoundError } from "../errors.js";
import { isRejection } from "./gateway.js";

/** How often a URL that fails is asked, since it may balance several gateways. */
export const MAX_FAILED_ROUNDS = 3;
/** How long the rejections of some gateways wait for those that are unreachable or stale. */
const CONFIRMATION_TIMEOUT_MS = 10_000;

/** Returns those of failures, the results of Gateway.recordFailure, that are rejections or forged answers. */
export function selectRejections(failures: Error[]): Error[] {
  return failures.filter(({ cause }) => isRejection(cause) || cause instanceof InvalidProofError);
}

export function makeNotFoundError(rejections: Error[]): NotFoundError {
  return new NotFoundError(rejections.map(({ message }) => message).join("; "), { cause: rejections[0]?.cause });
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
   * Takes one failure of each gateway, and throws NotFoundError if the rounds so far show that none will serve the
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
    if (this.roundCount >= MAX_FAILED_ROUNDS && (rejections.length === failures.length || isOverdue))
      throw makeNotFoundError(rejections);
  }
}
