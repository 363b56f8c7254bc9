import { readFileSync } from "node:fs";
import { parseGenesis, waitForWebAssembly } from "../src/index.js";

// Synchronous tests then use the cryptography of network calls.
await waitForWebAssembly();

/** The content of testdata/vectors.json, which the Go package internal/testing/vectors generates. */
interface Vectors {
  genesis: object;
  genesisHash: string;
  outcomeCodes: Record<number, string>;
  seals: string[];
  transactions: {
    account: string;
    nonce: string;
    hasExpiringNonce: boolean;
    expiryMs: string;
    op: string;
    integers: Record<string, string>;
    publicKey?: string;
    metadata?: string;
    bytes: string;
    id: string;
    receipt: string;
    height: number;
    status: string;
    code: string;
    allocated: number;
  }[];
  reads: {
    query: "account" | "keys" | "item" | "drop" | "nonce" | "deletable";
    ids: [number, number];
    proofs: string[];
    values: (string[] | null)[];
    referenceProofs?: string[];
  }[];
  evictedReads: Vectors["reads"];
  shareKeys: string[];
}

export const vectors = JSON.parse(
  readFileSync(new URL("../testdata/vectors.json", import.meta.url), "utf8"),
) as Vectors;
export const genesisText = JSON.stringify(vectors.genesis);
export const genesis = parseGenesis(genesisText);

/** Returns value, which a test expects to exist. */
export function requireValue<T>(value: T | undefined): T {
  if (value === undefined) throw new Error("the value is undefined, expected it to exist");
  return value;
}
