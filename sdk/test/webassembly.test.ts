// The cryptography in WebAssembly must have exactly the results of that in JavaScript.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { build } from "esbuild";
import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";
import { deriveKeyPair, hasPrimeOrSmallOrder, signEd25519, verifyEd25519 } from "../src/protocol/ed25519.js";
import { MAX_BLS_BATCH } from "../src/protocol/mcl.js";
import { ThresholdKey } from "../src/protocol/threshold-key.js";
import { blsLibrary, sodiumLibrary, waitForWebAssembly } from "../src/protocol/webassembly.js";

assert.ok(await waitForWebAssembly());
const MESSAGE = Uint8Array.of(1, 2, 3);
const SEEDS = Array.from({ length: 40 }, (_, index) => sha256(Uint8Array.of(index)));

/** Returns the result of compute, which must be the same without WebAssembly. */
function computeTwice<T>(compute: () => T): T {
  const [result, bls, sodium] = [compute(), blsLibrary.instance, sodiumLibrary.instance];
  blsLibrary.instance = sodiumLibrary.instance = undefined;
  try {
    assert.deepEqual(compute(), result);
  } finally {
    [blsLibrary.instance, sodiumLibrary.instance] = [bls, sodium];
  }
  return result;
}

test("a BLS signature has one valid encoding, for one key and statement", () => {
  const { G1, G2, fields, shortSignatures } = bls12_381;
  const hashed = shortSignatures.hash(MESSAGE, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
  // The residue r*P of a point P of the curve is outside G1, and adding it changes no pairing.
  const curvePoint = G1.Point.fromAffine({ x: 4n, y: fields.Fp.sqrt(4n ** 3n + 4n) });
  const residue = curvePoint.multiplyUnsafe(fields.Fr.ORDER - 1n).add(curvePoint);
  assert.ok(!residue.is0());
  const encodeX = (flags: number, x: bigint) => numberToBytesBE((BigInt(flags) << 381n) | x, 48);
  for (const secret of [5n, 6n, 7n, 5n]) {
    const key = new ThresholdKey(G2.Point.BASE.multiply(secret).toHex());
    const isValid = (signature: Uint8Array, statement = MESSAGE) =>
      computeTwice(() => key.verifySignature(signature, statement));
    const point = hashed.multiply(secret);
    const [valid, { x }] = [point.toBytes(), point.toAffine()];
    const validFlags = Number(bytesToNumberBE(valid) >> 381n);
    assert.ok(isValid(valid));
    assert.ok(!isValid(valid, MESSAGE.subarray(1)));
    assert.ok(!isValid(hashed.toBytes()));
    assert.ok(!isValid(encodeX(validFlags, x + fields.Fp.ORDER)));
    for (let flags = 0; flags < 8; flags++) {
      assert.equal(isValid(encodeX(flags, x)), flags === validFlags);
      assert.ok(!isValid(encodeX(flags, 0n)));
      assert.ok(!isValid(encodeX(flags, point.add(residue).toAffine().x)));
    }
  }
});

test("a batch of BLS signatures fails if two errors cancel each other", () => {
  const { G1, G2, shortSignatures } = bls12_381;
  const key = new ThresholdKey(G2.Point.BASE.multiply(5n).toHex());
  const signAll = (statements: Uint8Array[], ...errors: (typeof G1.Point.BASE)[]) =>
    statements.map((statement, index) => {
      const point = shortSignatures.hash(statement, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_").multiply(5n);
      return { statement, signature: point.add(errors[index] ?? G1.Point.ZERO).toBytes() };
    });
  const [valid, invalid] = [signAll(SEEDS), signAll(SEEDS.slice(0, 3), G1.Point.BASE, G1.Point.BASE.negate())];
  assert.ok(computeTwice(() => key.verifySignatures(valid.slice(0, 3))));
  assert.ok(!computeTwice(() => key.verifySignatures(invalid)));
  assert.ok(key.verifySignatures([...valid, ...valid].slice(0, MAX_BLS_BATCH)));
  assert.ok(!key.verifySignatures([...valid, ...invalid]));
});

test("Ed25519 keys and signatures are the same, and verification follows ZIP 215", () => {
  for (const seed of SEEDS) {
    const keyPair = computeTwice(() => deriveKeyPair(seed));
    const signature = computeTwice(() => signEd25519(MESSAGE, keyPair));
    assert.ok(computeTwice(() => verifyEd25519(signature, MESSAGE, keyPair.subarray(32))));
    assert.ok(!computeTwice(() => verifyEd25519(signature, seed, keyPair.subarray(32))));
    computeTwice(() => hasPrimeOrSmallOrder(seed));
  }
  for (const hex of ED25519_TORSION_SUBGROUP) {
    const [bytes, point] = [hexToBytes(hex), ed25519.Point.fromHex(hex)];
    assert.ok(computeTwice(() => verifyEd25519(concatBytes(bytes, new Uint8Array(32)), MESSAGE, bytes)));
    assert.ok(computeTwice(() => hasPrimeOrSmallOrder(bytes)));
    const mixed = point.add(ed25519.Point.BASE).toBytes();
    assert.equal(
      computeTwice(() => hasPrimeOrSmallOrder(mixed)),
      point.is0(),
    );
  }
});

test("the SDK signs on a platform that lacks or forbids WebAssembly", async () => {
  const entryPoints = [fileURLToPath(new URL("../src/index.ts", import.meta.url))];
  const { outputFiles } = await build({ entryPoints, bundle: true, globalName: "sdk", write: false });
  const script = `${outputFiles[0]?.text ?? ""}
    sdk.waitForWebAssembly().then((isUsed) => isUsed + " " + new sdk.PrivateKey().signMessage(new Uint8Array()).length);`;
  for (const prelude of ["", "delete globalThis.WebAssembly;"]) {
    const globals = { crypto, TextEncoder, TextDecoder, atob, URL, Uint8Array, window: { crypto } };
    const options = { contextCodeGeneration: { wasm: false } };
    assert.equal(await runInNewContext(prelude + script, globals, options), "false 64");
  }
});

test("a browser loads libsodium only once it has signed often", async () => {
  const contents = `export * from "./index.js"; export * from "./protocol/webassembly.js";`;
  const stdin = { contents, resolveDir: fileURLToPath(new URL("../src", import.meta.url)) };
  const { outputFiles } = await build({ stdin, bundle: true, globalName: "sdk", write: false });
  const script = `${outputFiles[0]?.text ?? ""}
    const [key, loads] = [new sdk.PrivateKey(), []];
    for (const name of ["blsLibrary", "sodiumLibrary"]) {
      if (sdk[name].loading) loads.push("early " + name);
      sdk[name].loadInstance = () => loads.push(name);
    }
    for (const count of [100, 200]) {
      for (let index = 0; index < count; index++) key.signMessage(new Uint8Array());
      loads.push(count);
    }
    loads.join();`;
  const globals = { crypto, TextEncoder, TextDecoder, atob, URL, Uint8Array, document: {} };
  assert.equal(runInNewContext(script, globals), "100,sodiumLibrary,200");
});
