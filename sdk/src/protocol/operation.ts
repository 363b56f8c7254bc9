import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { PUBLIC_KEY_BYTES } from "./key.js";
import { convertUint64, decodeHex, encodeBytes, encodeVarint, type Reader, type Uint64 } from "./wire.js";

const MAX_METADATA_BYTES = 512;

/** The action of a transaction, with integers of type N. publicKey is hexadecimal. */
export type Operation<N = Uint64> =
  | { op: "transfer"; to: N; amount: N }
  | { op: "create_account"; publicKey: string }
  | { op: "rotate_key"; publicKey: string }
  | { op: "create_drop"; drop: N; supply: N; price: N; limit?: N; royaltyBps?: N; startTimeMs?: N; metadata?: string }
  | { op: "buy_drop"; drop: N }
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
  { op: "buy_drop", fields: ["drop"] },
  { op: "list_item", fields: ["drop", "serial", "price"] },
  { op: "cancel_listing", fields: ["drop", "serial"] },
  { op: "buy_item", fields: ["drop", "serial", "maxPrice"] },
  { op: "transfer_item", fields: ["drop", "serial", "to"] },
];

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

/** Throws on an unknown field, so that a misspelt optional field does not silently take its default. */
export function encodeOperation(operation: Operation): Uint8Array {
  const { op, ...fields } = operation;
  const values: Record<string, unknown> = fields;
  const layout = LAYOUTS.find((candidate) => candidate.op === op);
  if (!layout) throw new RangeError(`op=${op}, expected one of ${LAYOUTS.map((candidate) => candidate.op).join(", ")}`);
  const unknownField = Object.keys(values).find((name) => !layout.fields.includes(name));
  if (unknownField) throw new RangeError(`${op} has no field ${unknownField}, expected ${layout.fields.join(", ")}`);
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
  const layout = LAYOUTS[number - 1] ?? reader.rejectInput(`unknown operation ${number}`);
  const operation: Record<string, unknown> = { op: layout.op };
  for (const name of layout.fields) {
    if (name === "publicKey") operation[name] = bytesToHex(reader.readFixed(PUBLIC_KEY_BYTES));
    else operation[name] = name === "metadata" ? readMetadata(reader) : reader.readVarint();
  }
  return operation as Operation<bigint>;
}
