import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";
import { flattenObject } from "../options.js";
import type { Definition, Layout } from "./definition.js";
import { DEFINITIONS, type Operation, type Permission } from "./definitions.generated.js";
import { encodeField, getField, readField, type Values } from "./field.js";
import { convertUint64, encodeVarint, Reader } from "./wire.js";

export type { Operation, Permission };

/**
 * The only maxPrice of buy_drop that rules version 1 accepts. Whoever creates a drop sets its price, so use
 * ANY_PRICE only after a read has shown the drop, whose terms never change.
 */
export const ANY_PRICE = 2n ** 64n - 1n;

/** The dailyLimit of a key that may spend any amount. */
export const NO_DAILY_LIMIT = 2n ** 64n - 1n;

/** A key that signs alone, but only within its limits. It cannot change keys. */
export interface LimitedKey<N = bigint> {
  key: string;
  permissions: readonly Permission[];
  /** The most that the fees, amounts and maxPrices signed by key add up to in one UTC day. */
  dailyLimit: N;
  /** The Unix time from which key is expired, or 0 for never. */
  endTimeMs?: N;
}

/** An operation that this version cannot decode, because later rules define it. payload is hexadecimal. */
export interface UnknownOperation {
  op: "unknown";
  payload: string;
}

/** Returns the definition of op, which is empty for "atomic" and "unknown". */
export function getDefinition(op: string): Partial<Definition> {
  return Object.hasOwn(DEFINITIONS, op) ? DEFINITIONS[op as Operation["op"]] : {};
}

const listNames = ({ fields, options = [] }: Layout) => [...fields, ...options];

const listFields = (op: string) => [...new Set(getDefinition(op).layouts?.flatMap(listNames))];

/** Returns operation as a plain object. It may be an instance of a class, whose fields may be getters. */
export function flattenOperation(operation: Operation): Operation {
  if (Object.getPrototypeOf(operation) === Object.prototype) return operation;
  return flattenObject(operation, ["op", ...listFields(operation.op)]);
}

/** Reports whether the optional field name belongs into the encoding. */
function isPresent(values: Values, name: string): boolean {
  const { isBound, hasFlag } = getField(name);
  if (isBound) return convertUint64(name, values[name]) !== ANY_PRICE;
  // The encoding of 0, false and every empty value is one zero byte.
  return values[name] !== undefined && (hasFlag ?? encodeField(name, values[name]).some(Boolean));
}

/** Returns the last layout that adds a present field or option to its predecessor, or else the first. */
function selectLayout({ layouts }: Definition, values: Values): Layout {
  return layouts.reduce((selected, layout, index) => {
    const previousNames = listNames(layouts[index - 1] ?? selected);
    const addedNames = (layout.options ?? layout.fields).filter((name) => !previousNames.includes(name));
    return addedNames.some((name) => isPresent(values, name)) ? layout : selected;
  });
}

/** Throws on an unknown or null field, so that an optional field does not silently take its default. */
function findLayout({ op, ...values }: Operation): Layout {
  const names = Object.keys(DEFINITIONS);
  if (!names.includes(op)) throw new RangeError(`op=${op}, expected one of ${names.join(", ")}`);
  const fields = listFields(op);
  const unknownField = Object.keys(values).find((name) => !fields.includes(name));
  if (unknownField) throw new RangeError(`${op} has no field ${unknownField}, expected ${fields.join(", ")}`);
  const nullField = fields.find((name) => (values as Values)[name] === null);
  if (nullField) throw new RangeError(`${op} has ${nullField}=null, expected a value`);
  return selectLayout(DEFINITIONS[op], values);
}

/** Returns the first rules version that accepts operation. */
export function getRequiredRules(operation: Operation): number {
  return findLayout(flattenOperation(operation)).rules;
}

function makePresenceMask(options: string[], values: Values): bigint {
  return options.reduce((mask, name, bit) => (isPresent(values, name) ? mask | (1n << BigInt(bit)) : mask), 0n);
}

