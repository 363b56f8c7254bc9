import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { encodeAccountKey, PUBLIC_KEY_BYTES, readAccountKey } from "./key.js";
import { convertUint64, decodeHex, encodeBytes, encodeVarint, Reader, type Uint64 } from "./wire.js";

const MAX_TEXT_BYTES = { metadata: 512, reference: 128 };
const MAX_SEAL_BYTES = 800;

/**
 * The only maxPrice of buy_drop that rules version 1 accepts. Whoever creates a drop sets its price, so use
 * ANY_PRICE only after a read has shown the drop, whose terms never change.
 */
export const ANY_PRICE = 2n ** 64n - 1n;

/** The dailyLimit of a key that may spend any amount. */
export const NO_DAILY_LIMIT = 2n ** 64n - 1n;

const KEY_OPERATIONS = [
  "rotate_key",
  "link_key",
  "add_key",
  "remove_key",
  "set_recovery",
  "start_recovery",
  "cancel_recovery",
  "finish_recovery",
  "add_limited_key",
  "set_threshold",
] as const;

/** What a limited key may sign. A permission of later rules is "unknown(N)". */
export type Permission =
  "sponsor" | Exclude<Operation["op"], (typeof KEY_OPERATIONS)[number] | "revoke"> | `unknown(${number})`;

/** A key that signs alone, but only within its limits. It cannot change keys. */
export interface LimitedKey<N = bigint> {
  key: string;
  permissions: readonly Permission[];
  /** The most that the fees, amounts and maxPrices signed by key add up to in one UTC day. */
  dailyLimit: N;
  /** The Unix time from which key is expired, or 0 for never. */
  endTimeMs?: N;
}

interface DropTerms<N> {
  drop: N;
  supply: N;
  price: N;
  limit?: N;
  royaltyBps?: N;
  startTimeMs?: N;
  metadata?: string;
  /** The account that must send or sponsor each purchase or entry. */
  cosigner?: N;
}

/** The action of a transaction, with integers of type N. publicKey is an Ed25519 key, and key may also be a passkey. */
export type Operation<N = Uint64> =
  | { op: "transfer"; to: N; amount: N }
  | { op: "create_account"; publicKey: string }
  | { op: "rotate_key"; publicKey: string }
  | { op: "open_account"; key: string }
  | { op: "link_key"; key: string }
  | { op: "add_key"; key: string }
  | { op: "remove_key"; key: string }
  | { op: "set_recovery"; key: string; delayMs: N }
  | { op: "start_recovery" }
  | { op: "cancel_recovery" }
  | { op: "finish_recovery"; key: string }
  | ({ op: "add_limited_key" } & LimitedKey<N>)
  | { op: "set_threshold"; threshold: N }
  | { op: "revoke" }
  | ({ op: "create_drop" } & DropTerms<N>)
  | { op: "buy_drop"; drop: N; maxPrice: N; creator?: N }
  | { op: "list_item"; drop: N; serial: N; price: N }
  | { op: "cancel_listing"; drop: N; serial: N }
  | { op: "buy_item"; drop: N; serial: N; maxPrice: N }
  | { op: "transfer_item"; drop: N; serial: N; to: N }
  | { op: "pause_drop"; drop: N }
  | { op: "resume_drop"; drop: N }
  | { op: "end_drop"; drop: N }
  | ({ op: "create_raffle"; endTimeMs: N } & DropTerms<N>)
  | { op: "enter_raffle"; drop: N; maxPrice: N; creator?: N }
  | { op: "close_raffle"; drop: N }
  | { op: "draw_raffle"; drop: N; seal: string }
  | { op: "award_entry"; drop: N; entry: N; serial: N }
  | { op: "refund_entry"; drop: N; entry: N }
  | { op: "issue"; to: N; amount: N; reference: string }
  | { op: "redeem"; amount: N; reference: string };

/** An operation that this version cannot decode, because later rules define it. payload is hexadecimal. */
export interface UnknownOperation {
  op: "unknown";
  payload: string;
}

type Values = Record<string, unknown>;

/** One encoding of an operation: prefix, which starts with its number, then fields. */
interface Layout {
  prefix: number[];
  fields: string[];
  /** The first rules version that accepts the layout, by default 1. */
  rules?: number;
  selects?: (values: Values) => boolean;
}

interface Definition {
  /** An operation has the last layout that selects it, or else the first. */
  layouts: [Layout, ...Layout[]];
  /** The values of the fields that a caller omits. */
  defaults?: Values;
  /** The decoded values of the fields that a layout omits. */
  implied?: Values;
  /** The other account whose history has the event of a success. */
  counterparty?: "to" | "allocated" | "seller" | "buyer" | "sponsor";
}

const DROP_FIELDS = ["drop", "supply", "price", "limit", "royaltyBps", "startTimeMs", "metadata"];

/** Returns the definition of an operation that creates a drop, with a second layout that adds the cosigner. */
function defineCreation(layout: Layout, cosignedPrefix: number[]): Definition {
  const selects = ({ cosigner }: Values) => cosigner !== undefined;
  return {
    layouts: [layout, { prefix: cosignedPrefix, fields: [...layout.fields, "cosigner"], rules: 3, selects }],
    defaults: { limit: 0, royaltyBps: 0, startTimeMs: 0, metadata: "" },
  };
}

