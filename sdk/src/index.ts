export type { Airdrop, Gift } from "./airdrop.js";
export { Client, type ClientOptions, type DraftParty, type NetworkStatus, type ReadOptions } from "./client.js";
export {
  ExpiredError,
  ForkError,
  IdempotencyConflictError,
  InvalidProofError,
  KeyRemovedError,
  KeysNotMigratedError,
  NonceEvictedError,
  NonceUsedError,
  NotFoundError,
  RefusalError,
  RemintError,
  StaleAnswerError,
  TimeoutError,
  UnavailableError,
  UnknownRecordError,
  UnlinkedKeyError,
} from "./errors.js";
export { NoListingError, type FloorOrder, type FloorPurchase } from "./floor.js";
export type { LedgerEvent } from "./network/events.js";
export type { ExecutedTransaction } from "./network/nonce-search.js";
export type { OrderRow } from "./network/orders.js";
export type { CallOptions } from "./network/session.js";
export { deriveNonce, type NonceOptions } from "./nonces.js";
export { Passkey, type PasskeyCreationOptions, type PasskeyDescriptor, type PasskeyScope } from "./passkey.js";
export { sumEarnings, type Amounts, type Escrow, type Sale } from "./protocol/amounts.js";
export type { AtomicOperation, Party, Step } from "./protocol/atomic.js";
export { completeDraft, parseDraft, signDraft, type Draft } from "./protocol/draft.js";
export { parseGenesis, type Genesis } from "./protocol/genesis.js";
export { createWebCryptoSigner, deriveDevelopmentKey, PrivateKey, type Signer } from "./protocol/key.js";
export { queryKeyLink, queryKeys, type AccountKeys, type Recovery } from "./protocol/keyring.js";
export { queryFunds, queryHold, queryPayment, type Funds, type Payment } from "./protocol/money.js";
export { queryNonce } from "./protocol/nonce.js";
export {
  ANY_PRICE,
  NO_DAILY_LIMIT,
  type LimitedKey,
  type Operation,
  type Permission,
  type UnknownOperation,
} from "./protocol/operation.js";
export { queryItem, type Item } from "./protocol/item.js";
export { queryAuction, queryOffer, type Auction, type Offer, type OrderStatus } from "./protocol/order.js";
export { Opener, UndeliveredPackError, type DeliveredOpening } from "./opener.js";
export {
  computeOdds,
  findContents,
  queryOpening,
  queryPack,
  queryRound,
  type Edition,
  type Opening,
  type Pack,
  type PackItem,
  type Round,
} from "./protocol/pack.js";
export { queryAccount, type Account, type Drop, type Query } from "./protocol/query.js";
export { findSerial, findWinner, queryEntry, queryRaffle, type Entry, type Raffle } from "./protocol/raffle.js";
export type { OutcomeCode, Receipt } from "./protocol/receipt.js";
export type { Seal } from "./protocol/seal-fields.js";
export { waitForWebAssembly } from "./protocol/webassembly.js";
export {
  approveSponsorship,
  parseSponsorshipRequest,
  signTransactionAsync,
  type Sponsor,
  type SponsorshipRequest,
} from "./protocol/signing.js";
export { queryAllowListEntry, queryDrop, querySet, type DropSet } from "./protocol/terms.js";
export type { Terms } from "./protocol/query.js";
export {
  listSteps,
  parseTransaction,
  signTransaction,
  type Transaction,
  type UnsignedTransaction,
} from "./protocol/transaction.js";
export type { Uint64 } from "./protocol/wire.js";
export { Settler } from "./settler.js";
export type {
  EarningsOptions,
  ItemOptions,
  OfferRow,
  Page,
  PageOptions,
  ReportedPayout,
  Storefront,
  StreamOptions,
} from "./storefront.js";
export { Verifier, type Answer } from "./verifier.js";
export type { SignOptions, SponsorOptions, SubmitOptions } from "./sender.js";
export type { ItemRow } from "./protocol/item.js";
