// Values that the ledger may accept for good, but that are almost certainly not what the caller meant.
import { hexToBytes } from "@noble/hashes/utils.js";
import { hasPrimeOrSmallOrder } from "./ed25519.js";
import { getField } from "./field.js";
import { getDefinition, type Operation } from "./operation.js";
import { convertUint64, type Uint64 } from "./wire.js";

// The years 2001 to 5138. The present in seconds is below that range, and in microseconds above it.
const MIN_PLAUSIBLE_TIME_MS = 10n ** 12n;
const MAX_PLAUSIBLE_TIME_MS = 10n ** 14n;
const NEVER = 2n ** 64n - 1n;

const SECONDS_PER_HOUR = 3600n;
const MINUTE_MS = 60_000n;
const HOUR_MS = 60n * MINUTE_MS;

const MISSING_VALUE_TEXTS = ["undefined", "null", "NaN", "[object Object]", "[object Promise]", "None", "<nil>"];

/** Matches what is drawn as nothing, or as a space although it is not U+0020. No property covers the listed symbols. */
const INVISIBLE_CHARACTER = /(?! )[\u{16fe4}\p{Cc}\p{Cf}\p{Z}\p{DI}\u2800\ufffc\u{13441}\u{13442}\u{1d159}]/u;

function checkUnixTime(name: string, value: unknown): void {
  const timeMs = convertUint64(name, value ?? 0);
  const expectation = "expected a Unix time in milliseconds";
  if (timeMs > 0n && timeMs < MIN_PLAUSIBLE_TIME_MS) {
    const year = new Date(Number(timeMs)).getUTCFullYear();
    throw new RangeError(`${name}=${timeMs} is in ${year}, ${expectation}, not in seconds or a duration`);
  }
  if (timeMs >= MAX_PLAUSIBLE_TIME_MS && timeMs !== NEVER)
    throw new RangeError(`${name}=${timeMs} is after the year 5000, ${expectation}, not in a smaller unit`);
}

/** Rejects a short delay that is whole hours if read as seconds, unless it is also whole minutes. */
function checkDuration(name: string, delayMs: bigint): void {
  if (delayMs < HOUR_MS && delayMs % SECONDS_PER_HOUR === 0n && delayMs % MINUTE_MS !== 0n) {
    const correction = `${delayMs / SECONDS_PER_HOUR} hours are ${delayMs * 1000n}`;
    throw new RangeError(
      `${name}=${delayMs} is only ${Number(delayMs) / 1000} s, expected milliseconds: ${correction}`,
    );
  }
}

function checkReference(reference: string): void {
  const field = `reference=${JSON.stringify(reference)}`;
  if (reference.trim() !== reference || INVISIBLE_CHARACTER.test(reference))
    throw new RangeError(
      `${field} has surrounding space or an invisible character, so a retry without it would pay again`,
    );
  if (reference.normalize() !== reference)
    throw new RangeError(
      `${field} is not in Unicode normalization form C, so a retry with identical-looking text would pay again`,
    );
  if (MISSING_VALUE_TEXTS.includes(reference))
    throw new RangeError(`${field} is the text of a missing value, expected the ID of the payment`);
}

/** Rejects half of a surrogate pair, which String.slice can leave and which would be signed as U+FFFD. */
function checkText(name: string, text: string): void {
  if (/\p{Cs}/u.test(text)) throw new RangeError(`${name} has an unpaired surrogate, expected whole characters`);
}

/** Leaves keys of small order and passkeys to the ledger, and malformed text to encodeOperation. */
function checkNewKey(name: string, publicKey: string): void {
  if (!/^[0-9a-f]{64}$/i.test(publicKey) || hasPrimeOrSmallOrder(hexToBytes(publicKey))) return;
  // The message omits the key, which may be a secret.
  throw new RangeError(`${name} belongs to no private key: it is mistyped, or is not a public key`);
}

/** Throws a RangeError that names the cause. Operation.Validate in Go has the same conditions for an operation. */
export function checkMistakes(operation: Operation, expiryMs: Uint64 | undefined): void {
  checkUnixTime("expiryMs", expiryMs);
  for (const [name, value] of Object.entries<unknown>(operation)) {
    const { type } = getField(name);
    if (type === "time") checkUnixTime(name, value);
    if (type === "duration" && value !== undefined) checkDuration(name, convertUint64(name, value));
    if (typeof value !== "string") continue;
    if (type === "text" || type === "reference") checkText(name, value);
    if (type === "reference") checkReference(value);
    if (type === "public_key" || (type === "key" && !getDefinition(operation.op).hasExistingKey))
      checkNewKey(name, value);
  }
}
