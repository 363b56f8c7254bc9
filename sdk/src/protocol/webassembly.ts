// The cryptography in WebAssembly, which is 2 to 17 times as fast as that of @noble/curves and has the same results. It
// compiles asynchronously, and a page's Content-Security-Policy may forbid it, so synchronous functions cannot rely on it.
import { equalBytes } from "@noble/curves/utils.js";
import sodium from "libsodium-wrappers";
import mcl from "mcl-wasm";

const G2_GENERATOR =
  "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e" +
  "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8";

/** Bounds the stack of mcl.mulVec. */
export const MAX_BLS_BATCH = 64;

export interface SignedStatement {
  signature: Uint8Array;
  statement: Uint8Array;
}

/** Returns undefined unless bytes is the canonical encoding of a nonzero point of the subgroup G1. */
function decodeSignature(bytes: Uint8Array): mcl.G1 | undefined {
  const point = new mcl.G1();
  try {
    point.deserialize(bytes);
  } catch {
    return undefined;
  }
  return !point.isZero() && equalBytes(point.serialize(), bytes) ? point : undefined;
}

function makeRandomWeight(): mcl.Fr {
  const weight = new mcl.Fr();
  weight.setByCSPRNG();
  return weight;
}

class BlsVerifier {
  private readonly generatorLines = new mcl.PrecomputedG2(mcl.deserializeHexStrToG2(G2_GENERATOR));
  /** The Miller loop's coefficients of the latest key. No garbage collector frees them, so only one key has them. */
  private recentKey: { hex: string; negatedLines: mcl.PrecomputedG2 } | undefined;

  /**
   * Reports whether all of batch, which has 1 to MAX_BLS_BATCH elements, is signed by the valid key with the encoding hex.
   * One pairing checks a sum with secret random weights, which an invalid signature passes with probability below 2^-250.
   */
  verifySignatures(hex: string, batch: SignedStatement[]): boolean {
    const signatures = batch.flatMap(({ signature }) => decodeSignature(signature) ?? []);
    if (signatures.length < batch.length) return false;
    const weights = batch.map(makeRandomWeight);
    const sumPoints = (points: mcl.G1[]) =>
      points.length === 1 && points[0] ? points[0] : mcl.mulVec(points, weights);
    const [signed, hashed] = [
      sumPoints(signatures),
      sumPoints(batch.map(({ statement }) => mcl.hashAndMapToG1(statement))),
    ];
    if (this.recentKey?.hex !== hex) {
      const negatedLines = new mcl.PrecomputedG2(mcl.neg(mcl.deserializeHexStrToG2(hex)));
      this.recentKey?.negatedLines.destroy();
      this.recentKey = { hex, negatedLines };
    }
    const product = mcl.precomputedMillerLoop2(signed, this.generatorLines, hashed, this.recentKey.negatedLines);
    return mcl.finalExp(product).isOne();
  }
}

/** Each member is undefined until its library is compiled. */
export const compiled: { sodium?: typeof sodium | undefined; bls?: BlsVerifier | undefined } = {};

async function compileBls(): Promise<void> {
  await mcl.init(mcl.BLS12_381);
  mcl.setETHserialization(true);
  // Selects the ciphersuite BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_.
  mcl.setMapToMode(mcl.IRTF);
  mcl.verifyOrderG1(true);
  compiled.bls = new BlsVerifier();
}

const compilation = Promise.allSettled([compileBls(), sodium.ready.then(() => (compiled.sodium = sodium))]).then(
  (results) => results.every(({ status }) => status === "fulfilled"),
);

/**
 * Reports whether signing and verification use WebAssembly, once that is decided. Each network call waits for it. Until
 * then, and where the platform forbids WebAssembly, they have the same results and are slower.
 */
export function waitForWebAssembly(): Promise<boolean> {
  return compilation;
}
