import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { readAssertion, verifyAssertion } from "./assertion.js";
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

export const MAX_TRANSACTION_BYTES = 1024;
const EXPIRING_NONCE_FORMAT = 2;
/** The format of a transaction with a sponsor or a passkey. */
const EXTENDED_FORMAT = 3;

/** A signed operation. It executes at most once, and not while the ledger records another use of its nonce. */
export interface Transaction<O = Operation<bigint>> {
  /** The hash of bytes, in hexadecimal. It covers the signatures. */
  readonly id: string;
  /** The encoding to store, which parseTransaction accepts. */
  readonly bytes: Uint8Array;
  readonly chainId: string;
  readonly account: bigint;
  /** The key that signs for account. It is empty if the whole transaction has a later format than this version knows. */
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

type DescribedTransaction = Transaction<Operation<bigint> | UnknownOperation>;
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

/** A decoded transaction, with two prefixes of its bytes. */
interface Envelope {
  transaction: DescribedTransaction;
  /** The result of encodeTerms. */
  terms: Uint8Array;
  /** What precedes the sender's signature: terms and, in the extended format, the optional sponsorship. */
  signedBytes: Uint8Array;
}

export function decodeEnvelope(bytes: Uint8Array): Envelope {
  return Reader.decodeAll("transaction", bytes, (reader) => {
    const format = reader.readNumber(0xff);
    if (format < FORMAT_VERSION) reader.rejectInput(`version ${format}, expected at least ${FORMAT_VERSION}`);
    const readBody =
      format < EXTENDED_FORMAT ? readPlainBody : format === EXTENDED_FORMAT ? readExtendedBody : readLaterBody;
    const fields = {
      id: bytesToHex(hashInDomain("transactionId", bytes)),
      bytes,
      chainId: bytesToHex(reader.readFixed(CHAIN_ID_BYTES)),
      account: reader.readVarint(),
      ...readBody(reader, format),
    };
    const terms = reader.getConsumedBytes();
    const sponsor = format === EXTENDED_FORMAT && reader.readNumber(1) === 1 && readSponsorship(reader);
    const signedBytes = reader.getConsumedBytes();
    if (isPasskey(fields.publicKey)) readAssertion(reader, makeStatement("transaction", signedBytes));
    else if (format === EXTENDED_FORMAT && !sponsor) reader.rejectInput("version 3 without a sponsor or a passkey");
    else if (format <= EXTENDED_FORMAT) reader.readFixed(SIGNATURE_BYTES);
    return { transaction: sponsor ? { ...fields, sponsor } : fields, terms, signedBytes };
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
  if (operation.op === "unknown")
    throw new InvalidProofError(`malformed transaction ${envelope.id}: unknown operation or format`);
  return { ...envelope, operation };
}

/** Checks a result of Signer.signMessage, for Ed25519 by the rules of ZIP 215. */
function verifySignature(publicKey: string, message: Uint8Array, signature: Uint8Array): boolean {
  if (!isPasskey(publicKey)) return ed25519.verify(signature, message, hexToBytes(publicKey), { zip215: true });
  const assertion = Reader.decodeAll("assertion", signature, (reader) => readAssertion(reader, message));
  return verifyAssertion(hexToBytes(publicKey), assertion);
}

/** Checks the sponsor's signature, with which signedBytes ends. */
export function verifySponsorship(publicKey: string, signedBytes: Uint8Array): boolean {
  const statement = makeStatement("sponsorship", signedBytes.subarray(0, -SIGNATURE_BYTES));
  return verifySignature(publicKey, statement, signedBytes.subarray(-SIGNATURE_BYTES));
}

/** Decodes bytes and checks the signatures as the ledger does, or throws InvalidProofError. */
export function parseTransaction(bytes: Uint8Array): Transaction {
  const transaction = decodeTransaction(Uint8Array.from(bytes));
  const { signedBytes } = decodeEnvelope(bytes);
  const { publicKey, sponsor } = transaction;
  if (
    !verifySignature(publicKey, makeStatement("transaction", signedBytes), bytes.subarray(signedBytes.length)) ||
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
