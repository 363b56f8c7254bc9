// A draft is an atomic transaction in which the missing signatures are blank. Every key signs the same statement.
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { ATOMIC_FORMAT, encodeAtomic, type AtomicOperation, type Party, type Step } from "./atomic.js";
import type { Genesis } from "./genesis.js";
import { makeStatement } from "./hash.js";
import type { Signer } from "./key.js";
import type { Operation } from "./operation.js";
import { appendSponsorship, checkLength, makeBlankSignature, type Sponsor } from "./signing.js";
import {
  decodeEnvelope,
  decodeTransaction,
  parseTransaction,
  verifySignature,
  verifySponsorship,
  type KeySignature,
  type Transaction,
} from "./transaction.js";
import { convertUint64, encodeVarint, type Uint64 } from "./wire.js";

/** Everything to which a signer agrees. bytes is the encoding that parseDraft accepts, here and in the Go client. */
export interface Draft
  extends Omit<AtomicOperation, "op">, Pick<Transaction, "bytes" | "chainId" | "expiryMs" | "sponsor"> {
  /** The public keys that have not signed. All other signatures are verified. */
  readonly missingKeys: readonly string[];
  /** The rules version that was known when the draft was made or parsed. */
  readonly rulesVersion?: number;
}

export interface DraftTerms {
  parties: readonly Party[];
  steps: readonly Step<Operation, Uint64>[];
  expiryMs: Uint64;
  hasExpiringNonce: boolean;
}

const isBlank = ({ signature }: KeySignature) => signature.every((byte) => byte === 0);

/** Returns a draft that only sponsor, if there is one, has signed. */
export async function makeDraft(genesis: Genesis, draftTerms: DraftTerms, sponsor?: Sponsor): Promise<Draft> {
  const { parties, steps, expiryMs, hasExpiringNonce } = draftTerms;
  const terms = concatBytes(
    Uint8Array.of(ATOMIC_FORMAT),
    hexToBytes(genesis.chainId),
    ...parties.slice(0, 1).flatMap(({ account, nonce }) => [encodeVarint(account), encodeVarint(nonce)]),
    encodeVarint(convertUint64("expiryMs", expiryMs)),
    Uint8Array.of(hasExpiringNonce ? 1 : 0),
    encodeAtomic(parties, steps),
  );
  const blanks = concatBytes(...parties.flatMap(({ publicKeys }) => publicKeys.map(makeBlankSignature)));
  return parseDraft(
    genesis,
    checkLength(concatBytes(await appendSponsorship(genesis, terms, blanks, sponsor), blanks)),
  );
}

/**
 * Decodes a draft for the network of genesis and verifies the signatures that it has, or throws InvalidProofError. It
 * rejects an unknown operation, so that nobody signs what cannot be displayed.
 */
export function parseDraft(genesis: Pick<Draft, "chainId" | "rulesVersion">, encoding: Uint8Array): Draft {
  const { bytes, chainId, expiryMs, sponsor, operation } = decodeTransaction(Uint8Array.from(encoding));
  if (operation.op !== "atomic") throw new InvalidProofError("malformed draft: it is not an atomic transaction");
  if (chainId !== genesis.chainId)
    throw new InvalidProofError(`the draft has chainId=${chainId}, expected ${genesis.chainId}`);
  const { signedBytes, signatures } = decodeEnvelope(bytes);
  if (sponsor && !verifySponsorship(sponsor.publicKey, signedBytes))
    throw new InvalidProofError(`the sponsorship of account ${sponsor.account} is not for this draft`);
  const statement = makeStatement("transaction", signedBytes);
  const invalid = signatures.find((entry) => !isBlank(entry) && !verifySignature(entry, statement));
  if (invalid) throw new InvalidProofError(`the signature of key ${invalid.publicKey} is not for this draft`);
  const missingKeys = signatures.filter(isBlank).map(({ publicKey }) => publicKey);
  const { parties, steps } = operation;
  return {
    bytes,
    chainId,
    expiryMs,
    parties,
    steps,
    missingKeys,
    rulesVersion: genesis.rulesVersion,
    ...(sponsor && { sponsor }),
  };
}

/** Refuses what can lock an account before rules version 5, where only the first signer cannot remove itself. */
function checkKeyRemoval({ parties: [party], steps: [step], rulesVersion = 1 }: Draft): void {
  if (rulesVersion < 5 && step?.operation.op === "remove_key" && party?.publicKeys.includes(step.operation.key, 1)) {
    throw new RangeError(
      `key ${step.operation.key} would sign its own removal, which can lock account ${party.account}: sign with other keys`,
    );
  }
}

/** Returns draft with the signature of signer, for every party that names its key. Show draft.steps to the user first. */
export async function signDraft(draft: Draft, signer: Signer): Promise<Draft> {
  checkKeyRemoval(draft);
  const { signedBytes, signatures } = decodeEnvelope(draft.bytes);
  const isSigner = ({ publicKey }: KeySignature) => publicKey === signer.publicKey.toLowerCase();
  if (!signatures.some(isSigner)) throw new RangeError(`no party of the draft has the key ${signer.publicKey}`);
  const signature = await signer.signMessage(makeStatement("transaction", signedBytes));
  const bytes = concatBytes(signedBytes, ...signatures.map((entry) => (isSigner(entry) ? signature : entry.signature)));
  return parseDraft(draft, checkLength(bytes));
}

/** Returns the transaction to submit, or throws RangeError if a key has not signed. */
export function completeDraft({ bytes, missingKeys }: Draft): Transaction {
  if (missingKeys.length > 0) throw new RangeError(`the draft lacks the signatures of ${missingKeys.join(", ")}`);
  return parseTransaction(bytes);
}
