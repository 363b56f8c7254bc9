// The body of transaction format 4, whose operations all take effect or none does. It needs rules version 4.
import { concatBytes } from "@noble/hashes/utils.js";
import { encodeAccountKey, readAccountKey } from "./key.js";
import { decodeOperation, encodeOperation, getDefinition, type Operation, type UnknownOperation } from "./operation.js";
import { convertUint64, encodeBytes, encodeList, encodeVarint, type Reader, type Uint64 } from "./wire.js";

export const ATOMIC_FORMAT = 4;
export const MAX_TRANSACTION_BYTES = 1024;
export const MAX_PARTY_KEYS = 4;
const MAX_PARTIES = 4;
export const MAX_STEPS = 16;

/** An account that signs an atomic transaction with all of publicKeys, and consumes nonce. */
export interface Party {
  readonly account: bigint;
  readonly nonce: bigint;
  readonly publicKeys: readonly string[];
}

/** One operation of an atomic transaction, whose sender is account. */
export interface Step<O = Operation<bigint>, N = bigint> {
  readonly account: N;
  readonly operation: O;
}

/** The Transaction.operation of an atomic transaction. The first party is Transaction.account. */
export interface AtomicOperation<O = Operation<bigint>> {
  readonly op: "atomic";
  readonly parties: readonly Party[];
  readonly steps: readonly Step<O>[];
}

/** Returns the first reason for which the ledger rejects the structure of an atomic transaction, or undefined. */
function findDefect({ parties, steps }: AtomicOperation<Operation | UnknownOperation>): string | undefined {
  if (steps.length < 1 || steps.length > MAX_STEPS) return `${steps.length} operations, expected 1 to ${MAX_STEPS}`;
  if (parties.length > MAX_PARTIES) return `${parties.length} parties, expected 1 to ${MAX_PARTIES}`;
  const accounts = parties.map(({ account }) => account);
  for (const [index, { account, publicKeys }] of parties.entries()) {
    if (accounts.indexOf(account) !== index) return `account ${account} is a party twice`;
    if (!steps.some((step) => step.account === account)) return `account ${account} has no operation`;
    if (publicKeys.length < 1 || publicKeys.length > MAX_PARTY_KEYS)
      return `account ${account} has ${publicKeys.length} keys, expected 1 to ${MAX_PARTY_KEYS}`;
    if (new Set(publicKeys).size < publicKeys.length) return `account ${account} has a key twice`;
  }
  const unsigned = steps.find(({ account }) => !accounts.includes(account));
  return unsigned && `account ${unsigned.account} has an operation but is not a party`;
}

/** Encodes the fields from the first party's keys to the operations, or throws RangeError. */
export function encodeAtomic(parties: readonly Party[], inputSteps: readonly Step<Operation, Uint64>[]): Uint8Array {
  const steps = inputSteps.map(({ account, operation }) => ({ account: convertUint64("account", account), operation }));
  const defect = findDefect({ op: "atomic", parties, steps });
  if (defect) throw new RangeError(`invalid atomic transaction: ${defect}`);
  const exclusive = steps.find(({ operation }) => getDefinition(operation.op).isExclusive);
  if (exclusive && steps.length > 1)
    throw new RangeError(`${exclusive.operation.op} must be the only operation of its transaction`);
  const encodeKeys = (party: Party) => encodeList(party.publicKeys, (key) => encodeAccountKey("publicKey", key));
  return concatBytes(
    ...parties.slice(0, 1).map(encodeKeys),
    encodeList(parties.slice(1), (party) =>
      concatBytes(encodeVarint(party.account), encodeVarint(party.nonce), encodeKeys(party)),
    ),
    encodeList(steps, ({ account, operation }) => {
      const partyIndex = parties.findIndex((party) => party.account === account);
      return concatBytes(encodeVarint(partyIndex), encodeBytes(encodeOperation(operation)));
    }),
  );
}

/** The inverse of encodeAtomic. account and nonce are those of the first party. */
export function readAtomic(
  reader: Reader,
  account: bigint,
  nonce: bigint,
): AtomicOperation<Operation<bigint> | UnknownOperation> {
  const readKeys = () => reader.readList(MAX_PARTY_KEYS, () => readAccountKey(reader));
  const readParty = () => ({ account: reader.readVarint(), nonce: reader.readVarint(), publicKeys: readKeys() });
  const parties = [{ account, nonce, publicKeys: readKeys() }, ...reader.readList(MAX_PARTIES - 1, readParty)];
  const steps = reader.readList(MAX_STEPS, () => ({
    account: reader.readChoice(parties).account,
    operation: decodeOperation(reader.readBytes(MAX_TRANSACTION_BYTES)),
  }));
  const atomic = { op: "atomic", parties, steps } as const;
  const defect = findDefect(atomic);
  return defect ? reader.rejectInput(defect) : atomic;
}
