import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { ForkError, InvalidProofError } from "../errors.js";
import { ANCHOR_MARKER, ProvenChain, SIGNATURE_BYTES } from "./ancestry.js";
import type { Genesis } from "./genesis.js";
import { hashInDomain, makeStatement } from "./hash.js";
import { MAX_BLS_BATCH, type SignedStatement } from "./mcl.js";
import { hashRoot, verifyPath } from "./merkle.js";
import { readResultHeader } from "./result.js";
import type { Seal } from "./seal-fields.js";
import { ThresholdKey } from "./threshold-key.js";
import { encodeBigEndian, encodeVarint, FORMAT_VERSION, HASH_BYTES, Reader } from "./wire.js";

const MAX_ANCHOR_BYTES = 1 << 20;
const EPOCH = 0n;
const MAX_CACHED_SEALS = 4096;
const MAX_RECENT_SEALS = 8;

/** Reads a signed seal, or an anchored one, which has an anchor in place of its signature. */
function readSealParts(reader: Reader) {
  const header = readResultHeader(reader);
  return reader.readMarker(ANCHOR_MARKER)
    ? { header, signature: new Uint8Array(), anchor: reader.readBytes(MAX_ANCHOR_BYTES) }
    : { header, signature: reader.readFixed(SIGNATURE_BYTES), anchor: new Uint8Array() };
}

/** The encoding and the roots of a seal. Conversions from and to their hexadecimal form are slow. */
type BinarySeal = Record<"bytes" | "stateRoot" | "chunksRoot", Uint8Array>;

const binarySeals = new WeakMap<Seal, BinarySeal>();

export function getBinarySeal(seal: Seal): BinarySeal {
  return binarySeals.get(seal) ?? getBinarySeal(Reader.decodeAll("seal", hexToBytes(seal.encoding), readSeal));
}

const getBytes = (seal: Seal) => getBinarySeal(seal).bytes;

/** The latest results of readSeal, newest first. Consecutive proofs mostly repeat a seal, and none is a prefix of another. */
let recentSeals: { seal: Seal; bytes: Uint8Array }[] = [];

/** Reads a seal without verifying it. The result is immutable, and may be that of an earlier call. */
export function readSeal(reader: Reader): Seal {
  for (const { seal, bytes } of recentSeals) if (reader.skipBytes(bytes)) return seal;
  const [{ header, signature }, encoding] = reader.captureBytes(() => readSealParts(reader));
  const bytes = new Uint8Array(encoding); // The caller may reuse its buffer.
  const seal = {
    height: header.height,
    timeMs: header.timeMs,
    resultId: bytesToHex(header.id),
    blockId: bytesToHex(header.blockId),
    stateRoot: bytesToHex(header.stateRoot),
    chunksRoot: bytesToHex(header.chunksRoot),
    signature: bytesToHex(signature),
    get encoding() {
      return bytesToHex(bytes);
    },
  };
  binarySeals.set(seal, {
    bytes,
    stateRoot: new Uint8Array(header.stateRoot),
    chunksRoot: new Uint8Array(header.chunksRoot),
  });
  recentSeals = [{ seal, bytes }, ...recentSeals.slice(0, MAX_RECENT_SEALS - 1)];
  return Object.freeze(seal);
}

/** A verified anchor. */
export interface VerifiedChain {
  readonly height: bigint;
  /** Returns the encoding of a seal of height that can be verified alone. It throws InvalidProofError or ForkError. */
  extractSeal(height: bigint): Uint8Array;
}

type Chunk = Readonly<{ index: number; outcomesRoot: Uint8Array; writesRoot: Uint8Array }>;

/** The latest result of verifyChunk, with the bytes that it read. Consecutive receipts mostly repeat a chunk. */
let recentChunk: { seal: Seal; bytes: Uint8Array; chunk: Chunk } | undefined;

