import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { PUBLIC_KEY_BYTES } from "./key.js";
import { convertUint64, decodeHex, encodeBytes, encodeVarint, type Reader, type Uint64 } from "./wire.js";

const MAX_METADATA_BYTES = 512;

/**
 * The only maxPrice of buy_drop that rules version 1 accepts. Whoever creates a drop sets its price, so use
 * ANY_PRICE only after a read has shown the drop, whose terms never change.
 */
export const ANY_PRICE = 2n ** 64n - 1n;

/** The action of a transaction, with integers of type N. publicKey is hexadecimal. */
export type Operation<N = Uint64> =
  | { op: "transfer"; to: N; amount: N }
  | { op: "create_account"; publicKey: string }
  | { op: "rotate_key"; publicKey: string }
  | { op: "create_drop"; drop: N; supply: N; price: N; limit?: N; royaltyBps?: N; startTimeMs?: N; metadata?: string }
  | { op: "buy_drop"; drop: N; maxPrice: N; creator?: N }
  | { op: "list_item"; drop: N; serial: N; price: N }
  | { op: "cancel_listing"; drop: N; serial: N }
  | { op: "buy_item"; drop: N; serial: N; maxPrice: N }
  | { op: "transfer_item"; drop: N; serial: N; to: N };

/** The fields of each operation in encoding order. The number of an operation is its index plus 1. */
const LAYOUTS: { op: Operation["op"]; fields: string[] }[] = [
  { op: "transfer", fields: ["to", "amount"] },
  { op: "create_account", fields: ["publicKey"] },
  { op: "rotate_key", fields: ["publicKey"] },
  { op: "create_drop", fields: ["drop", "supply", "price", "limit", "royaltyBps", "startTimeMs", "metadata"] },
  { op: "buy_drop", fields: ["drop", "maxPrice", "creator"] },
  { op: "list_item", fields: ["drop", "serial", "price"] },
  { op: "cancel_listing", fields: ["drop", "serial"] },
  { op: "buy_item", fields: ["drop", "serial", "maxPrice"] },
  { op: "transfer_item", fields: ["drop", "serial", "to"] },
];

/** The two numbers of buy_drop. The first encodes only drop. In the second, a boolean says whether creator follows. */
const UNBOUNDED_BUY_DROP = 5;
const BOUNDED_BUY_DROP = 10;

const DEFAULTS: Record<string, unknown> = { limit: 0, royaltyBps: 0, startTimeMs: 0, metadata: "" };

function encodeField(name: string, value: unknown): Uint8Array {
  if (name === "publicKey") return decodeHex(name, value, PUBLIC_KEY_BYTES);
  if (name !== "metadata") return encodeVarint(convertUint64(name, value));
  if (typeof value !== "string") throw new TypeError(`metadata has type ${typeof value}, expected string`);
  const bytes = utf8ToBytes(value);
  if (bytes.length > MAX_METADATA_BYTES) {
    throw new RangeError(`metadata has ${bytes.length} bytes, expected at most ${MAX_METADATA_BYTES}`);
  }
  return encodeBytes(bytes);
}

/** Returns the first rules version that accepts operation. */
export function getRequiredRules(operation: Operation): number {
  if (operation.op !== "buy_drop") return 1;
  return convertUint64("maxPrice", operation.maxPrice) === ANY_PRICE && operation.creator === undefined ? 1 : 2;
}

function encodePurchase(purchase: Operation & { op: "buy_drop" }): Uint8Array {
  const { drop, maxPrice, creator } = purchase;
  const hasCreator = creator !== undefined;
  if (getRequiredRules(purchase) === 1)
    return concatBytes(Uint8Array.of(UNBOUNDED_BUY_DROP), encodeField("drop", drop));
  return concatBytes(
    Uint8Array.of(BOUNDED_BUY_DROP, Number(hasCreator)),
    encodeField("drop", drop),
    encodeField("maxPrice", maxPrice),
    ...(hasCreator ? [encodeField("creator", creator)] : []),
  );
}

function readBoundedPurchase(reader: Reader): Operation<bigint> {
  const hasCreator = reader.readNumber(1) === 1;
  const purchase = { op: "buy_drop", drop: reader.readVarint(), maxPrice: reader.readVarint() } as const;
  return hasCreator ? { ...purchase, creator: reader.readVarint() } : purchase;
}

/** Throws on an unknown field, so that a misspelt optional field does not silently take its default. */
export function encodeOperation(operation: Operation): Uint8Array {
  const { op, ...fields } = operation;
  const values: Record<string, unknown> = fields;
  const layout = LAYOUTS.find((candidate) => candidate.op === op);
  if (!layout) throw new RangeError(`op=${op}, expected one of ${LAYOUTS.map((candidate) => candidate.op).join(", ")}`);
  const unknownField = Object.keys(values).find((name) => !layout.fields.includes(name));
  if (unknownField) throw new RangeError(`${op} has no field ${unknownField}, expected ${layout.fields.join(", ")}`);
  if (operation.op === "buy_drop") return encodePurchase(operation);
  return concatBytes(
    Uint8Array.of(LAYOUTS.indexOf(layout) + 1),
    ...layout.fields.map((name) => encodeField(name, values[name] ?? DEFAULTS[name])),
  );
}

/** Reads a drop's metadata as text, in which invalid UTF-8 is replaced. */
export function readMetadata(reader: Reader): string {
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(reader.readBytes(MAX_METADATA_BYTES));
}

export function readOperation(reader: Reader): Operation<bigint> {
  const number = reader.readByte();
  if (number === UNBOUNDED_BUY_DROP) return { op: "buy_drop", drop: reader.readVarint(), maxPrice: ANY_PRICE };
  if (number === BOUNDED_BUY_DROP) return readBoundedPurchase(reader);
  const layout = LAYOUTS[number - 1] ?? reader.rejectInput(`unknown operation ${number}`);
  const operation: Record<string, unknown> = { op: layout.op };
  for (const name of layout.fields) {
    if (name === "publicKey") operation[name] = bytesToHex(reader.readFixed(PUBLIC_KEY_BYTES));
    else operation[name] = name === "metadata" ? readMetadata(reader) : reader.readVarint();
  }
  return operation as Operation<bigint>;
}
