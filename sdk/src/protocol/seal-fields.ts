/** The consensus nodes' threshold signature on the result of a height. Hashes are hexadecimal. */
export interface Seal {
  readonly height: bigint;
  /** The time of the block, in Unix milliseconds. */
  readonly timeMs: bigint;
  readonly resultId: string;
  readonly blockId: string;
  readonly stateRoot: string;
  readonly chunksRoot: string;
  /** Empty in a row of a list or stream whose encoding has a later seal, and the path from that one to this result. */
  readonly signature: string;
  /** The hexadecimal form of the bytes that Verifier.verifySeal accepts. */
  readonly encoding: string;
}