/** Reads a chunk with its path, and checks that it belongs to the result of seal. */
export function verifyChunk(reader: Reader, seal: Seal): Chunk {
  if (recentChunk?.seal === seal && reader.skipBytes(recentChunk.bytes)) return recentChunk.chunk;
  const [{ index }, encoding] = reader.captureBytes(() =>
    verifyPath(reader, "chunk", reader.readFixed(7 * HASH_BYTES), getBinarySeal(seal).chunksRoot),
  );
  const bytes = new Uint8Array(encoding); // The caller may reuse its buffer.
  const getField = (fieldIndex: number) => bytes.subarray(fieldIndex * HASH_BYTES, (fieldIndex + 1) * HASH_BYTES);
  recentChunk = { seal, bytes, chunk: { index, outcomesRoot: getField(3), writesRoot: getField(4) } };
  return recentChunk.chunk;
}

/** Returns the ID of the result of height 0, which follows from the empty genesis block. */
function computeGenesisResultId(genesis: Genesis): string {
  const makeZeros = (count: number) => new Uint8Array(count);
  const encodeResult = (parent: Uint8Array, blockId: Uint8Array, time: Uint8Array, chunksRoot: Uint8Array) =>
    concatBytes(
      Uint8Array.of(FORMAT_VERSION, 0),
      parent,
      blockId,
      makeZeros(1),
      time,
      makeZeros(1),
      hexToBytes(genesis.stateRoot),
      chunksRoot,
    );
  const time = encodeVarint(genesis.timeMs);
  const zeroHash = makeZeros(HASH_BYTES);
  // The zeros are the view and height, the two totals with the six fields of the chain state, and the payload.
  const payloadHash = hashInDomain("blockPayload", makeZeros(4));
  const blockId = hashInDomain("blockHeader", makeZeros(2), hexToBytes(genesis.hash), time, makeZeros(8), payloadHash);
  const parent = hashInDomain("resultHeader", encodeResult(zeroHash, zeroHash, makeZeros(1), zeroHash));
  return bytesToHex(hashInDomain("resultHeader", encodeResult(parent, blockId, time, hashRoot(0, zeroHash))));
}

/** Verifies seals, at the cost of one pairing for each seal that is not among the recent ones. */
export class SealVerifier {
  /** The highest verified height. */
  maxHeight = 0n;
  private readonly key: ThresholdKey;
  private readonly genesisEntry: string;
  /** The seals of the most recently verified heights, least recent first. */
  private readonly verifiedSeals = new Map<bigint, Seal>();
  /** The objects that verifySeal has accepted, which need no comparison of bytes. */
  private readonly acceptedSeals = new WeakSet<Seal>();
  private readonly forkController = new AbortController();
  /** Aborts with the first ForkError. */
  readonly forkSignal = this.forkController.signal;

  constructor(
    private readonly genesis: Genesis,
    private readonly onSeal?: (seal: Seal) => void,
  ) {
    this.key = new ThresholdKey(genesis.sealKey);
    this.genesisEntry = computeGenesisResultId(genesis) + "00".repeat(SIGNATURE_BYTES);
  }

  /** Throws InvalidProofError unless seal is genuine, and ForkError once two genuine seals have had the same height. */
  verifySeal(seal: Seal): void {
    this.forkSignal.throwIfAborted();
    if (seal.height === 0n && seal.resultId + seal.signature === this.genesisEntry) return;
    const first = this.verifiedSeals.get(seal.height);
    // The encoding includes the signature, so a forged seal never matches a genuine one.
    if (this.acceptedSeals.has(seal) || (first && equalBytes(getBytes(first), getBytes(seal)))) {
      this.recordSeal(seal);
    } else if (seal.signature === "") {
      this.verifyAnchoredSeal(seal);
    } else {
      this.verifySignedSeal(seal);
    }
    this.acceptedSeals.add(seal);
  }

  /** verifySeal for each of seals, with one pairing for up to MAX_BLS_BATCH new signatures. */
  verifySeals(seals: Seal[]): void {
    const isNew = (seal: Seal) => seal.signature !== "" && !this.verifiedSeals.has(seal.height);
    const newSeals = [...new Map(seals.filter(isNew).map((seal) => [seal.height, seal])).values()];
    for (let offset = 0; offset < newSeals.length; offset += MAX_BLS_BATCH) {
      const batch = newSeals.slice(offset, offset + MAX_BLS_BATCH);
      // After a failure, verifySeal finds the forged one.
      if (!this.key.verifySignatures(batch.map((seal) => this.makeSignedStatement(seal)))) break;
      for (const seal of batch) this.recordSignedSeal(seal);
    }
    for (const seal of seals) this.verifySeal(seal);
  }

