// A limit on the bytes of a response does not bound its memory: an empty element has 2 bytes, and takes hundreds once it
// is decoded. The Go client has the same limits.
import { fromBinary, ScalarType, type DescMessage, type MessageShape } from "@bufbuild/protobuf";
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";

/** Admits 1,024 answers with two proofs each. */
const MAX_MESSAGE_BYTES = 16 << 20;
/** Bounds the JSON of an error or of the end of a stream. */
const MAX_ERROR_BYTES = 64 << 10;
/** Bounds the cost of a message. A byte of packed numbers costs 1, and any other list element ELEMENT_COST. */
const MAX_COST = 1 << 20;
const ELEMENT_COST = 16;
/** Exceeds the nesting of every response. */
const MAX_DEPTH = 16;
const PREFIX_LENGTH = 5;

/** Returns the cost of the lists in bytes. It throws for a wire type that would make the decoder read other fields. */
function computeCost(bytes: Uint8Array, schema: DescMessage, depth = 0): number {
  if (depth > MAX_DEPTH) return Infinity;
  const reader = new BinaryReader(bytes);
  let cost = 0;
  while (reader.pos < reader.len && cost <= MAX_COST) {
    const [number, wireType] = reader.tag();
    const content = wireType === WireType.LengthDelimited ? reader.bytes() : void reader.skip(wireType, number);
    const field = schema.fields.find((candidate) => candidate.number === number);
    if (!field) continue;
    const isPacked = field.fieldKind === "list" && field.packed;
    const isDelimited = !!field.message || field.scalar === ScalarType.BYTES || field.scalar === ScalarType.STRING;
    if (!isPacked && isDelimited !== !!content)
      throw new RangeError(`field ${field.name} of a response has wire type ${wireType}`);
    if (field.fieldKind === "list") cost += isPacked ? (content?.length ?? 1) : ELEMENT_COST;
    if (field.message && content) cost += computeCost(content, field.message, depth + 1);
  }
  return cost;
}

/** Returns the offset after the last whole field of bytes, the start of a message. */
function findLastFieldEnd(bytes: Uint8Array): number {
  const reader = new BinaryReader(bytes);
  let endOffset = 0;
  try {
    for (; reader.pos < reader.len; endOffset = reader.pos) {
      const [number, wireType] = reader.tag();
      reader.skip(wireType, number);
    }
  } catch {
    // The field at endOffset is incomplete.
  }
  return endOffset;
}

/** Divides a response body into its messages, and passes each on only after it has checked the limits. */
export class ResponseLimiter {
  private chunks: Uint8Array[] = [];
  private byteCount = 0;
  /** The length of the next envelope of a stream with its prefix, once that is known. */
  private envelopeLength: number | undefined;

  /** A body of the kind "error" is JSON, and one of the kind "stream" a sequence of Connect envelopes. */
  constructor(
    private readonly schema: DescMessage,
    private readonly kind: "unary" | "stream" | "error",
  ) {}

  /** Returns the envelopes that chunk completes. */
  addChunk(chunk: Uint8Array): Uint8Array[] {
    this.chunks.push(chunk);
    this.byteCount += chunk.length;
    if (this.kind !== "stream") checkLength(this.byteCount, this.kind === "error");
    const envelopes = [];
    while (this.kind === "stream" && this.byteCount >= (this.envelopeLength ?? PREFIX_LENGTH)) {
      const bytes = this.joinChunks();
      const length = new DataView(bytes.buffer, bytes.byteOffset).getUint32(1);
      checkLength(length, bytes[0] !== 0);
      this.envelopeLength = PREFIX_LENGTH + length;
      if (bytes.length < this.envelopeLength) break;
      if (bytes[0] === 0) this.checkCost(bytes.subarray(PREFIX_LENGTH, this.envelopeLength));
      envelopes.push(bytes.subarray(0, this.envelopeLength));
      this.chunks = [bytes.subarray(this.envelopeLength)];
      this.byteCount -= this.envelopeLength;
      this.envelopeLength = undefined;
    }
    return envelopes;
  }

  /** Returns the rest of the body. */
  finishBody(): Uint8Array {
    const bytes = this.joinChunks();
    if (this.kind === "unary") this.checkCost(bytes);
    // Connect would report this with the code of a rejected request.
    if (this.kind === "stream" && bytes.length > 0) throw new RangeError("the stream ends inside a message");
    return bytes;
  }

  /** Returns the whole fields of the message that is arriving, or undefined if they are malformed or exceed a limit. */
  decodePartialMessage<Schema extends DescMessage>(schema: Schema): MessageShape<Schema> | undefined {
    const body = this.joinChunks();
    if (this.kind === "error" || (this.kind === "stream" && body[0] !== 0)) return undefined;
    const bytes = body.subarray(this.kind === "stream" ? PREFIX_LENGTH : 0);
    const fields = bytes.subarray(0, findLastFieldEnd(bytes));
    try {
      this.checkCost(fields);
      return fromBinary(schema, fields, { readUnknownFields: false });
    } catch {
      return undefined;
    }
  }

  private joinChunks(): Uint8Array {
    if (this.chunks.length === 1 && this.chunks[0]) return this.chunks[0];
    const bytes = new Uint8Array(this.byteCount);
    this.chunks.reduce((offset, chunk) => (bytes.set(chunk, offset), offset + chunk.length), 0);
    this.chunks = [bytes];
    return bytes;
  }

  private checkCost(message: Uint8Array): void {
    if (computeCost(message, this.schema) <= MAX_COST) return;
    throw new RangeError(
      `a response has more than ${MAX_COST / ELEMENT_COST} list elements or ${MAX_COST} bytes of numbers`,
    );
  }
}

function checkLength(byteCount: number, isJson: boolean): void {
  const limit = isJson ? MAX_ERROR_BYTES : MAX_MESSAGE_BYTES;
  if (byteCount > limit) throw new RangeError(`a response message exceeds ${limit} bytes`);
}
