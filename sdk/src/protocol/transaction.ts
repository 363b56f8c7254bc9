import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { CHAIN_ID_BYTES, type Genesis } from "./genesis.js";
import { hashInDomain, makeStatement } from "./hash.js";
import { PUBLIC_KEY_BYTES, type PrivateKey } from "./key.js";
import { decodeOperation, encodeOperation, type Operation, type UnknownOperation } from "./operation.js";
import { convertUint64, encodeVarint, FORMAT_VERSION, Reader, type Uint64 } from "./wire.js";

const SIGNATURE_BYTES = 64;
const EXPIRING_NONCE_FORMAT = 2;

/** A signed operation. It executes at most once, and not while the ledger records another use of its nonce. */
export interface Transaction<O = Operation<bigint>> {
  /** The hash of bytes, in hexadecimal. It covers the signature. */
  readonly id: string;
  /** The encoding to store, which parseTransaction accepts. */
  readonly bytes: Uint8Array;
  readonly chainId: string;
  readonly account: bigint;
  /** It is empty if the whole transaction has a later format than this version knows. */
  readonly publicKey: string;
  readonly nonce: bigint;
  /** Whether the ledger may drop its record of nonce an hour after expiryMs. */
  readonly hasExpiringNonce: boolean;
  /** The latest block time at which the transaction executes, in Unix milliseconds. */
  readonly expiryMs: bigint;
  readonly operation: O;
}

export interface UnsignedTransaction {
  account: Uint64;
  nonce: Uint64;
  /** Needs rules version 2. By default the ledger records nonce forever. */
  hasExpiringNonce?: boolean;
  expiryMs: Uint64;
  operation: Operation;
}

/** Decodes bytes, which may follow later rules, without checking the signature. */
export function describeTransaction(bytes: Uint8Array): Transaction<Operation<bigint> | UnknownOperation> {
  return Reader.decodeAll("transaction", bytes, (reader) => {
    const format = reader.readNumber(0xff);
    if (format < FORMAT_VERSION) reader.rejectInput(`version ${format}, expected at least ${FORMAT_VERSION}`);
    // Every later format begins with the chain ID, the account, the nonce and the expiry.
    const isLater = format > EXPIRING_NONCE_FORMAT;
    const envelope = {
      id: bytesToHex(hashInDomain("transactionId", bytes)),
      bytes,
      chainId: bytesToHex(reader.readFixed(CHAIN_ID_BYTES)),
      account: reader.readVarint(),
      publicKey: isLater ? "" : bytesToHex(reader.readFixed(PUBLIC_KEY_BYTES)),
      nonce: reader.readVarint(),
      hasExpiringNonce: format >= EXPIRING_NONCE_FORMAT,
      expiryMs: reader.readVarint(),
    };
    if (isLater) return { ...envelope, operation: { op: "unknown", payload: bytesToHex(reader.readRemainder()) } };
    const operation = decodeOperation(reader.readRemainder(SIGNATURE_BYTES));
    reader.readFixed(SIGNATURE_BYTES);
    return { ...envelope, operation };
  });
}

function decodeTransaction(bytes: Uint8Array): Transaction {
  const { operation, ...envelope } = describeTransaction(bytes);
  if (operation.op === "unknown")
    throw new InvalidProofError(`malformed transaction ${envelope.id}: unknown operation or format`);
  return { ...envelope, operation };
}

/** Decodes bytes and checks the signature by the rules of ZIP 215, or throws InvalidProofError. */
export function parseTransaction(bytes: Uint8Array): Transaction {
  const transaction = decodeTransaction(Uint8Array.from(bytes));
  const statement = makeStatement("transaction", bytes.subarray(0, -SIGNATURE_BYTES));
  if (
    !ed25519.verify(bytes.subarray(-SIGNATURE_BYTES), statement, hexToBytes(transaction.publicKey), { zip215: true })
  ) {
    throw new InvalidProofError(`transaction ${transaction.id} has an invalid signature`);
  }
  return transaction;
}

export function signTransaction(genesis: Genesis, key: PrivateKey, unsigned: UnsignedTransaction): Transaction {
  const body = concatBytes(
    Uint8Array.of(unsigned.hasExpiringNonce ? EXPIRING_NONCE_FORMAT : FORMAT_VERSION),
    hexToBytes(genesis.chainId),
    encodeVarint(convertUint64("account", unsigned.account)),
    hexToBytes(key.publicKey),
    encodeVarint(convertUint64("nonce", unsigned.nonce)),
    encodeVarint(convertUint64("expiryMs", unsigned.expiryMs)),
    encodeOperation(unsigned.operation),
  );
  return decodeTransaction(concatBytes(body, key.signMessage(makeStatement("transaction", body))));
}