  private makeSignedStatement({ signature, resultId }: Seal): SignedStatement {
    return { signature: hexToBytes(signature), statement: this.makeStatement("seal", hexToBytes(resultId)) };
  }

  private verifySignedSeal(seal: Seal): void {
    if (!this.key.verifySignatures([this.makeSignedStatement(seal)])) {
      throw new InvalidProofError(
        `the seal at height ${seal.height} is not signed by the seal_key of genesis ${this.genesis.hash}`,
      );
    }
    this.recordSignedSeal(seal);
  }

  private recordSignedSeal(seal: Seal): void {
    this.recordSeal(seal);
    this.acceptedSeals.add(seal);
    if (seal.height > this.maxHeight) this.maxHeight = seal.height;
    this.onSeal?.(seal);
  }

  /** Verifies the seal and the ancestry proof of anchor. */
  verifyAnchor(anchor: Uint8Array): VerifiedChain {
    const chain = this.openChain(anchor);
    const encodings = new Map<bigint, Uint8Array>([[chain.height, chain.seal]]);
    const extractSeal = (height: bigint) => {
      let encoding = encodings.get(height);
      if (!encoding) {
        encodings.set(height, (encoding = chain.extractSeal(height)));
        this.recordSeal(Reader.decodeAll("seal", encoding, readSeal));
      }
      return encoding;
    };
    return { height: chain.height, extractSeal };
  }

  private openChain(anchor: Uint8Array): ProvenChain {
    const chain = new ProvenChain(anchor);
    const seal = Reader.decodeAll("seal", chain.seal, readSeal);
    if (seal.signature === "") throw new InvalidProofError(`the anchor at height ${seal.height} has no signature`);
    this.verifySeal(seal);
    return chain;
  }

  private verifyAnchoredSeal(seal: Seal): void {
    const { anchor } = Reader.decodeAll("seal", getBytes(seal), readSealParts);
    const result = this.openChain(anchor).results.at(-1);
    if (!result || bytesToHex(result.id) !== seal.resultId)
      throw new InvalidProofError(`the last result of the anchor is not that of height ${seal.height}`);
    this.recordSeal(seal);
  }

  /** Compares the verified seal with the earlier one of its height, which it replaces unless only that saves a pairing. */
  private recordSeal(seal: Seal): void {
    const first = this.verifiedSeals.get(seal.height);
    if (first && first.resultId !== seal.resultId) this.forkController.abort(new ForkError([first, seal]));
    this.forkSignal.throwIfAborted();
    this.retainSeal(first?.signature && !seal.signature ? first : seal);
  }

  /** Returns the Unix time in milliseconds that proof shows for challenge, or throws InvalidProofError. */
  verifyTimeProof(challenge: Uint8Array, proof: Uint8Array): bigint {
    return Reader.decodeAll("time proof", proof, (reader) => {
      reader.readVersion();
      const [root, timeMs, signature] = [reader.readHash(), reader.readVarint(), reader.readFixed(SIGNATURE_BYTES)];
      verifyPath(reader, "challenge", challenge, root);
      if (this.key.verifySignature(signature, this.makeStatement("time", root, encodeBigEndian(timeMs)))) return timeMs;
      throw new InvalidProofError(`the time ${timeMs} is not signed by the seal_key of genesis ${this.genesis.hash}`);
    });
  }

  private retainSeal(seal: Seal): void {
    this.verifiedSeals.delete(seal.height);
    this.verifiedSeals.set(seal.height, seal);
    if (this.verifiedSeals.size <= MAX_CACHED_SEALS) return;
    const [leastRecentHeight = seal.height] = this.verifiedSeals.keys();
    this.verifiedSeals.delete(leastRecentHeight);
  }

  private makeStatement(domain: "seal" | "time", ...subject: Uint8Array[]): Uint8Array {
    return makeStatement(domain, hexToBytes(this.genesis.hash), encodeBigEndian(EPOCH), ...subject);
  }
}
