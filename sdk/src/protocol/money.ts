// The records of issuance and of the fee pool.
import type { Genesis } from "./genesis.js";
import { hashInDomain } from "./hash.js";
import { convertText } from "./field.js";
import {
  ACCOUNT_TABLE,
  decodeCounter,
  decodeRecord,
  GLOBAL_TABLE,
  makeHashedKey,
  makeKey,
  type Query,
} from "./query.js";
import { convertUint64, type Uint64 } from "./wire.js";

const HELD_FUNDS_FIELD = 72;
const PAYMENT_TABLE = 3;
const FEE_POOL_FIELD = 0;
const SUPPLY_FIELD = 2;

export interface Funds {
  /**
   * The sum of all balances, escrows, holds and the fee pool. If the genesis file does not state its supply, it is null until
   * the first issue or redemption.
   */
  readonly supply: bigint | null;
  readonly feePool: bigint;
}

/** The issue or redemption that has used a reference. */
export interface Payment {
  readonly isRedemption: boolean;
  readonly account: bigint;
  readonly amount: bigint;
}

export function queryFunds(genesis: Genesis): Query<Funds> {
  return {
    message: { target: { case: "funds", value: true } },
    keys: [SUPPLY_FIELD, FEE_POOL_FIELD].map((field) => makeKey(GLOBAL_TABLE, 0n, field)),
    decodeValues: (supply, feePool) => ({
      supply: supply.length > 0 ? decodeCounter(supply) : genesis.supply || null,
      feePool: decodeCounter(feePool.subarray(0, 8)), // The pool's epoch may follow.
    }),
  };
}

export function queryPayment(reference: string): Query<Payment | null> {
  const hash = hashInDomain("paymentReference", convertText("reference", reference));
  return {
    message: { target: { case: "payment", value: reference } },
    keys: [makeHashedKey(PAYMENT_TABLE, hash)],
    decodeValues: (value) =>
      decodeRecord("payment", value, (reader) => ({
        isRedemption: reader.readNumber(1) === 1,
        account: reader.readVarint(),
        amount: reader.readVarint(),
      })),
  };
}

/** Selects the funds that the issuer has taken from the balance of account with hold_funds, and not yet released. */
export function queryHold(account: Uint64): Query<bigint> {
  const id = convertUint64("account", account);
  return {
    message: { target: { case: "hold", value: id } },
    keys: [makeKey(ACCOUNT_TABLE, id, HELD_FUNDS_FIELD)],
    decodeValues: decodeCounter,
  };
}