const hasCreator = ({ creator }: Values) => creator !== undefined;

export const DEFINITIONS: Record<Operation["op"], Definition> = {
  transfer: { layouts: [{ prefix: [1], fields: ["to", "amount"] }], counterparty: "to" },
  create_account: { layouts: [{ prefix: [2], fields: ["publicKey"] }], counterparty: "allocated" },
  rotate_key: { layouts: [{ prefix: [3], fields: ["publicKey"] }] },
  open_account: { layouts: [{ prefix: [20], fields: ["key"], rules: 3 }], counterparty: "allocated" },
  link_key: { layouts: [{ prefix: [21], fields: ["key"], rules: 3 }] },
  add_key: { layouts: [{ prefix: [22], fields: ["key"], rules: 3 }] },
  remove_key: { layouts: [{ prefix: [23], fields: ["key"], rules: 3 }] },
  set_recovery: { layouts: [{ prefix: [24], fields: ["key", "delayMs"], rules: 3 }] },
  start_recovery: { layouts: [{ prefix: [25], fields: [], rules: 3 }] },
  cancel_recovery: { layouts: [{ prefix: [26], fields: [], rules: 3 }] },
  finish_recovery: { layouts: [{ prefix: [27], fields: ["key"], rules: 3 }] },
  add_limited_key: {
    layouts: [{ prefix: [28], fields: ["key", "permissions", "dailyLimit", "endTimeMs"], rules: 4 }],
    defaults: { endTimeMs: 0 },
  },
  set_threshold: { layouts: [{ prefix: [29], fields: ["threshold"], rules: 4 }] },
  revoke: { layouts: [{ prefix: [30], fields: [], rules: 4 }] },
  create_drop: defineCreation({ prefix: [4], fields: DROP_FIELDS }, [40]),
  buy_drop: {
    layouts: [
      { prefix: [5], fields: ["drop"] },
      {
        prefix: [10, 0],
        fields: ["drop", "maxPrice"],
        rules: 2,
        selects: ({ maxPrice }) => convertUint64("maxPrice", maxPrice) !== ANY_PRICE,
      },
      {
        prefix: [10, 1],
        fields: ["drop", "maxPrice", "creator"],
        rules: 2,
        selects: hasCreator,
      },
    ],
    implied: { maxPrice: ANY_PRICE },
  },
  list_item: { layouts: [{ prefix: [6], fields: ["drop", "serial", "price"] }] },
  cancel_listing: { layouts: [{ prefix: [7], fields: ["drop", "serial"] }] },
  buy_item: { layouts: [{ prefix: [8], fields: ["drop", "serial", "maxPrice"] }], counterparty: "seller" },
  transfer_item: { layouts: [{ prefix: [9], fields: ["drop", "serial", "to"] }], counterparty: "to" },
  pause_drop: { layouts: [{ prefix: [42], fields: ["drop"], rules: 3 }] },
  resume_drop: { layouts: [{ prefix: [43], fields: ["drop"], rules: 3 }] },
  end_drop: { layouts: [{ prefix: [44], fields: ["drop"], rules: 3 }] },
  create_raffle: defineCreation({ prefix: [41, 0], fields: [...DROP_FIELDS, "endTimeMs"], rules: 3 }, [41, 1]),
  enter_raffle: {
    layouts: [
      { prefix: [45, 0], fields: ["drop", "maxPrice"], rules: 3 },
      { prefix: [45, 1], fields: ["drop", "maxPrice", "creator"], rules: 3, selects: hasCreator },
    ],
  },
  close_raffle: { layouts: [{ prefix: [46], fields: ["drop"], rules: 3 }] },
  draw_raffle: { layouts: [{ prefix: [47], fields: ["drop", "seal"], rules: 3 }] },
  award_entry: { layouts: [{ prefix: [48], fields: ["drop", "entry", "serial"], rules: 3 }], counterparty: "buyer" },
  refund_entry: { layouts: [{ prefix: [49], fields: ["drop", "entry"], rules: 3 }], counterparty: "buyer" },
  issue: { layouts: [{ prefix: [50], fields: ["to", "amount", "reference"], rules: 3 }], counterparty: "to" },
  redeem: { layouts: [{ prefix: [51], fields: ["amount", "reference"], rules: 3 }], counterparty: "sponsor" },
};

const LAYOUTS = Object.entries(DEFINITIONS).flatMap(([op, { layouts, implied }]) =>
  layouts.map((layout) => ({ ...layout, op, implied })),
);

export function changesKeys(op: string): boolean {
  return (KEY_OPERATIONS as readonly string[]).includes(op);
}

/** Bit 0 permits sponsoring, and bit N the operation whose first layout has the number N. */
const PERMISSION_BITS = new Map<string, number | undefined>([
  ["sponsor", 0],
  ...Object.entries(DEFINITIONS)
    .filter(([op]) => !changesKeys(op) && op !== "revoke")
    .map(([op, { layouts }]) => [op, layouts[0].prefix[0]] as const),
]);
const PERMISSION_NAMES = new Map([...PERMISSION_BITS].map(([name, bit]) => [bit, name as Permission]));

