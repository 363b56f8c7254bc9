// The records that prove what a successful transaction paid.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { MAX_STEPS } from "./atomic.js";
import type { Definition } from "./definition.js";
import { getDefinition } from "./operation.js";
import { decodeDrop, decodeRecord, DROP_TABLE, FIELDS, GLOBAL_TABLE, makeKey } from "./query.js";
import { decodeEntry, makeEntryKey } from "./raffle.js";
import type { Receipt } from "./receipt.js";
import type { Seal } from "./seal-fields.js";
import { decodeTerms, makeTermsKey, MAX_ROYALTY_PAYEES } from "./terms.js";
import type { DescribedTransaction } from "./transaction.js";
import { openRecordProof, readValueProof } from "./value.js";

const RESALE_FIELD = 4;
const ATOMIC_RESULT_FIELD = 5;
const RESALE_KEY_COUNT = 128n;
const ESCROW_MARKER = 0x80;

/** The seller gets the price less the royalty and the marketplace fee. In a first sale, it is the creator. */
export interface Sale {
  readonly buyer: bigint;
  readonly seller: bigint;
  readonly price: bigint;
  readonly creator: bigint;
  readonly royalty: bigint;
  /** The parts of royalty, if the drop has royalty payees. Otherwise the creator gets it. */
  readonly royaltyShares?: readonly { readonly account: bigint; readonly amount: bigint }[];
  /** The account that gets marketplaceFee. It has no meaning without one. */
  readonly marketplace: bigint;
  readonly marketplaceFee: bigint;
  /**
   * false only for a buy_item under rules before version 3. seller, price, creator and royalty are then the
   * gateway's claim.
   */
  readonly isProven: boolean;
}

/**
 * The amount that an entry, an offer or a bid took from account, or that a refund returned to it. An auction that is
 * settled without a bid returns 0 to its seller.
 */
export interface Escrow {
  readonly account: bigint;
  readonly amount: bigint;
  /** Set for the escrow of an auction. */
  readonly seller?: bigint;
  /** The previous bid, which a place_bid has refunded. */
  readonly outbid?: Escrow;
}

export interface Amounts {
  /** Set for a successful buy_drop, buy_item, award_entry or accept_offer, and a settle_auction that sold. */
  readonly sale?: Sale;
  /** Set for any other successful operation that moves funds into an escrow or refunds them. */
  readonly escrow?: Escrow;
  /** The account that had the item before a successful freeze_item, unfreeze_item or force_transfer. */
  readonly owner?: bigint;
}

/** The state record from which the amounts of a transaction follow. */
export interface AmountRecord {
  key: Uint8Array;
  /** true if the value is that after the transaction's chunk. Otherwise the value at any height will do. */
  isWritten: boolean;
  decodeAmounts(value: Uint8Array): Amounts | null;
}

/** Returns what account gets from sale, in any role. */
export function sumEarnings(sale: Sale, account: bigint): bigint {
  const { royaltyShares = [{ account: sale.creator, amount: sale.royalty }] } = sale;
  return (
    (sale.seller === account ? sale.price - sale.royalty - sale.marketplaceFee : 0n) +
    (royaltyShares.find((share) => share.account === account)?.amount ?? 0n) +
    (sale.marketplace === account ? sale.marketplaceFee : 0n)
  );
}

export function makeFirstSale(buyer: bigint, creator: bigint, price: bigint): Sale {
  return { buyer, seller: creator, price, creator, royalty: 0n, marketplace: 0n, marketplaceFee: 0n, isProven: true };
}

function decodeResale(value: Uint8Array): Sale | null {
  return decodeRecord("resale", value, (reader) => {
    const sale = {
      buyer: reader.readVarint(),
      seller: reader.readVarint(),
      price: reader.readVarint(),
      creator: reader.readVarint(),
      royalty: reader.readVarint(),
      marketplace: reader.readVarint(),
      marketplaceFee: reader.readVarint(),
      isProven: true,
    };
    reader.readVarint(); // The nonce.
    reader.readVarint(); // The expiry.
    const readShare = () => ({ account: reader.readVarint(), amount: reader.readVarint() });
    return reader.hasInput() ? { ...sale, royaltyShares: reader.readList(MAX_ROYALTY_PAYEES, readShare) } : sale;
  });
}

function decodeEscrow(value: Uint8Array, isAuction: boolean): Escrow | null {
  return decodeRecord("escrow", value, (reader) => {
    const [account, seller, amount] = [reader.readVarint(), reader.readVarint(), reader.readVarint()];
    reader.readVarint(); // The sender.
    reader.readVarint(); // The nonce.
    reader.readVarint(); // The expiry.
    const outbid = reader.readNumber(1) === 1 && { account: reader.readVarint(), amount: reader.readVarint() };
    if (reader.readFixed(1)[0] !== ESCROW_MARKER) reader.rejectInput(`the last byte is not ${ESCROW_MARKER}`);
    return { account, amount, ...(isAuction && { seller }), ...(outbid && { outbid }) };
  });
}

const makeResaleKey = (number: bigint) => makeKey(GLOBAL_TABLE, 0n, RESALE_FIELD, (number / 2n) % RESALE_KEY_COUNT);

