import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { describeError } from "../errors.js";
import { hashInDomain } from "./hash.js";
import { convertUint64, decodeHex, encodeBytes, encodeVarint, FORMAT_VERSION, HASH_BYTES } from "./wire.js";

export const CHAIN_ID_BYTES = 16;
const BLS_KEY_BYTES = 96;
const ROLES = ["collectors", "consensus", "executors", "verifiers"] as const;
/** The parameters in the order in which the genesis hash covers them. */
const PARAMETERS = [
  "work",
  "fee",
  "chunk_transactions",
  "congestion_limit",
  "security_bits",
  "window_transactions",
  "window_bytes",
  "block_interval_ms",
  "clock_skew_ms",
];

/** The root of trust of a network. Hashes and keys are hexadecimal. */
export interface Genesis {
  readonly name: string;
  readonly hash: string;
  readonly chainId: string;
  readonly timeMs: bigint;
  /** The rules version and fee of epoch 0. Later epochs can have others. */
  readonly rulesVersion: number;
  readonly fee: bigint;
  /** The longest chain of dependent operations that an atomic transaction may have. */
  readonly congestionLimit: number;
  readonly accountCount: bigint;
  /** The sum of the balances at height 0, or 0 if the file does not state it. */
  readonly supply: bigint;
  readonly stateRoot: string;
  /** The threshold key of the consensus nodes. */
  readonly sealKey: string;
  /** The public seed of the account keys. Only a development network has one. */
  readonly developmentSeed: string | undefined;
  /** Set if a development genesis has old items, which no gateway lists. */
  readonly isAged: boolean;
  readonly nodeCounts: Readonly<Record<(typeof ROLES)[number], number>>;
}

type JsonObject = Partial<Record<string, unknown>>;

function convertObject(name: string, value: unknown): JsonObject {
  if (typeof value !== "object" || value === null) throw new TypeError(`${name} is not an object`);
  return value;
}

function convertText(name: string, value: unknown = ""): string {
  if (typeof value !== "string") throw new TypeError(`${name} is not a string`);
  return value;
}

function encodeMember(value: unknown): Uint8Array {
  const member = convertObject("a member", value);
  return concatBytes(
    ...["address", "site"].map((name) => encodeBytes(utf8ToBytes(convertText(name, member[name])))),
    decodeHex("node_key", member.node_key, 32),
    encodeVarint(convertUint64("cluster", member.cluster ?? 0)),
    ...["vote_key", "share_key"]
      .filter((name) => member[name])
      .map((name) => decodeHex(name, member[name], BLS_KEY_BYTES)),
  );
}

function encodeOptionalAccount(name: string, value: unknown, tag = 1): Uint8Array {
  return value === undefined ? Uint8Array.of(0) : Uint8Array.of(tag, ...encodeVarint(convertUint64(name, value)));
}

/** Encodes the parameters of money and the payout accounts, which the hash covers only if one is set. */
function encodeMoney(file: JsonObject, parameters: JsonObject, supply: bigint): Uint8Array {
  const payoutAccounts = convertObject("payout_accounts", file.payout_accounts ?? {});
  const encoding = concatBytes(
    encodeVarint(supply),
    encodeOptionalAccount("issuer", parameters.issuer, parameters.issuer_may_hold === true ? 2 : 1),
    encodeVarint(convertUint64("marketplace_fee_bps", parameters.marketplace_fee_bps ?? 0)),
    encodeOptionalAccount("marketplace_account", parameters.marketplace_account),
    ...ROLES.flatMap((role) => file[role] as JsonObject[]).map((member) =>
      encodeOptionalAccount("payout_accounts", payoutAccounts[convertText("node_key", member.node_key)]),
    ),
  );
  return encoding.some((byte) => byte > 0) ? encoding : new Uint8Array();
}

/** Encodes the operator and contact of each member, which the hash covers only if one is set. */
function encodeOperators(file: JsonObject): Uint8Array[] {
  const texts = ROLES.flatMap((role) => file[role] as JsonObject[]).flatMap((member) =>
    ["operator", "contact"].map((name) => convertText(name, member[name])),
  );
  return texts.some((text) => text !== "") ? ["operators", ...texts].map((text) => encodeBytes(utf8ToBytes(text))) : [];
}

function convertGenesis(file: JsonObject): Genesis {
  if (file.version !== FORMAT_VERSION)
    throw new RangeError(`version=${String(file.version)}, expected ${FORMAT_VERSION}`);
  const parameters = convertObject("parameters", file.parameters);
  const rulesVersion = Math.max(Number(convertUint64("rules_version", parameters.rules_version ?? 1)), 1);
  const name = convertText("name", file.name);
  const timeMs = convertUint64("time_ms", file.time_ms);
  const accountCount = convertUint64("account_count", file.account_count);
  const supply = convertUint64("genesis_supply", BigInt(convertText("genesis_supply", parameters.genesis_supply)));
  const isDevelopment = file.development === true;
  const seed = decodeHex("development_seed", file.development_seed ?? "00".repeat(HASH_BYTES), HASH_BYTES);
  const stateRoot = decodeHex("state_root", file.state_root, HASH_BYTES);
  const sealKey = decodeHex("seal_key", file.seal_key, BLS_KEY_BYTES);
  const nodeCounts = { collectors: 0, consensus: 0, executors: 0, verifiers: 0 };
  const hash = hashInDomain(
    "genesis",
    ...[timeMs, accountCount, ...PARAMETERS.map((field) => convertUint64(field, parameters[field] ?? 0))].map(
      encodeVarint,
    ),
    encodeBytes(utf8ToBytes(name)),
    Uint8Array.of(Number(isDevelopment)),
    seed,
    stateRoot,
    sealKey,
    ...ROLES.map((role) => {
      const members = file[role];
      if (!Array.isArray(members)) throw new TypeError(`${role} is not an array`);
      nodeCounts[role] = members.length;
      return concatBytes(encodeVarint(members.length), ...members.map(encodeMember));
    }),
    ...(rulesVersion > 1 ? [encodeVarint(rulesVersion)] : []),
    encodeMoney(file, parameters, supply),
    concatBytes(...encodeOperators(file)),
  );
  return {
    name,
    hash: bytesToHex(hash),
    chainId: bytesToHex(hash.subarray(0, CHAIN_ID_BYTES)),
    timeMs,
    rulesVersion,
    fee: convertUint64("fee", parameters.fee ?? 0),
    congestionLimit: Number(parameters.congestion_limit),
    accountCount,
    supply,
    stateRoot: bytesToHex(stateRoot),
    sealKey: bytesToHex(sealKey),
    developmentSeed: isDevelopment ? bytesToHex(seed) : undefined,
    isAged: Boolean(file.aged_entry_count),
    nodeCounts,
  };
}

/** Parses the text of a genesis file, which must come from a trusted source. */
export function parseGenesis(text: string): Genesis {
  try {
    return convertGenesis(convertObject("the content", JSON.parse(text.replace(/^\uFEFF/, ""))));
  } catch (cause) {
    throw new TypeError(`invalid genesis file: ${describeError(cause)}`, { cause });
  }
}
