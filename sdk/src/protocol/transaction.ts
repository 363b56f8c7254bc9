import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { readAssertion, verifyAssertion } from "./assertion.js";
import {
  ATOMIC_FORMAT,
  MAX_TRANSACTION_BYTES,
  readAtomic,
  type AtomicOperation,
  type Party,
  type Step,
} from "./atomic.js";
import { verifyEd25519 } from "./ed25519.js";
import { CHAIN_ID_BYTES, type Genesis } from "./genesis.js";
import { hashInDomain, makeStatement } from "./hash.js";
import {
  encodeAccountKey,
  isPasskey,
  PUBLIC_KEY_BYTES,
  readAccountKey,
  SIGNATURE_BYTES,
  type PrivateKey,
} from "./key.js";
import { decodeOperation, encodeOperation, type Operation, type UnknownOperation } from "./operation.js";
import { convertUint64, decodeHex, encodeBytes, encodeVarint, FORMAT_VERSION, Reader, type Uint64 } from "./wire.js";

const EXPIRING_NONCE_FORMAT = 2;
/** The format of a transaction with a sponsor or a passkey. */
const EXTENDED_FORMAT = 3;

/** A signed operation. It executes at most once, and not while the ledger records another use of its nonce. */
export interface Transaction<O = Operation<bigint> | AtomicOperation> {
  /** The hash of bytes, in hexadecimal. It covers the signatures. */
  readonly id: string;
  /** The encoding to store, which parseTransaction accepts. */
  readonly bytes: Uint8Array;
  readonly chainId: string;
  readonly account: bigint;
  /** The first key that signs for account. It is empty if the transaction's format is unknown to this version. */
  readonly publicKey: string;
  readonly nonce: bigint;
  /** Whether the ledger may drop its record of nonce an hour after expiryMs. */
  readonly hasExpiringNonce: boolean;
  /** The latest block time at which the transaction executes, in Unix milliseconds. */
  readonly expiryMs: bigint;
  readonly operation: O;
  /** The co-signer that pays the fee, unless account does. */
  readonly sponsor?: { readonly account: bigint; readonly publicKey: string };
}

export interface UnsignedTransaction {
  account: Uint64;
  nonce: Uint64;
  /** Needs rules version 2. By default the ledger records nonce forever. */
  hasExpiringNonce?: boolean;
  expiryMs: Uint64;
  operation: Operation;
}

type DescribedOperation = Operation<bigint> | UnknownOperation;
export type DescribedTransaction = Transaction<DescribedOperation | AtomicOperation<DescribedOperation>>;
/** The fields that follow the account. */
type Body = Omit<DescribedTransaction, "id" | "bytes" | "chainId" | "account">;

function readPlainBody(reader: Reader, format: number): Body {
  return {
    publicKey: bytesToHex(reader.readFixed(PUBLIC_KEY_BYTES)),
    nonce: reader.readVarint(),
    hasExpiringNonce: format === EXPIRING_NONCE_FORMAT,
    expiryMs: reader.readVarint(),
    operation: decodeOperation(reader.readRemainder(SIGNATURE_BYTES)),
  };
}

/** Every later format begins with the chain ID, the account, the nonce and the expiry. */
function readLaterBody(reader: Reader): Body {
  return {
    publicKey: "",
    nonce: reader.readVarint(),
    hasExpiringNonce: true,
    expiryMs: reader.readVarint(),
    operation: { op: "unknown", payload: bytesToHex(reader.readRemainder()) },
  };
}

/** Reads the fields up to the operation. */
function readExtendedBody(reader: Reader): Body {
  return {
    nonce: reader.readVarint(),
    expiryMs: reader.readVarint(),
    hasExpiringNonce: reader.readNumber(1) === 1,
    publicKey: readAccountKey(reader),
    operation: decodeOperation(reader.readBytes(MAX_TRANSACTION_BYTES)),
  };
}

