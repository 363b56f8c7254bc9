// The records that prove what a successful transaction paid.
import { bytesToHex } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { MAX_STEPS } from "./atomic.js";
import type { Definition } from "./definition.js";
import { getDefinition } from "./operation.js";
import { decodeDrop, decodeRecord, DROP_TABLE, FIELDS, GLOBAL_TABLE, makeKey } from "./query.js";
import { decodeEntry, makeEntryKey } from "./raffle.js";
import type { Receipt } from "./receipt.js";
import type { Seal } from "./seal.js";
import type { DescribedTransaction } from "./transaction.js";
import { readValueProof } from "./value.js";

const RESALE_FIELD = 4;
const ATOMIC_RESULT_FIELD = 5;
const RESALE_KEY_COUNT = 128n;

/** The seller gets the price less the royalty and the marketplace fee. In a first sale, it is the creator. */
export interface Sale {
  readonly buyer: bigint;
  readonly seller: bigint;
  readonly price: bigint;
  readonly creator: bigint;
  readonly royalty: bigint;
  /** The account that gets marketplaceFee. It has no meaning without one. */
  readonly marketplace: bigint;
  readonly marketplaceFee: bigint;
  /**
   * false only for a buy_item under rules before version 3. seller, price, creator and royalty are then the
   * gateway's claim.
   */
  readonly isProven: boolean;
}

/** The amount that an entry took from account, or that a refund returned to it. */
export interface Escrow {
  readonly account: bigint;
  readonly amount: bigint;
}

export interface Amounts {
  /** Set for a successful buy_drop, buy_item or award_entry. */
  readonly sale?: Sale;
  /** Set for a successful enter_raffle or refund_entry. */
  readonly escrow?: Escrow;
}

/** The state record from which the amounts of a transaction follow. */
export interface AmountRecord {
  key: Uint8Array;
  /** true if the transaction's chunk wrote the value. Otherwise the value at any height will do. */
  isWritten: boolean;
  decodeAmounts(value: Uint8Array): Amounts | null;
}

/** Returns what account gets from sale, in any role. */
export function sumEarnings(sale: Sale, account: bigint): bigint {
  return (
    (sale.seller === account ? sale.price - sale.royalty - sale.marketplaceFee : 0n) +
    (sale.creator === account ? sale.royalty : 0n) +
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
    return sale;
  });
}

/** The fields of a successful operation, with its sender and Receipt.allocated. */
type EventFields = Record<"sender" | "allocated" | "drop" | "entry", bigint>;

type SaleRecord = Pick<AmountRecord, "key" | "isWritten"> & { decodeSale: (value: Uint8Array) => Sale | null };

/** The twins of the values of market.AmountRecord in Go. */
const AMOUNT_RECORDS: Record<NonNullable<Definition["amounts"]>, (event: EventFields) => SaleRecord | undefined> = {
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
  resale({ allocated }) {
    const key = makeKey(GLOBAL_TABLE, 0n, RESALE_FIELD, (allocated / 2n) % RESALE_KEY_COUNT);
    return allocated === 0n ? undefined : { key, isWritten: true, decodeSale: decodeResale };
  },
};

/** Returns undefined if transaction paid no price, or if no record proves it. */
export function locateAmounts(
  { account, operation }: DescribedTransaction,
  { status, allocated }: Receipt,
): AmountRecord | undefined {
  const { amounts, escrow } = getDefinition(operation.op);
  if (status !== "ok" || !amounts) return undefined;
  const record = AMOUNT_RECORDS[amounts]({ ...operation, sender: account, allocated } as EventFields);
  if (!record) return undefined;
  const decodeAmounts = (value: Uint8Array): Amounts | null => {
    const sale = record.decodeSale(value);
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

/** Returns the value that proof shows for the record of the transaction with receipt. The caller verifies the seal. */
export function openAmountsProof(
  record: Pick<AmountRecord, "key" | "isWritten">,
  receipt: Receipt,
  proof: Uint8Array,
): { value: Uint8Array; seal: Seal } {
  const { seal, leaf, write } = readValueProof(proof, record.key);
  if (!record.isWritten) return { value: leaf.value, seal };
  if (write?.chunkIndex !== receipt.chunkIndex || seal.height !== receipt.height) {
    throw new InvalidProofError(
      `the amounts are not a write of chunk ${receipt.chunkIndex} at height ${receipt.height}`,
    );
  }
  return { value: write.value, seal };
}
