// Verifies with one signature that the proofs of a response belong to one chain, like client/ancestry.go.
import { hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import type { Ancestry, Event, HistoryProof, ItemRow } from "../generated/remint/v1/storefront_pb.js";
import { COUNTER_RULES, COUNTER_STATUS_KEY } from "../protocol/counters.js";
import { makeKey } from "../protocol/query.js";
import { readSeal } from "../protocol/seal.js";
import { ACTIVATION_TABLE } from "../protocol/state.js";
import { openValueProof } from "../protocol/value.js";
import { FORMAT_VERSION, Reader } from "../protocol/wire.js";
import { mapInTimeSlices } from "./scheduler.js";
import type { Session } from "./session.js";

/** Precedes a height in place of a seal. */
const REFERENCE_MARKER = 0;
/** Bounds the memory of the proofs of one response. An honest one has about 2 kB for each. */
const MAX_RESTORED_BYTES = 64 << 20;
/** Restored proofs share buffers of this size, because allocating one takes longer than hashing a proof. */
const SLAB_BYTES = 32 << 10;

export interface AnchoredResponse {
  ancestry?: Ancestry | undefined;
  events?: Event[];
  completeness?: HistoryProof | undefined;
  items?: ItemRow[];
  countersProof?: Uint8Array;
  statusProof?: Uint8Array;
}

type Restore = (proof: Uint8Array) => Uint8Array;

function restoreEvent(event: Event, restore: Restore): void {
  if (event.outcome) event.outcome.receipt = restore(event.outcome.receipt);
  event.amountsProof = restore(event.amountsProof);
  for (const step of event.operations) restoreEvent(step, restore);
}

/** Replaces each receipt and value proof of response by the result of restore. */
async function replaceProofs(response: AnchoredResponse, restore: Restore): Promise<void> {
  const { completeness, events = [], items = [] } = response;
  for (const name of ["upper", "lower", "origin", "status", "progress"] as const)
    if (completeness) completeness[name] = restore(completeness[name]);
  for (const name of ["countersProof", "statusProof"] as const) response[name] &&= restore(response[name]);
  await mapInTimeSlices(events, (event) => {
    restoreEvent(event, restore);
  });
  await mapInTimeSlices(items, (row) => {
    [row.proof, row.referenceProofs] = [restore(row.proof), row.referenceProofs.map(restore)];
  });
}

/**
 * Throws if proof has its own seal, and a write of counters or their status. Only a clone that activated rules version 6
 * earlier has those below firstHeight. They are what makes a page complete, so such a page has no other row with its own
 * seal either.
 */
function checkCounterProof(proof: Uint8Array, firstHeight: bigint): void {
  const { height, isWrite } = Reader.decodeAll("value proof", proof, (reader) => {
    reader.readVersion();
    const prefix = { height: readSeal(reader).height, isWrite: reader.readNumber(1) === 1 };
    reader.readRemainder();
    return prefix;
  });
  if (height < firstHeight && (isWrite || openValueProof(proof, COUNTER_STATUS_KEY, height).value.length > 0)) {
    const expected = `none below height ${firstHeight}`;
    throw new InvalidProofError(`a proof of height ${height} has its own seal and counters, expected ${expected}`);
  }
}

/**
 * Checks that all proofs of response and knownHeight are of one chain, and gives each proof a seal with which it can be
 * verified alone. Only a proof from before rules version 6 may bring its own seal.
 */
export async function restoreSeals(session: Session, response: AnchoredResponse, knownHeight: bigint): Promise<void> {
  const { anchor = new Uint8Array(), activationProof = new Uint8Array() } = response.ancestry ?? {};
  const chain = session.verifier.verifyAnchor(anchor);
  session.freshness.checkHeight(chain.height, knownHeight);
  // firstHeight is the lowest height that chain must prove.
  let [firstHeight, byteCount] = [1n, 0];
  let slab = new Uint8Array();
  const joinProof = (seal: Uint8Array, remainder: Uint8Array) => {
    const length = 1 + seal.length + remainder.length;
    if (length > slab.length) slab = new Uint8Array(Math.max(length, SLAB_BYTES));
    const proof = slab.subarray(0, length);
    slab = slab.subarray(length);
    proof[0] = FORMAT_VERSION;
    proof.set(seal, 1);
    proof.set(remainder, 1 + seal.length);
    return proof;
  };
  const readProof = (reader: Reader) => {
    reader.readVersion();
    if (reader.readMarker(REFERENCE_MARKER))
      return joinProof(chain.extractSeal(reader.readVarint()), reader.readRemainder());
    const { height } = readSeal(reader);
    if (height >= firstHeight)
      throw new InvalidProofError(`a proof of height ${height} has its own seal, expected one in the ancestry`);
    reader.readRemainder();
    return reader.getConsumedBytes();
  };
  const restore: Restore = (proof) => {
    const restored = proof.length > 0 ? Reader.decodeAll("proof", proof, readProof) : proof;
    if ((byteCount += restored.length) <= MAX_RESTORED_BYTES) return restored;
    throw new InvalidProofError(`the proofs of the response have over ${MAX_RESTORED_BYTES} bytes with their seals`);
  };
  const hasOlderRules = session.verifier.genesis.rulesVersion < COUNTER_RULES;
  if (activationProof.length > 0 && hasOlderRules) {
    const { value, seal } = openValueProof(restore(activationProof), makeKey(ACTIVATION_TABLE, 0n, 0), chain.height);
    session.verifier.verifySeal(hexToBytes(seal.encoding));
    const readHeight = (reader: Reader) => (reader.hasInput() ? reader.readBigEndian() : chain.height + 1n);
    firstHeight = Reader.decodeAll("activation height", value, readHeight);
  }
  if (knownHeight >= firstHeight) chain.extractSeal(knownHeight);
  await replaceProofs(response, restore);
  for (const proof of [response.completeness?.lower, response.completeness?.status, response.statusProof])
    if (hasOlderRules && proof?.length) checkCounterProof(proof, firstHeight);
}
