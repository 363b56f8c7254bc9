// The encodings of the fields of operations.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Field } from "./definition.js";
import { DEFINITIONS, FIELDS, type Permission } from "./definitions.generated.js";
import { encodeAccountKey, PUBLIC_KEY_BYTES, readAccountKey } from "./key.js";
import { convertUint64, decodeHex, encodeBytes, encodeList, encodeVarint, type Reader } from "./wire.js";

export type Values = Record<string, unknown>;

/** Returns the field name of operations, or a plain integer if there is none. */
export function getField(name: string): Field {
  return FIELDS[name] ?? { type: "integer" };
}

/** Bit 0 permits sponsoring, and bit N the operation whose first layout has the number N. */
const PERMISSION_BITS = new Map<string, number | undefined>([
  ["sponsor", 0],
  ...Object.entries(DEFINITIONS)
    .filter(([, { isGrantable }]) => isGrantable)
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
export function convertText(name: string, value: unknown, { maxLength = 0 } = getField(name)): Uint8Array {
  if (typeof value !== "string") throw new TypeError(`${name} has type ${typeof value}, expected string`);
  const bytes = utf8ToBytes(value);
  if (bytes.length > maxLength)
    throw new RangeError(`${name} has ${bytes.length} bytes, expected at most ${maxLength}`);
  return bytes;
}

/** Reads the text field name, in which invalid UTF-8 is replaced. */
export function readText(reader: Reader, name: string, { maxLength = 0 } = getField(name)): string {
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(reader.readBytes(maxLength));
}

function encodeElements(name: string, value: unknown, { maxLength = 0, members = [] }: Field): Uint8Array {
  const names = members.map(([member]) => member);
  const hasKnownMembers = (element: unknown) =>
    typeof element === "object" && element !== null && Object.keys(element).every((key) => names.includes(key));
  if (!Array.isArray(value) || value.length > maxLength || !value.every(hasKnownMembers))
    throw new RangeError(`${name} is not an array of at most ${maxLength} objects with ${names.join(", ")}`);
  return encodeList(value as Values[], (element) =>
    concatBytes(...members.map(([member, field]) => encodeField(`${name}.${member}`, element[member], field))),
  );
}

export function encodeField(name: string, value: unknown, field = getField(name)): Uint8Array {
  switch (field.type) {
    case "permissions":
      return encodePermissions(value);
    case "key":
      return encodeAccountKey(name, value);
    case "public_key":
      return decodeHex(name, value, PUBLIC_KEY_BYTES);
    case "text":
    case "reference":
      return encodeBytes(convertText(name, value, field));
    case "bytes":
      return encodeBytes(decodeHex(name, value, Math.min(String(value).length >> 1, field.maxLength ?? 0)));
    case "boolean":
      if (typeof value !== "boolean") throw new TypeError(`${name} has type ${typeof value}, expected boolean`);
      return encodeVarint(Number(value));
    case "list":
      return encodeElements(name, value, field);
    default:
      return encodeVarint(convertUint64(name, value));
  }
}

export function readField(reader: Reader, name: string, field = getField(name)): unknown {
  const { type, maxLength = 0, members = [] } = field;
  switch (type) {
    case "permissions":
      return readPermissions(reader);
    case "key":
      return readAccountKey(reader);
    case "public_key":
      return bytesToHex(reader.readFixed(PUBLIC_KEY_BYTES));
    case "text":
      return readText(reader, name, field);
    case "reference": {
      const [text, encoding] = reader.captureBytes(() => readText(reader, name, field));
      return equalBytes(encodeBytes(utf8ToBytes(text)), encoding) ? text : reader.rejectInput(`${name} is not UTF-8`);
    }
    case "bytes":
      return bytesToHex(reader.readBytes(maxLength));
    case "boolean":
      return reader.readChoice([false, true]);
    case "list":
      return reader.readList(maxLength, () =>
        Object.fromEntries(members.map(([member, memberField]) => [member, readField(reader, member, memberField)])),
      );
    default:
      return reader.readVarint();
  }
}
