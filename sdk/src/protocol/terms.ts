// Drops with their terms, allow lists and sets. internal/market/terms.go specifies the records.
import {
  decodeCounter,
  decodeDrop,
  decodeRecord,
  DROP_TABLE,
  FIELDS,
  makeKey,
  type DependentQuery,
  type Drop,
  type Query,
  type Terms,
} from "./query.js";
import { convertUint64, type Uint64 } from "./wire.js";

const TERMS_FIELD = 64;
const ALLOWED_BUYER_FIELD = 65;
const SET_FIELD = 66;
const MAX_SET_DROPS = 100;
export const MAX_ROYALTY_PAYEES = 8;

/** A group of one creator's drops, in the order of their creation. */
export interface DropSet {
  readonly creator: bigint;
  readonly drops: readonly bigint[];
}

export const makeTermsKey = (drop: bigint): Uint8Array => makeKey(DROP_TABLE, drop, TERMS_FIELD);

export function decodeTerms(value: Uint8Array): { creator: bigint; terms: Terms } | null {
  return decodeRecord("terms", value, (reader) => {
    const creator = reader.readVarint();
    const readPayee = () => ({ account: reader.readVarint(), bps: reader.readVarint() });
    const royaltyPayees = reader.readList(MAX_ROYALTY_PAYEES, readPayee);
    const saleOnly = reader.readNumber(1) === 1;
    const [minRoyalty, presaleStartTimeMs] = [reader.readVarint(), reader.readVarint()];
    const terms = {
      ...(royaltyPayees.length > 0 && { royaltyPayees }),
      ...(saleOnly && { saleOnly }),
      ...(minRoyalty > 0n && { minRoyalty }),
      ...(reader.readNumber(1) === 1 && { authority: reader.readVarint() }),
      ...(reader.readNumber(1) === 1 && { presalePrice: reader.readVarint(), presaleStartTimeMs }),
      ...(reader.readNumber(1) === 1 && { set: reader.readVarint() }),
    };
    return { creator, terms };
  });
}

export function queryDrop(drop: Uint64): DependentQuery<Drop | null> {
  const id = convertUint64("drop", drop);
  return {
    message: { target: { case: "drop", value: id } },
    keys: [makeKey(DROP_TABLE, id, FIELDS.record), makeKey(DROP_TABLE, id, FIELDS.minted)],
    decodeValues(value, counter) {
      const record = decodeDrop(value);
      return record && { ...record.terms, minted: decodeCounter(counter) };
    },
    applyReferences: (decoded, readReference, value) =>
      decoded && decodeDrop(value)?.mayHaveTerms
        ? { ...decoded, ...decodeTerms(readReference(makeTermsKey(id)))?.terms }
        : decoded,
    applyTime: (decoded) => decoded,
  };
}

/** Selects whether account may buy in the presale of drop. */
export function queryAllowListEntry(drop: Uint64, account: Uint64): Query<boolean> {
  const id = { drop: convertUint64("drop", drop), account: convertUint64("account", account) };
  return {
    message: { target: { case: "allowListEntry", value: id } },
    keys: [makeKey(DROP_TABLE, id.drop, ALLOWED_BUYER_FIELD, id.account)],
    decodeValues: (value) => decodeRecord("allow list entry", value, (reader) => reader.readNumber(1)) === 1,
  };
}

export function querySet(set: Uint64): Query<DropSet | null> {
  const id = convertUint64("set", set);
  return {
    message: { target: { case: "set", value: id } },
    keys: [makeKey(DROP_TABLE, id, SET_FIELD)],
    decodeValues: (value) =>
      decodeRecord("set", value, (reader) => ({
        creator: reader.readVarint(),
        drops: reader.readList(MAX_SET_DROPS, () => reader.readVarint()),
      })),
  };
}
