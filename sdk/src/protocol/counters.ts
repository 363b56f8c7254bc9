// The records that prove a history or an inventory complete. internal/market/counters.go specifies them.
import { ACCOUNT_TABLE, DROP_TABLE, GLOBAL_TABLE, makeKey } from "./query.js";
import { Reader } from "./wire.js";

/** The rules version that introduced the counters. */
export const COUNTER_RULES = 6;
const COUNTERS_FIELD = 128;
export const COUNTER_STATUS_KEY = makeKey(GLOBAL_TABLE, 0n, 8);

export function makeAccountCountersKey(account: bigint): Uint8Array {
  return makeKey(ACCOUNT_TABLE, account, COUNTERS_FIELD);
}

export function makeItemCountersKey(drop: bigint, serial: bigint): Uint8Array {
  return makeKey(DROP_TABLE, drop, COUNTERS_FIELD, serial);
}

function readNumbers(value: Uint8Array, count: number): bigint[] {
  return Reader.decodeAll("counters", value, (reader) => {
    const numbers = Array.from({ length: count }, () => (reader.hasInput() ? reader.readVarint() : 0n));
    reader.readRemainder(); // Later rules may append to the record.
    return numbers;
  });
}

/** Returns the number of events in the history with these options, from the counters of its account or item. */
export function countEvents(value: Uint8Array, withEarnings = false, withSponsored = false): bigint {
  const [party = 0n, , earner = 0n, sponsor = 0n, both = 0n] = readNumbers(value, 5);
  return (
    party + (withEarnings ? earner : 0n) + (withSponsored ? sponsor : 0n) + (withEarnings || withSponsored ? both : 0n)
  );
}

/** Returns the number of items of an account, less those that a genesis with COUNTER_RULES gave it. */
export function countItems(value: Uint8Array): bigint {
  const [, zigzag = 0n] = readNumbers(value, 2);
  return (zigzag >> 1n) ^ -(zigzag & 1n);
}

/** Decodes the value of COUNTER_STATUS_KEY. firstHeight is that of the first counted event, if there is one. */
export function decodeCounterStatus(value: Uint8Array): { firstHeight: bigint | undefined; hasItemCounts: boolean } {
  const [firstHeight, hasItemCounts] = readNumbers(value, 2);
  return { firstHeight: value.length > 0 ? firstHeight : undefined, hasItemCounts: hasItemCounts === 1n };
}
