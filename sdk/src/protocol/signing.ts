// Signing with asynchronous signers and sponsors. The sponsor signs first, and the sender's signature covers that one.
import { concatBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import type { Genesis } from "./genesis.js";
import { makeStatement } from "./hash.js";
import { isPasskey, PrivateKey, PUBLIC_KEY_BYTES, SIGNATURE_BYTES, type Signer } from "./key.js";
import {
  decodeEnvelope,
  decodeTransaction,
  encodeTerms,
  MAX_TRANSACTION_BYTES,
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

/** Decodes a request for the network of genesis, or throws InvalidProofError. */
export function parseSponsorshipRequest(genesis: Genesis, encoding: Uint8Array): SponsorshipRequest {
  const { bytes, chainId, account, publicKey, nonce, hasExpiringNonce, expiryMs, operation, sponsor } =
    decodeTransaction(Uint8Array.from(encoding));
  if (!sponsor) throw new InvalidProofError("malformed sponsorship request: it has no field for a sponsor");
  if (chainId !== genesis.chainId)
    throw new InvalidProofError(`the sponsorship request has chainId=${chainId}, expected ${genesis.chainId}`);
  return { bytes, chainId, account, publicKey, nonce, hasExpiringNonce, expiryMs, operation };
}

/**
 * Returns the sponsorship by which account co-signs the transaction and pays its fee. signer is an Ed25519 key of
 * account. The sponsorship is valid for no other transaction, so it costs at most one fee, until request.expiryMs.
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

/** Returns terms with a sponsorship. It verifies that one, so that no player is prompted for a transaction that cannot execute. */
async function appendSponsorship(
  genesis: Genesis,
  terms: Uint8Array,
  hasPasskey: boolean,
  sponsor: Sponsor,
): Promise<Uint8Array> {
  const blanks = new Uint8Array(BLANK_SPONSORSHIP_BYTES + (hasPasskey ? BLANK_ASSERTION_BYTES : SIGNATURE_BYTES));
  const sponsorship = await sponsor(parseSponsorshipRequest(genesis, concatBytes(terms, HAS_SPONSOR, blanks)));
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
  const hasPasskey = isPasskey(signer.publicKey);
  let signedBytes = encodeTerms(genesis, signer.publicKey, unsigned, hasPasskey || sponsor !== undefined);
  if (sponsor) signedBytes = await appendSponsorship(genesis, signedBytes, hasPasskey, sponsor);
  else if (hasPasskey) signedBytes = concatBytes(signedBytes, NO_SPONSOR);
  const bytes = concatBytes(signedBytes, await signer.signMessage(makeStatement("transaction", signedBytes)));
  if (bytes.length > MAX_TRANSACTION_BYTES)
    throw new RangeError(`the transaction has ${bytes.length} bytes, expected at most ${MAX_TRANSACTION_BYTES}`);
  // An external signer may have used another key than it names.
  return signer instanceof PrivateKey ? decodeTransaction(bytes) : parseTransaction(bytes);
}
