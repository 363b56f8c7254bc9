import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { CHAIN_ID_BYTES, type Genesis } from "./genesis.js";
import { hashInDomain, makeStatement } from "./hash.js";
import { PUBLIC_KEY_BYTES, type PrivateKey } from "./key.js";
import { encodeOperation, readOperation, type Operation } from "./operation.js";
import { convertUint64, encodeVarint, FORMAT_VERSION, Reader, type Uint64 } from "./wire.js";

const SIGNATURE_BYTES = 64;
const EXPIRING_NONCE_FORMAT = 2;

/** A signed operation. It executes at most once, and not while the ledger records another use of its nonce. */
export interface Transaction {
  /** The hash of bytes, in hexadecimal. It covers the signature. */
  readonly id: string;
  /** The encoding to store, which parseTransaction accepts. */
  readonly bytes: Uint8Array;
  readonly chainId: string;
  readonly account: bigint;
  readonly publicKey: string;
  readonly nonce: bigint;
  /** Whether the ledger may drop its record of nonce an hour after expiryMs. */
  readonly hasExpiringNonce: boolean;
  /** The latest block time at which the transaction executes, in Unix milliseconds. */
  readonly expiryMs: bigint;
  readonly operation: Operation<bigint>;
}

export interface UnsignedTransaction {
  account: Uint64;
  nonce: Uint64;
  /** Needs rules version 2. By default the ledger records nonce forever. */
  hasExpiringNonce?: boolean;
  expiryMs: Uint64;
  operation: Operation;
}

/** Decodes bytes without checking the signature. */
export function decodeTransaction(bytes: Uint8Array): Transaction {
  return Reader.decodeAll("transaction", bytes, (reader) => {
    const format = reader.readByte();
    if (format !== FORMAT_VERSION && format !== EXPIRING_NONCE_FORMAT)
      reader.rejectInput(`version ${format}, expected ${FORMAT_VERSION} or ${EXPIRING_NONCE_FORMAT}`);
    const transaction = {
      id: bytesToHex(hashInDomain("transactionId", bytes)),
      bytes,
      chainId: bytesToHex(reader.readFixed(CHAIN_ID_BYTES)),
      account: reader.readVarint(),
      publicKey: bytesToHex(reader.readFixed(PUBLIC_KEY_BYTES)),
      nonce: reader.readVarint(),
      hasExpiringNonce: format === EXPIRING_NONCE_FORMAT,
      expiryMs: reader.readVarint(),
      operation: readOperation(reader),
    };
    reader.readFixed(SIGNATURE_BYTES);
    return transaction;
  });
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