/** An even number is that of a movement of an escrow, and an odd one that of a sale. */
function locateLogged({ op, allocated }: EventFields): AmountRecord {
  const decodeAmounts = (value: Uint8Array): Amounts | null => {
    const sale = allocated % 2n === 1n ? decodeResale(value) : undefined;
    const escrow = sale === undefined ? decodeEscrow(value, op !== "cancel_offer") : null;
    return sale ? { sale } : escrow && { escrow };
  };
  return { key: makeResaleKey(allocated), isWritten: true, decodeAmounts };
}

/** The fields of a successful operation, with its sender and Receipt.allocated. */
type EventFields = Record<"sender" | "allocated" | "drop" | "entry" | "price", bigint> & { op: string };

type SaleRecord = Pick<AmountRecord, "key" | "isWritten"> & { decodeSale: (value: Uint8Array) => Sale | null };

/** The twins of the values of market.AmountRecord in Go. */
const AMOUNT_RECORDS: Record<
  NonNullable<Definition["amounts"]>,
  (event: EventFields) => SaleRecord | AmountRecord | undefined
> = {
  drop: ({ sender, drop }) => ({
    key: makeKey(DROP_TABLE, drop, FIELDS.record),
    isWritten: false,
    decodeSale(value) {
      const terms = decodeDrop(value)?.terms;
      return terms ? makeFirstSale(sender, terms.creator, terms.price) : null;
    },
  }),
  entry: ({ drop, entry }) => ({
    key: makeEntryKey(drop, entry),
    isWritten: true,
    decodeSale(value) {
      const settlement = decodeEntry(value);
      return settlement && makeFirstSale(settlement.entry.account, settlement.creator, settlement.price);
    },
  }),
  presale: ({ sender, drop }) => ({
    key: makeTermsKey(drop),
    isWritten: false,
    decodeSale(value) {
      const record = decodeTerms(value);
      return record && makeFirstSale(sender, record.creator, record.terms.presalePrice ?? 0n);
    },
  }),
  // The record has the form of a resale by the owner.
  owner: (event) => AMOUNT_RECORDS.resale(event),
  resale({ allocated }) {
    return allocated === 0n ? undefined : { key: makeResaleKey(allocated), isWritten: true, decodeSale: decodeResale };
  },
  offer: ({ sender, drop, price }) => ({
    key: makeKey(DROP_TABLE, drop, FIELDS.record),
    isWritten: false,
    decodeSale: (value) => (value.length > 0 ? makeFirstSale(sender, sender, price) : null),
  }),
  escrow: locateLogged,
  settlement: locateLogged,
};

/** Returns undefined if transaction paid no price, or if no record proves it. */
export function locateAmounts(
  { account, operation }: DescribedTransaction,
  { status, allocated }: Receipt,
): AmountRecord | undefined {
  const { amounts, escrow } = getDefinition(operation.op);
  if (status !== "ok" || !amounts) return undefined;
  const record = AMOUNT_RECORDS[amounts](Object.assign({}, operation, { sender: account, allocated }) as EventFields);
  if (!record || "decodeAmounts" in record) return record;
  const decodeAmounts = (value: Uint8Array): Amounts | null => {
    const sale = record.decodeSale(value);
    if (amounts === "owner") return sale && { owner: sale.seller };
    const isEscrow = escrow === "deposit" || escrow === "refund";
    return sale && (isEscrow ? { escrow: { account: sale.buyer, amount: sale.price } } : { sale });
  };
  return { key: record.key, isWritten: record.isWritten, decodeAmounts };
}

/** Returns Receipt.allocated of each operation of a successful atomic transaction. The caller verifies the seal. */
export function openAtomicResult(receipt: Receipt, proof: Uint8Array): { allocations: bigint[]; seal: Seal } {
  const key = makeKey(GLOBAL_TABLE, 0n, ATOMIC_RESULT_FIELD, BigInt(receipt.transactionIndex));
  const { value, seal } = openAmountsProof({ key, isWritten: true }, receipt, proof);
  const result = decodeRecord("atomic result", value, (reader) => ({
    transactionId: bytesToHex(reader.readHash()),
    allocations: reader.readList(MAX_STEPS, () => reader.readVarint()),
  }));
  if (result?.transactionId !== receipt.transactionId)
    throw new InvalidProofError(`the atomic result is not that of transaction ${receipt.transactionId}`);
  return { allocations: result.allocations, seal };
}

/** The latest result of openTermsProof. All first sales of a drop have the same proof. */
let recentTerms: { proof: Uint8Array; key: Uint8Array; value: Uint8Array; seal: Seal } | undefined;

function openTermsProof(proof: Uint8Array, key: Uint8Array): { value: Uint8Array; seal: Seal } {
  if (!recentTerms || !equalBytes(recentTerms.key, key) || !equalBytes(recentTerms.proof, proof)) {
    const copy = new Uint8Array(proof); // The caller may reuse its buffer.
    const { seal, leaf } = readValueProof(copy, key);
    recentTerms = { proof: copy, key, value: leaf.value, seal };
  }
  return recentTerms;
}

/** Returns the value that proof shows for the record of the transaction with receipt. The caller verifies the seal. */
export function openAmountsProof(
  record: Pick<AmountRecord, "key" | "isWritten">,
  receipt: Receipt,
  proof: Uint8Array,
): { value: Uint8Array; seal: Seal } {
  return record.isWritten ? openRecordProof(proof, record.key, receipt) : openTermsProof(proof, record.key);
}
