// The canonical encoding: shortest-form unsigned LEB128 integers, and length-prefixed byte strings.
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError } from "../errors.js";

/** The version of every signed and hashed format. */
export const FORMAT_VERSION = 1;
export const HASH_BYTES = 32;
const MAX_UINT64 = 2n ** 64n - 1n;

/** An unsigned 64-bit argument. A number must be a safe integer. */
export type Uint64 = bigint | number;

/** Returns value as a bigint, or throws a RangeError that includes name. */
export function convertUint64(name: string, value: unknown): bigint {
  const converted = Number.isSafeInteger(value) ? BigInt(value as number) : value;
  if (typeof converted !== "bigint" || converted < 0n || converted > MAX_UINT64) {
    const actual = typeof value === "string" ? `${JSON.stringify(value)} is a string` : String(value);
    throw new RangeError(`${name}=${actual}, expected a safe integer or a bigint from 0 to 2^64-1`);
  }
  return converted;
}

/** Returns the byteCount bytes of the hexadecimal text, or throws a RangeError that includes name. */
export function decodeHex(name: string, text: unknown, byteCount: number): Uint8Array {
  if (typeof text !== "string" || text.length !== 2 * byteCount || !/^[0-9a-f]*$/i.test(text)) {
    throw new RangeError(`${name} is not a string of ${2 * byteCount} hexadecimal digits`);
  }
  return hexToBytes(text);
}

export function encodeVarint(value: Uint64): Uint8Array {
  const bytes = [];
  let remaining = BigInt(value);
  for (; remaining >= 0x80n; remaining >>= 7n) bytes.push(Number(remaining & 0x7fn) | 0x80);
  return Uint8Array.of(...bytes, Number(remaining));
}

export function encodeBytes(bytes: Uint8Array): Uint8Array {
  return concatBytes(encodeVarint(bytes.length), bytes);
}

export function encodeList<T>(elements: readonly T[], encode: (element: T) => Uint8Array): Uint8Array {
  return concatBytes(encodeVarint(elements.length), ...elements.map(encode));
}

/** A DataView of a new array would cost an allocation outside the heap. */
const bigEndianBytes = new Uint8Array(8);
const bigEndianView = new DataView(bigEndianBytes.buffer);

export function encodeBigEndian(value: bigint): Uint8Array {
  bigEndianView.setBigUint64(0, value);
  return bigEndianBytes.slice();
}

/** Reports whether data has expected from offset on. Its time depends on the bytes, so they must be public. */
export function hasBytesAt(data: Uint8Array, offset: number, expected: Uint8Array): boolean {
  for (let index = 0; index < expected.length; index++) if (data[offset + index] !== expected[index]) return false;
  return true;
}

/** Decodes untrusted bytes. Every method throws InvalidProofError on a malformed encoding. */
export class Reader {
  private offset = 0;

  private constructor(
    private readonly format: string,
    private readonly data: Uint8Array,
  ) {}

  /** Returns the result of read, which must consume all of data. format names the data in errors. */
  static decodeAll<T>(format: string, data: Uint8Array, read: (reader: Reader) => T): T {
    const reader = new Reader(format, data);
    const value = read(reader);
    if (reader.hasInput()) reader.rejectInput(`${data.length - reader.offset} trailing bytes`);
    return value;
  }

  rejectInput(reason: string): never {
    throw new InvalidProofError(`malformed ${this.format} at byte ${this.offset}: ${reason}`);
  }

  /** Returns the result of read with the bytes that it consumed. */
  captureBytes<T>(read: () => T): [T, Uint8Array] {
    const start = this.offset;
    return [read(), this.data.subarray(start, this.offset)];
  }

  get consumedCount(): number {
    return this.offset;
  }

  getConsumedBytes(): Uint8Array {
    return this.data.subarray(0, this.offset);
  }

  hasInput(): boolean {
    return this.offset < this.data.length;
  }

  readByte(): number {
    return this.data[this.offset++] ?? this.rejectInput("unexpected end");
  }

  /** Consumes the next byte if it is marker, and reports whether it was. */
  readMarker(marker: number): boolean {
    const isPresent = this.data[this.offset] === marker;
    if (isPresent) this.offset++;
    return isPresent;
  }

  /** Consumes the next bytes if they are expected, and reports whether they were. */
  skipBytes(expected: Uint8Array): boolean {
    const isPresent = hasBytesAt(this.data, this.offset, expected);
    if (isPresent) this.offset += expected.length;
    return isPresent;
  }

  readFixed(byteCount: number): Uint8Array {
    if (byteCount > this.data.length - this.offset) this.rejectInput(`expected ${byteCount} more bytes`);
    return this.data.subarray(this.offset, (this.offset += byteCount));
  }

  /** Reads all but the last suffixLength bytes. */
  readRemainder(suffixLength = 0): Uint8Array {
    return this.readFixed(Math.max(this.data.length - this.offset - suffixLength, 0));
  }

  readHash(): Uint8Array {
    return this.readFixed(HASH_BYTES);
  }

  readBigEndian(): bigint {
    bigEndianBytes.set(this.readFixed(8));
    return bigEndianView.getBigUint64(0);
  }

  readVarint(): bigint {
    return BigInt(this.readInteger());
  }

  /** Reads a varint, which is a number if it has at most 49 bits. Arithmetic on a bigint allocates. */
  private readInteger(): number | bigint {
    let [low, high] = [0, 0];
    for (let index = 0, scale = 1; index < 10; index++) {
      const byte = this.readByte();
      if (index === 7) scale = 1;
      if (index < 7) low += (byte & 0x7f) * scale;
      else high += (byte & 0x7f) * scale;
      scale *= 0x80;
      if (byte >= 0x80) continue;
      if ((byte === 0 && index > 0) || high >= 2 ** (64 - 49)) break;
      return high === 0 ? low : (BigInt(high) << 49n) | BigInt(low);
    }
    return this.rejectInput("non-canonical integer");
  }

  readNumber(limit: number): number {
    const firstByte = this.data[this.offset] ?? 0x80;
    const value = firstByte < 0x80 ? this.readByte() : this.readInteger();
    return value <= limit ? Number(value) : this.rejectInput(`integer ${value} exceeds ${limit}`);
  }

  /** Reads an index into choices. */
  readChoice<T>(choices: readonly T[]): T {
    return choices[this.readNumber(choices.length - 1)] as T;
  }

  readList<T>(maxLength: number, read: () => T): T[] {
    return Array.from({ length: this.readNumber(maxLength) }, read);
  }

  readBytes(maxLength: number): Uint8Array {
    return this.readFixed(this.readNumber(maxLength));
  }

  readVersion(): void {
    const version = this.readByte();
    if (version !== FORMAT_VERSION) this.rejectInput(`version ${version}, expected ${FORMAT_VERSION}`);
  }
}
