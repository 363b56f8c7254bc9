import { bls12_381 } from "@noble/curves/bls12-381.js";
import type { SignedStatement } from "./mcl.js";
import { blsLibrary } from "./webassembly.js";

const CIPHERSUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const { G2, fields, shortSignatures, utils } = bls12_381;

type Lines = ReturnType<typeof utils.calcPairingPrecomputes>;

let generatorLines: Lines | undefined;

/** A BLS public key. Unlike shortSignatures.verify, it checks and precomputes the two points of G2 only once. */
export class ThresholdKey {
  private readonly point: typeof G2.Point.BASE;
  private negatedLines: Lines | undefined;

  constructor(private readonly hex: string) {
    this.point = G2.Point.fromHex(hex);
    this.point.assertValidity();
    if (this.point.is0()) throw new TypeError("invalid genesis file: seal_key is the point at infinity");
  }

  /** Reports whether verifySignature accepts each element of batch, which has 1 to MAX_BLS_BATCH. */
  verifySignatures(batch: SignedStatement[]): boolean {
    if (blsLibrary.instance) return blsLibrary.instance.verifySignatures(this.hex, batch);
    return batch.every(({ signature, statement }) => this.verifySignature(signature, statement));
  }

  /** Reports whether e(signature, generator) = e(hash(statement), key). */
  verifySignature(signature: Uint8Array, statement: Uint8Array): boolean {
    const library = blsLibrary.useInstance();
    if (library) return library.verifySignatures(this.hex, [{ signature, statement }]);
    let signaturePoint;
    try {
      signaturePoint = shortSignatures.Signature.fromBytes(signature);
      signaturePoint.assertValidity();
    } catch {
      return false; // The signature is not a point of the subgroup G1.
    }
    if (signaturePoint.is0()) return false;
    const [signed, hashed] = [signaturePoint.toAffine(), shortSignatures.hash(statement, CIPHERSUITE).toAffine()];
    const product = bls12_381.millerLoopBatch([
      [(generatorLines ??= utils.calcPairingPrecomputes(G2.Point.BASE)), signed.x, signed.y],
      [(this.negatedLines ??= utils.calcPairingPrecomputes(this.point.negate())), hashed.x, hashed.y],
    ]);
    return fields.Fp12.eql(fields.Fp12.finalExponentiate(product), fields.Fp12.ONE);
  }
}
