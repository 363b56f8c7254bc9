// The types of the tables in definitions.generated.ts. The Go package market specifies them.

export interface Field {
  type:
    | "integer"
    | "account"
    | "drop"
    | "serial"
    | "time"
    | "duration"
    | "permissions"
    | "boolean"
    | "public_key"
    | "key"
    | "text"
    | "reference"
    | "bytes"
    | "list";
  /** The most bytes or elements. */
  maxLength?: number;
  /** A layout without the field implies 2^64-1. */
  isBound?: true;
  /** As an option, the field may be present and 0. */
  hasFlag?: true;
  /** The fields of each element of a list. */
  members?: [name: string, field: Field][];
}

/** One encoding of an operation: prefix, fields and, if it has options, a bit mask and the options that are present. */
export interface Layout {
  prefix: number[];
  fields: string[];
  options?: string[];
  /** The first rules version that accepts the layout. */
  rules: number;
}

/** The parts of a state key. A string is the name of a field, or "sender". */
export type KeyTemplate = (string | number)[];

export interface Definition {
  layouts: [Layout, ...Layout[]];
  /** The fields that are 0 or empty if a caller omits them. */
  defaults?: string[];
  /** The field key is not a new one. */
  hasExistingKey?: true;
  /** A limited key may get the permission. */
  isGrantable?: true;
  /** The operation must be the only one of its transaction. */
  isExclusive?: true;
  /** What Receipt.allocated is. */
  allocated?: "serial" | "entry" | "opening" | "new_account";
  /** What a success does to the item whose serial is a field, or is allocated. */
  itemEffect?: "mint" | "change";
  /** The key in AMOUNT_RECORDS of the record that proves the price. */
  amounts?: "drop" | "entry" | "resale" | "offer" | "escrow" | "settlement" | "presale" | "owner";
  /**
   * A deposit or a refund moves the price between the buyer and an escrow. A payment is a sale that the escrow pays. A
   * settlement is a payment or a refund.
   */
  escrow?: "deposit" | "refund" | "payment" | "settlement";
  /** The other accounts whose histories have the event of a success: fields, or parts of the event. */
  counterparties?: string[];
  /** The state keys through which the operations of an atomic transaction depend on each other. */
  reads?: KeyTemplate[];
  writes?: KeyTemplate[];
}