export function encodeOperation(operation: Operation): Uint8Array {
  operation = flattenOperation(operation);
  const { prefix, fields, options } = findLayout(operation);
  const values: Values = { ...operation };
  const { defaults = [] } = DEFINITIONS[operation.op];
  const encodeValue = (name: string) =>
    values[name] === undefined && defaults.includes(name) ? Uint8Array.of(0) : encodeField(name, values[name]);
  return concatBytes(
    Uint8Array.from(prefix),
    ...fields.map(encodeValue),
    ...(options ? [encodeVarint(makePresenceMask(options, values))] : []),
    ...(options ?? []).filter((name) => isPresent(values, name)).map(encodeValue),
  );
}

const LAYOUTS = Object.entries(DEFINITIONS).flatMap(([op, definition]) =>
  definition.layouts.map((layout, index) => {
    const boundNames = definition.layouts.flatMap(listNames).filter((name) => getField(name).isBound);
    const previousNames = listNames(definition.layouts[index - 1] ?? layout);
    const addedOptions = (layout.options ?? []).filter((name) => !previousNames.includes(name));
    return { op, layout, boundNames, addedOptions };
  }),
);

/** Accepts what the ledger accepts. Unlike isPresent, that includes an option whose bound is ANY_PRICE. */
function readValues(reader: Reader, { layout, boundNames, addedOptions }: (typeof LAYOUTS)[number]): Values {
  const values: Values = {};
  reader.readFixed(layout.prefix.length);
  for (const name of layout.fields) values[name] = readField(reader, name);
  for (const name of boundNames) values[name] ??= ANY_PRICE;
  if (!layout.options) return values;
  const mask = reader.readVarint();
  const options = layout.options.filter((_, bit) => (mask >> BigInt(bit)) & 1n);
  for (const name of options) {
    const [value, encoding] = reader.captureBytes(() => readField(reader, name));
    if (!getField(name).hasFlag && !encoding.some(Boolean)) reader.rejectInput(`option ${name} is empty`);
    values[name] = value;
  }
  const isNeeded = addedOptions.length === 0 || addedOptions.some((name) => options.includes(name));
  if (mask >> BigInt(layout.options.length) > 0n || !isNeeded)
    reader.rejectInput("the mask has an unknown option, or belongs to an earlier layout");
  return values;
}

/** Returns an UnknownOperation if no layout describes payload. */
export function decodeOperation(payload: Uint8Array): Operation<bigint> | UnknownOperation {
  const found = LAYOUTS.find(({ layout }) => layout.prefix.every((byte, index) => payload[index] === byte));
  try {
    return Reader.decodeAll("operation", payload, (reader) => {
      const entry = found ?? reader.rejectInput("unknown prefix");
      return { op: entry.op, ...readValues(reader, entry) } as Operation<bigint>;
    });
  } catch (error) {
    if (!(error instanceof InvalidProofError)) throw error;
    return { op: "unknown", payload: bytesToHex(payload) };
  }
}

/** Reports whether the result executed of decodeOperation means the same as expected, in any of its encodings. */
export function isEqualOperation(executed: Operation<bigint> | UnknownOperation, expected: Operation): boolean {
  if (executed.op !== expected.op) return false;
  const encoding = encodeOperation(expected);
  try {
    return equalBytes(encodeOperation(executed), encoding);
  } catch (error) {
    // The ledger executes values that no caller can express, such as an unknown permission.
    if (error instanceof RangeError) return false;
    throw error;
  }
}

/** Returns a deep copy. Unlike structuredClone, it accepts the proxies of a user interface's state. */
export function copyOperation(operation: Operation): Operation {
  const fields = listFields(operation.op);
  const copyValue = (value: unknown, name: string): unknown => {
    if (Array.isArray(value)) return value.map((element) => copyValue(element, name));
    if (typeof value !== "object" || value === null) return value;
    const members = fields.includes(name) ? (getField(name).members ?? []) : [];
    const names = members.map(([member]) => member);
    return copyEntries(flattenObject(value, names));
  };
  const copyEntries = (source: object): object =>
    Object.fromEntries(Object.entries(source).map(([name, value]) => [name, copyValue(value, name)]));
  return copyEntries(flattenOperation(operation)) as Operation;
}
