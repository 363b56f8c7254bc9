// Signing with asynchronous signers and sponsors. The sponsor signs first, and the sender's signature covers that one.
import { concatBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { copyOptions } from "../options.js";
import { MAX_TRANSACTION_BYTES } from "./atomic.js";
import type { Genesis } from "./genesis.js";
import { makeStatement } from "./hash.js";
import { isPasskey, PrivateKey, PUBLIC_KEY_BYTES, SIGNATURE_BYTES, type Signer } from "./key.js";
import {
  decodeEnvelope,
  decodeTransaction,
  encodeTerms,
  parseTransaction,
  readSponsorship,
  verifySponsorship,
  type Transaction,
  type UnsignedTransaction,
} from "./transaction.js";
import { convertUint64, decodeHex, encodeVarint, Reader, type Uint64 } from "./wire.js";

const [NO_SPONSOR, HAS_SPONSOR] = [Uint8Array.of(0), Uint8Array.of(1)];
/** The lengths of a sponsorship and of an assertion whose fields are all zero or empty. */
const BLANK_SPONSORSHIP_BYTES = 1 + PUBLIC_KEY_BYTES + SIGNATURE_BYTES;
const BLANK_ASSERTION_BYTES = 2 + SIGNATURE_BYTES;

/**
 * A transaction that nobody has signed yet, so it does not prove who made it. Only publicKey can complete it. bytes is
 * the encoding that parseSponsorshipRequest accepts, here and in the Go client.
 */
export type SponsorshipRequest = Omit<Transaction, "id" | "sponsor">;

/** Returns the result of approveSponsorship, possibly from another machine, or throws. It needs rules version 3. */
export type Sponsor = (request: SponsorshipRequest) => Uint8Array | Promise<Uint8Array>;

/**
 * Decodes a request for the network of genesis, or throws InvalidProofError. A sponsorship of an atomic transaction
 * co-signs and pays for all its operations, so set allowAtomic only in a handler that checks each of listSteps.
 */
export function parseSponsorshipRequest(
  genesis: Genesis,
  encoding: Uint8Array,
  options: { allowAtomic?: boolean } = {},
): SponsorshipRequest {
  options = copyOptions(options, ["allowAtomic"]);
  const { bytes, chainId, account, publicKey, nonce, hasExpiringNonce, expiryMs, operation, sponsor } =
    decodeTransaction(Uint8Array.from(encoding));
  if (!sponsor) throw new InvalidProofError("malformed sponsorship request: it has no field for a sponsor");
  if (operation.op === "atomic" && !options.allowAtomic)
    throw new InvalidProofError("the sponsorship request is an atomic transaction, which needs the option allowAtomic");
  if (chainId !== genesis.chainId)
    throw new InvalidProofError(`the sponsorship request has chainId=${chainId}, expected ${genesis.chainId}`);
  return { bytes, chainId, account, publicKey, nonce, hasExpiringNonce, expiryMs, operation };
}

/**
 * Returns the sponsorship by which account co-signs the transaction and pays its fee. signer is an Ed25519 key of
 * account. The sponsorship is valid for no other transaction, so it costs at most one fee for each operation, until
 * request.expiryMs.
 */
export async function approveSponsorship(
  request: SponsorshipRequest,
  account: Uint64,
  signer: Signer,
): Promise<Uint8Array> {
  const sponsor = concatBytes(
    encodeVarint(convertUint64("account", account)),
    decodeHex("the sponsor's publicKey", signer.publicKey, PUBLIC_KEY_BYTES),
  );
  const statement = makeStatement("sponsorship", decodeEnvelope(request.bytes).terms, HAS_SPONSOR, sponsor);
  return concatBytes(sponsor, await signer.signMessage(statement));
}

/** Returns the placeholder for a signature that publicKey has not made yet. */
export function makeBlankSignature(publicKey: string): Uint8Array {
  return new Uint8Array(isPasskey(publicKey) ? BLANK_ASSERTION_BYTES : SIGNATURE_BYTES);
}

/** Returns bytes, or throws RangeError if they exceed the size of a transaction. */
export function checkLength(bytes: Uint8Array): Uint8Array {
  if (bytes.length <= MAX_TRANSACTION_BYTES) return bytes;
  throw new RangeError(`the transaction has ${bytes.length} bytes, expected at most ${MAX_TRANSACTION_BYTES}`);
}

/**
 * Returns terms with the field of the optional sponsor. It verifies the sponsorship, so that no player is prompted for
 * a transaction that cannot execute.
 */
export async function appendSponsorship(
  genesis: Genesis,
  terms: Uint8Array,
  blankSignatures: Uint8Array,
  sponsor: Sponsor | undefined,
): Promise<Uint8Array> {
  if (!sponsor) return concatBytes(terms, NO_SPONSOR);
  const request = checkLength(
    concatBytes(terms, HAS_SPONSOR, new Uint8Array(BLANK_SPONSORSHIP_BYTES), blankSignatures),
  );
  const sponsorship = await sponsor(parseSponsorshipRequest(genesis, request, { allowAtomic: true }));
  const { account, publicKey } = Reader.decodeAll("sponsorship", sponsorship, readSponsorship);
  const signedBytes = concatBytes(terms, HAS_SPONSOR, sponsorship);
  if (!verifySponsorship(publicKey, signedBytes))
    throw new InvalidProofError(`the sponsorship of account ${account} is not for this transaction`);
  return signedBytes;
}

/** signTransaction for any Signer, and with an optional sponsor that pays the fee. */
export async function signTransactionAsync(
  genesis: Genesis,
  signer: Signer,
  unsigned: UnsignedTransaction,
  sponsor?: Sponsor,
): Promise<Transaction> {
  const isExtended = isPasskey(signer.publicKey) || sponsor !== undefined;
  let signedBytes = encodeTerms(genesis, signer.publicKey, unsigned, isExtended);
  if (isExtended)
    signedBytes = await appendSponsorship(genesis, signedBytes, makeBlankSignature(signer.publicKey), sponsor);
  const signature = await signer.signMessage(makeStatement("transaction", signedBytes));
  const bytes = checkLength(concatBytes(signedBytes, signature));
  // An external signer may have used another key than it names.
  return signer instanceof PrivateKey ? decodeTransaction(bytes) : parseTransaction(bytes);
}
