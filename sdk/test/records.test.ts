import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { InvalidProofError } from "../src/errors.js";
import { KEY_BYTES } from "../src/protocol/state.js";
import { openRecordProof } from "../src/protocol/value.js";

const vectors = JSON.parse(readFileSync(new URL("../testdata/record_vectors.json", import.meta.url), "utf8")) as {
  proof: string;
  values: string[];
}[];

/** Returns "" if proof is rejected. */
function findRecordValue(proof: string, height: number, chunkIndex: number): string {
  const key = new Uint8Array(KEY_BYTES).fill(5, 0, 1);
  try {
    return bytesToHex(openRecordProof(hexToBytes(proof), key, { height: BigInt(height), chunkIndex }).value);
  } catch (error) {
    assert.ok(error instanceof InvalidProofError, String(error));
    return "";
  }
}

test("a record proof shows the same chunks as in Go", () => {
  assert.ok(vectors.length > 0);
  for (const { proof, values } of vectors) {
    const actual = values.map((expected, index) =>
      expected
        .split(",")
        .map((_, chunkIndex) => findRecordValue(proof, index + 1, chunkIndex))
        .join(),
    );
    assert.deepEqual(actual, values);
  }
});