/** Reads the fields up to the last operation. */
function readAtomicBody(reader: Reader, account: bigint): Body {
  const fields = {
    nonce: reader.readVarint(),
    expiryMs: reader.readVarint(),
    hasExpiringNonce: reader.readNumber(1) === 1,
  };
  const operation = readAtomic(reader, account, fields.nonce);
  return { ...fields, publicKey: operation.parties[0]?.publicKeys[0] ?? "", operation };
}

function readBody(reader: Reader, format: number, account: bigint): Body {
  if (format < EXTENDED_FORMAT) return readPlainBody(reader, format);
  if (format === EXTENDED_FORMAT) return readExtendedBody(reader);
  return format === ATOMIC_FORMAT ? readAtomicBody(reader, account) : readLaterBody(reader);
}

/** Returns the accounts that sign transaction, without its sponsor. */
export function listParties({ account, nonce, publicKey, operation }: DescribedTransaction): readonly Party[] {
  return operation.op === "atomic" ? operation.parties : [{ account, nonce, publicKeys: [publicKey] }];
}

/** Returns the operations of a transaction or a sponsorship request, whether it is atomic or not. */
export function listSteps({ account, operation }: Pick<Transaction, "account" | "operation">): readonly Step[] {
  return operation.op === "atomic" ? operation.steps : [{ account, operation }];
}

/** signature is a result of Signer.signMessage. */
export interface KeySignature {
  publicKey: string;
  signature: Uint8Array;
}

function readSignature(reader: Reader, publicKey: string, signedBytes: Uint8Array): KeySignature {
  const [, signature] = reader.captureBytes(() =>
    isPasskey(publicKey)
      ? readAssertion(reader, makeStatement("transaction", signedBytes))
      : reader.readFixed(SIGNATURE_BYTES),
  );
  return { publicKey, signature };
}

/** A decoded transaction, with two prefixes of its bytes. */
interface Envelope {
  transaction: DescribedTransaction;
  /** The result of encodeTerms. */
  terms: Uint8Array;
  /** What precedes signatures: terms and, from the extended format on, the optional sponsorship. */
  signedBytes: Uint8Array;
  signatures: KeySignature[];
}

export function decodeEnvelope(bytes: Uint8Array): Envelope {
  return Reader.decodeAll("transaction", bytes, (reader) => {
    const format = reader.readNumber(0xff);
    if (format < FORMAT_VERSION) reader.rejectInput(`version ${format}, expected at least ${FORMAT_VERSION}`);
    const id = bytesToHex(hashInDomain("transactionId", bytes));
    const chainId = bytesToHex(reader.readFixed(CHAIN_ID_BYTES));
    const account = reader.readVarint();
    const fields = { id, bytes, chainId, account, ...readBody(reader, format, account) };
    const terms = reader.getConsumedBytes();
    if (format > ATOMIC_FORMAT) return { transaction: fields, terms, signedBytes: terms, signatures: [] };
    const sponsor = format >= EXTENDED_FORMAT && reader.readNumber(1) === 1 && readSponsorship(reader);
    if (format === EXTENDED_FORMAT && !sponsor && !isPasskey(fields.publicKey))
      reader.rejectInput("version 3 without a sponsor or a passkey");
    const signedBytes = reader.getConsumedBytes();
    const signatures = [];
    for (const { publicKeys } of listParties(fields))
      for (const publicKey of publicKeys) signatures.push(readSignature(reader, publicKey, signedBytes));
    return { transaction: sponsor ? { ...fields, sponsor } : fields, terms, signedBytes, signatures };
  });
}

export function readSponsorship(reader: Reader): NonNullable<Transaction["sponsor"]> {
  const sponsor = { account: reader.readVarint(), publicKey: bytesToHex(reader.readFixed(PUBLIC_KEY_BYTES)) };
  reader.readFixed(SIGNATURE_BYTES);
  return sponsor;
}

