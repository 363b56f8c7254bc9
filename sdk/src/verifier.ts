import { bytesToHex } from "@noble/hashes/utils.js";
import { InvalidProofError } from "./errors.js";
import { locateAmounts, openAmountsProof, openAtomicResult, type Amounts } from "./protocol/amounts.js";
import type { Genesis } from "./protocol/genesis.js";
import { isDependent, type Query } from "./protocol/query.js";
import { openReceipt, type Receipt } from "./protocol/receipt.js";
import type { Seal } from "./protocol/seal-fields.js";
import { readSeal, SealVerifier, type VerifiedChain } from "./protocol/seal.js";
import type { DescribedTransaction } from "./protocol/transaction.js";
import { openValueProof, readValueProof, type ValueProof } from "./protocol/value.js";
import { Reader } from "./protocol/wire.js";

const MAX_REFERENCES = 4;

/** A verified value. A value of null is a proven absence. */
export interface Answer<T> {
  readonly value: T;
  /** The sealed height at which value holds. */
  readonly height: bigint;
  /** The earliest seal that the proofs of the query's keys use. Its height is at least height. */
  readonly seal: Seal;
  /** The encodings that Verifier.verifyAnswer accepts. */
  readonly proofs: Uint8Array[];
}

function openReceiptOf(transactionId: string, proof: Uint8Array): Receipt {
  const receipt = openReceipt(new Uint8Array(proof));
  if (receipt.transactionId === transactionId.toLowerCase()) return receipt;
  throw new InvalidProofError(`the receipt is for transaction ${receipt.transactionId}, expected ${transactionId}`);
}

/** Verifies proofs against a genesis, without network access. Each method throws InvalidProofError or ForkError. */
export class Verifier {
  private readonly seals: SealVerifier;

  /** onSeal receives each seal above height 0 whose signature has been checked. */
  constructor(
    readonly genesis: Genesis,
    onSeal?: (seal: Seal) => void,
  ) {
    this.seals = new SealVerifier(genesis, onSeal);
  }

  /** The highest height whose seal this Verifier has verified. */
  get sealedHeight(): bigint {
    return this.seals.maxHeight;
  }

  /** Aborts with a ForkError once this Verifier has verified two seals of one height. */
  get forkSignal(): AbortSignal {
    return this.seals.forkSignal;
  }

  verifySeal(encoding: Uint8Array): Seal {
    const seal = Reader.decodeAll("seal", encoding, readSeal);
    this.seals.verifySeal(seal);
    return seal;
  }

  /** Verifies the anchor of a response's ancestry. */
  verifyAnchor(anchor: Uint8Array): VerifiedChain {
    return this.seals.verifyAnchor(anchor);
  }

  /** Returns the Unix time in milliseconds that the consensus nodes signed after challenge was chosen. */
  verifyTimeProof(challenge: Uint8Array, proof: Uint8Array): bigint {
    return this.seals.verifyTimeProof(challenge, proof);
  }

  /** Returns the outcome that proof shows for the transaction with transactionId. */
  verifyReceipt(transactionId: string, proof: Uint8Array): Receipt {
    const receipt = openReceiptOf(transactionId, proof);
    this.seals.verifySeal(receipt.seal);
    return receipt;
  }

  /** verifyReceipt for each of saved, and several times as fast if their seals differ. It throws unless all are valid. */
  verifyReceipts(saved: readonly Pick<Receipt, "transactionId" | "proof">[]): Receipt[] {
    const receipts = saved.map(({ transactionId, proof }) => openReceiptOf(transactionId, proof));
    this.seals.verifySeals(receipts.map(({ seal }) => seal));
    return receipts;
  }

  /** Returns the amounts that proof, the amountsProof of an event, shows for transaction with its verified receipt. */
  verifyAmounts(transaction: DescribedTransaction, receipt: Receipt, proof: Uint8Array): Amounts {
    const record = receipt.transactionId === transaction.id && locateAmounts(transaction, receipt);
    if (!record) throw new InvalidProofError(`the receipt shows no provable amounts of transaction ${transaction.id}`);
    const { value, seal } = openAmountsProof(record, receipt, proof);
    this.seals.verifySeal(seal);
    const amounts = record.decodeAmounts(value);
    if (!amounts) throw new InvalidProofError(`the drop does not exist at height ${seal.height}`);
    return amounts;
  }

  /** Returns what each operation of a successful atomic transaction allocated. proof is its event's amountsProof. */
  verifyAllocations(receipt: Receipt, proof: Uint8Array): bigint[] {
    const { allocations, seal } = openAtomicResult(receipt, proof);
    this.seals.verifySeal(seal);
    return allocations;
  }

  /** Returns the leaf or the write of key that proof shows. */
  verifyValueProof(proof: Uint8Array, key: Uint8Array): ValueProof {
    const opened = readValueProof(proof, key);
    this.seals.verifySeal(opened.seal);
    return opened;
  }

  /**
   * Returns the answer that proofs show for query at height. They are those of the query's keys, and then those of its
   * references. It does not check that height is recent.
   */
  verifyAnswer<T>(query: Query<T>, height: bigint, proofs: Uint8Array[]): Answer<T> {
    const referenceProofs = proofs.slice(query.keys.length);
    if (proofs.length < query.keys.length || referenceProofs.length > MAX_REFERENCES) {
      throw new InvalidProofError(`the answer has ${proofs.length} value proofs, expected ${query.keys.length}`);
    }
    const opened = query.keys.map((key, index) => openValueProof(proofs[index] ?? new Uint8Array(), key, height));
    const seals = opened.map(({ seal }) => seal);
    for (const seal of seals) this.seals.verifySeal(seal);
    const seal = seals.reduce((earliest, seal) => (seal.height < earliest.height ? seal : earliest));
    const values = opened.map(({ value }) => value);
    let value = query.decodeValues(...values);
    if (isDependent(query)) {
      value = query.applyReferences(value, (key) => this.findReference(referenceProofs, key, height), ...values);
      if (seal.height === height) value = query.applyTime(value, seal.timeMs);
    }
    return { value, height, seal, proofs };
  }

  /** Returns the value of key at height, from the first of proofs that covers it. */
  private findReference(proofs: Uint8Array[], key: Uint8Array, height: bigint): Uint8Array {
    for (const proof of proofs) {
      let opened;
      try {
        opened = openValueProof(proof, key, height);
      } catch (error) {
        if (error instanceof InvalidProofError) continue;
        throw error;
      }
      this.seals.verifySeal(opened.seal);
      return opened.value;
    }
    throw new InvalidProofError(
      `none of ${proofs.length} reference proofs covers key ${bytesToHex(key)} at height ${height}`,
    );
  }
}