function encodePermissions(permissions: unknown): Uint8Array {
  const expectation = `expected a non-empty array of ${[...PERMISSION_BITS.keys()].join(", ")}`;
  if (!Array.isArray(permissions) || permissions.length === 0)
    throw new RangeError(`permissions=${String(permissions)}, ${expectation}`);
  let mask = 0n;
  for (const name of permissions as string[]) {
    const bit = PERMISSION_BITS.get(name);
    if (bit === undefined) throw new RangeError(`permissions has ${name}, ${expectation}`);
    mask |= 1n << BigInt(bit);
  }
  return encodeVarint(mask);
}

export function readPermissions(reader: Reader): Permission[] {
  const mask = reader.readVarint();
  const bits = [...Array(64).keys()].filter((bit) => (mask >> BigInt(bit)) & 1n);
  return bits.map((bit) => PERMISSION_NAMES.get(bit) ?? (`unknown(${bit})` as const));
}

/** Returns the UTF-8 bytes of the text field name. */
export function convertText(name: keyof typeof MAX_TEXT_BYTES, value: unknown): Uint8Array {
  if (typeof value !== "string") throw new TypeError(`${name} has type ${typeof value}, expected string`);
  const bytes = utf8ToBytes(value);
  if (bytes.length > MAX_TEXT_BYTES[name]) {
    throw new RangeError(`${name} has ${bytes.length} bytes, expected at most ${MAX_TEXT_BYTES[name]}`);
  }
  return bytes;
}

function encodeField(name: string, value: unknown): Uint8Array {
  if (name === "permissions") return encodePermissions(value);
  if (name === "key") return encodeAccountKey(name, value);
  if (name === "publicKey") return decodeHex(name, value, PUBLIC_KEY_BYTES);
  if (name === "metadata" || name === "reference") return encodeBytes(convertText(name, value));
  if (name === "seal") return encodeBytes(decodeHex(name, value, Math.min(String(value).length >> 1, MAX_SEAL_BYTES)));
  return encodeVarint(convertUint64(name, value));
}

/** Throws on an unknown or null field, so that an optional field does not silently take its default. */
function selectLayout({ op, ...values }: Operation): Layout {
  const names = Object.keys(DEFINITIONS);
  if (!names.includes(op)) throw new RangeError(`op=${op}, expected one of ${names.join(", ")}`);
  const { layouts } = DEFINITIONS[op];
  const fields = [...new Set(layouts.flatMap((layout) => layout.fields))];
  const unknownField = Object.keys(values).find((name) => !fields.includes(name));
  if (unknownField) throw new RangeError(`${op} has no field ${unknownField}, expected ${fields.join(", ")}`);
  const nullField = fields.find((name) => (values as Values)[name] === null);
  if (nullField) throw new RangeError(`${op} has ${nullField}=null, expected a value`);
  return layouts.reduce((selected, layout) => (layout.selects?.(values) ? layout : selected));
}

/** Returns the first rules version that accepts operation. */
export function getRequiredRules(operation: Operation): number {
  return selectLayout(operation).rules ?? 1;
}

export function encodeOperation(operation: Operation): Uint8Array {
  const { prefix, fields } = selectLayout(operation);
  const values: Values = { ...operation };
  const { defaults } = DEFINITIONS[operation.op];
  return concatBytes(
    Uint8Array.from(prefix),
    ...fields.map((name) => encodeField(name, values[name] ?? defaults?.[name])),
  );
}

/** Reads the text field name, in which invalid UTF-8 is replaced. */
export function readText(reader: Reader, name: keyof typeof MAX_TEXT_BYTES): string {
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(reader.readBytes(MAX_TEXT_BYTES[name]));
}

function readField(reader: Reader, name: string): string | bigint | Permission[] {
  if (name === "permissions") return readPermissions(reader);
  if (name === "key") return readAccountKey(reader);
  if (name === "publicKey") return bytesToHex(reader.readFixed(PUBLIC_KEY_BYTES));
  if (name === "seal") return bytesToHex(reader.readBytes(MAX_SEAL_BYTES));
  return name === "metadata" || name === "reference" ? readText(reader, name) : reader.readVarint();
}

/** Returns an UnknownOperation if no layout describes payload. */
export function decodeOperation(payload: Uint8Array): Operation<bigint> | UnknownOperation {
  const layout = LAYOUTS.find(({ prefix }) => prefix.every((byte, index) => payload[index] === byte));
  try {
    return Reader.decodeAll("operation", payload, (reader) => {
      const { op, implied, prefix, fields } = layout ?? reader.rejectInput("unknown prefix");
      const operation: Values = { op };
      reader.readFixed(prefix.length);
      for (const name of fields) operation[name] = readField(reader, name);
      for (const [name, value] of Object.entries(implied ?? {})) operation[name] ??= value;
      return operation as Operation<bigint>;
    });
  } catch (error) {
    if (!(error instanceof InvalidProofError)) throw error;
    return { op: "unknown", payload: bytesToHex(payload) };
  }
}