/** Decodes bytes, which may follow later rules, without checking the signatures. */
export function describeTransaction(bytes: Uint8Array): DescribedTransaction {
  return decodeEnvelope(bytes).transaction;
}

/** Decodes a transaction with a known operation, without checking the signatures. */
export function decodeTransaction(bytes: Uint8Array): Transaction {
  const { operation, ...envelope } = describeTransaction(bytes);
  const requireKnown = (described: DescribedOperation) => {
    if (described.op !== "unknown") return described;
    throw new InvalidProofError(`malformed transaction ${envelope.id}: unknown operation or format`);
  };
  if (operation.op !== "atomic") return { ...envelope, operation: requireKnown(operation) };
  const steps = operation.steps.map((step) => ({ ...step, operation: requireKnown(step.operation) }));
  return { ...envelope, operation: { ...operation, steps } };
}

/** Checks the signature of message, for Ed25519 by the rules of ZIP 215. */
export function verifySignature({ publicKey, signature }: KeySignature, message: Uint8Array): boolean {
  if (!isPasskey(publicKey)) return verifyEd25519(signature, message, hexToBytes(publicKey));
  const assertion = Reader.decodeAll("assertion", signature, (reader) => readAssertion(reader, message));
  return verifyAssertion(hexToBytes(publicKey), assertion);
}

/** Checks the sponsor's signature, with which signedBytes ends. */
export function verifySponsorship(publicKey: string, signedBytes: Uint8Array): boolean {
  const statement = makeStatement("sponsorship", signedBytes.subarray(0, -SIGNATURE_BYTES));
  return verifySignature({ publicKey, signature: signedBytes.subarray(-SIGNATURE_BYTES) }, statement);
}

/** Decodes bytes and checks the signatures as the ledger does, or throws InvalidProofError. */
export function parseTransaction(bytes: Uint8Array): Transaction {
  const transaction = decodeTransaction(Uint8Array.from(bytes));
  const { signedBytes, signatures } = decodeEnvelope(bytes);
  const { sponsor } = transaction;
  const statement = makeStatement("transaction", signedBytes);
  if (
    !signatures.every((signature) => verifySignature(signature, statement)) ||
    (sponsor && !verifySponsorship(sponsor.publicKey, signedBytes))
  ) {
    throw new InvalidProofError(`transaction ${transaction.id} has an invalid signature`);
  }
  return transaction;
}

/** Encodes the fields up to the operation. isExtended selects the format that can have a sponsor or a passkey. */
export function encodeTerms(
  genesis: Genesis,
  publicKey: string,
  unsigned: UnsignedTransaction,
  isExtended: boolean,
): Uint8Array {
  const [account, nonce, expiry] = (["account", "nonce", "expiryMs"] as const).map((name) =>
    encodeVarint(convertUint64(name, unsigned[name])),
  ) as [Uint8Array, Uint8Array, Uint8Array];
  const [chainId, payload] = [hexToBytes(genesis.chainId), encodeOperation(unsigned.operation)];
  if (isExtended) {
    const key = encodeAccountKey("publicKey", publicKey);
    const isExpiring = Uint8Array.of(unsigned.hasExpiringNonce ? 1 : 0);
    return concatBytes(
      Uint8Array.of(EXTENDED_FORMAT),
      chainId,
      account,
      nonce,
      expiry,
      isExpiring,
      key,
      encodeBytes(payload),
    );
  }
  const format = Uint8Array.of(unsigned.hasExpiringNonce ? EXPIRING_NONCE_FORMAT : FORMAT_VERSION);
  const key = decodeHex("publicKey", publicKey, PUBLIC_KEY_BYTES);
  return concatBytes(format, chainId, account, key, nonce, expiry, payload);
}

export function signTransaction(genesis: Genesis, key: PrivateKey, unsigned: UnsignedTransaction): Transaction {
  const terms = encodeTerms(genesis, key.publicKey, unsigned, false);
  return decodeTransaction(concatBytes(terms, key.signMessage(makeStatement("transaction", terms))));
}
