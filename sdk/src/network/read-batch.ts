// Decides which reads share a request, and what the end of that request means for each of them.
import { Code, ConnectError } from "@connectrpc/connect";
import { describeError } from "../errors.js";
import type { ReadResponse } from "../generated/remint/v1/ledger_pb.js";
import type { Query } from "../protocol/query.js";
import { isDeletable } from "../protocol/state.js";
import type { BatchEntry } from "./batcher.js";

/** A hexadecimal number in which the bit with the index of each rejected query is set. */
const REJECTED_QUERIES_HEADER = "Remint-Rejected-Queries";

/** The rejection of a batch, which may concern only another of its reads. */
export class BatchRejectionError extends Error {}

/** One read, at all of its gateways. height is undefined for the latest sealed height. */
export interface ReadInput {
  query: Query<unknown>;
  height: bigint | undefined;
  /** The least height of a latest answer. */
  minHeight: bigint;
  /** What each gateway has rejected: other reads of a batch with this read, such a batch as a whole, or this read. */
  rejections?: Map<object, "others" | "batch" | "read">;
  /** The gateway whose request for this read is outlasting its timeout. */
  slowGateway?: object | undefined;
}

export interface UnverifiedAnswer {
  height: bigint;
  proofs: Uint8Array[];
}

export type ReadEntry = BatchEntry<ReadInput, UnverifiedAnswer>;

/**
 * Divides entries into the requests to gateway. No gateway can prove a deletable key's past absence, and a read that
 * it has rejected would fail a request again.
 */
export function groupReads(entries: ReadEntry[], gateway: object): ReadEntry[][] {
  const groups = new Map<string, ReadEntry[]>();
  for (const entry of entries) {
    const { query, height, rejections } = entry.input;
    const key = [height, height !== undefined && query.keys.some(isDeletable), rejections?.get(gateway)].join();
    if (!groups.get(key)?.push(entry)) groups.set(key, [entry]);
  }
  return [...groups.values()];
}

export function resolveReads(group: ReadEntry[], response: ReadResponse): void {
  for (const [index, { input, resolve }] of group.entries()) {
    const { proofs = [], referenceProofs = [] } = response.answers[index] ?? {};
    resolve({ height: input.height ?? response.height, proofs: [...proofs, ...referenceProofs] });
  }
}

/**
 * Reports whether the request of group to gateway may outlast its timeout. Only one for each read may, because
 * copies would divide the client's link among themselves.
 */
export function claimReads(group: ReadEntry[], gateway: object): boolean {
  if (group.some(({ input }) => (input.slowGateway ?? gateway) !== gateway)) return false;
  for (const { input } of group) input.slowGateway = gateway;
  return true;
}

/** Undoes claimReads, if that has succeeded. */
export function releaseReads(group: ReadEntry[], gateway: object): void {
  for (const { input } of group) if (input.slowGateway === gateway) input.slowGateway = undefined;
}

/** Reports whether error is a rejection that one query can cause, such as an absent auction at a past height. */
export function mayConcernOneQuery(error: unknown): error is ConnectError {
  return error instanceof ConnectError && [Code.FailedPrecondition, Code.InvalidArgument].includes(error.code);
}

/**
 * Fails the reads that gateway has provably rejected with error, and the others with a BatchRejectionError. If it has
 * named the former, the latter get one more batch. Otherwise only a request of its own can tell.
 */
export function rejectReads(group: ReadEntry[], gateway: object, error: ConnectError): void {
  const batchError = new BatchRejectionError(`rejected a batch of ${group.length} reads: ${describeError(error)}`);
  const header = error.metadata.get(REJECTED_QUERIES_HEADER) ?? "";
  const rejectedBits = /^[0-9a-f]{1,256}$/.test(header) ? BigInt(`0x${header}`) : 0n;
  for (const [index, { input, reject }] of group.entries()) {
    const previous = input.rejections?.get(gateway);
    const isRejected = group.length === 1 || previous === "read" || ((rejectedBits >> BigInt(index)) & 1n) === 1n;
    const isCleared = rejectedBits > 0n && previous === undefined;
    (input.rejections ??= new Map()).set(gateway, isRejected ? "read" : isCleared ? "others" : "batch");
    reject(isRejected ? error : batchError);
  }
}
