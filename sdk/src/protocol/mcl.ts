// BLS signatures through the C interface of mcl. The main module of mcl-wasm has one global instance, which the
// application may initialize for another curve or ciphersuite at any time, so the SDK has an instance of its own.
import { equalBytes } from "@noble/curves/utils.js";
import { hexToBytes, randomBytes } from "@noble/hashes/utils.js";

const G2_GENERATOR =
  "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e" +
  "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8";
const MCL_BLS12_381 = 5;
/** Selects the ciphersuite BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_. */
const MCL_MAP_TO_MODE_HASH_TO_CURVE = 5;
/** The sizes of mcl's structures. _mclBn_init fails unless they are those of its build. */
const [FR_BYTES, FP_BYTES] = [32, 48];
const [G1_BYTES, G2_BYTES, GT_BYTES] = [3 * FP_BYTES, 6 * FP_BYTES, 12 * FP_BYTES];
const MCLBN_COMPILED_TIME_VAR = (10 * FR_BYTES + FP_BYTES) / 8;

/** Bounds the stack of _mclBnG1_mulVec. */
export const MAX_BLS_BATCH = 64;

export interface SignedStatement {
  signature: Uint8Array;
  statement: Uint8Array;
}

type FunctionName =
  | `_mclBn_${"init" | "setETHserialization" | "setMapToMode" | "verifyOrderG1" | "finalExp"}`
  | `_mclBn_${"getUint64NumToPrecompute" | "precomputeG2" | "precomputedMillerLoop2"}`
  | `_mclBnG1_${"deserialize" | "serialize" | "isZero" | "hashAndMapTo" | "mulVec"}`
  | `_mclBnG2_${"deserialize" | "neg"}`
  | "_mclBnFr_setLittleEndianMod"
  | "_mclBnGT_isOne"
  | "_malloc"
  | `stack${"Save" | "Alloc" | "Restore"}`;

/** An instance with the functions of mcl's bn.h, whose pointers are offsets in HEAP8. */
interface MclModule extends Record<FunctionName, (...parameters: number[]) => number> {
  readonly HEAP8: Int8Array;
  /** Returns the pointer to a copy of bytes on the stack. */
  sallocBytes(bytes: Uint8Array): number;
}

export class BlsVerifier {
  /** The pointers to the Miller loop's coefficients, of the negated generator and of the key with the encoding keyHex. */
  private readonly generatorLines: number;
  private readonly keyLines: number;
  private keyHex: string | undefined;

  private constructor(private readonly mcl: MclModule) {
    const byteCount = 8 * mcl._mclBn_getUint64NumToPrecompute();
    [this.generatorLines, this.keyLines] = [mcl._malloc(byteCount), mcl._malloc(byteCount)];
    const generator = this.decodeKey(G2_GENERATOR);
    mcl._mclBnG2_neg(generator, generator);
    mcl._mclBn_precomputeG2(this.generatorLines, generator);
  }

  static async compile(): Promise<BlsVerifier> {
    const { default: createModule } = await import("mcl-wasm/dist/mcl_c.js");
    const mcl = (await createModule({})) as MclModule;
    if (mcl._mclBn_init(MCL_BLS12_381, MCLBN_COMPILED_TIME_VAR) !== 0) throw new Error("mclBn_init failed");
    mcl._mclBn_setETHserialization(1);
    mcl._mclBn_setMapToMode(MCL_MAP_TO_MODE_HASH_TO_CURVE);
    mcl._mclBn_verifyOrderG1(1);
    return new BlsVerifier(mcl);
  }

  /**
   * Reports whether all of batch, which has 1 to MAX_BLS_BATCH elements, is signed by the valid key with the encoding hex.
   * One pairing checks a sum with secret random weights, which an invalid signature passes with probability below 2^-250.
   */
  verifySignatures(hex: string, batch: SignedStatement[]): boolean {
    const { mcl } = this;
    const stack = mcl.stackSave();
    try {
      const [signed, hashed] = [mcl.stackAlloc(batch.length * G1_BYTES), mcl.stackAlloc(batch.length * G1_BYTES)];
      for (const [index, { signature, statement }] of batch.entries()) {
        if (!this.decodeSignature(signed + index * G1_BYTES, signature)) return false;
        mcl._mclBnG1_hashAndMapTo(hashed + index * G1_BYTES, mcl.sallocBytes(statement), statement.length);
      }
      const [signedSum, hashedSum] =
        batch.length === 1 ? [signed, hashed] : this.sumPoints(signed, hashed, batch.length);
      if (this.keyHex !== hex) mcl._mclBn_precomputeG2(this.keyLines, this.decodeKey(hex));
      this.keyHex = hex;
      const product = mcl.stackAlloc(GT_BYTES);
      mcl._mclBn_precomputedMillerLoop2(product, signedSum, this.generatorLines, hashedSum, this.keyLines);
      mcl._mclBn_finalExp(product, product);
      return mcl._mclBnGT_isOne(product) === 1;
    } finally {
      mcl.stackRestore(stack);
    }
  }

  /** Returns the pointer to a point of G2 on the stack. */
  private decodeKey(hex: string): number {
    const [point, bytes] = [this.mcl.stackAlloc(G2_BYTES), hexToBytes(hex)];
    if (this.mcl._mclBnG2_deserialize(point, this.mcl.sallocBytes(bytes), bytes.length) === bytes.length) return point;
    throw new TypeError(`key ${hex} is not a compressed point of G2`);
  }

  /** Writes point, and reports whether bytes is the canonical encoding of a nonzero point of the subgroup G1. */
  private decodeSignature(point: number, bytes: Uint8Array): boolean {
    const { mcl } = this;
    if (mcl._mclBnG1_deserialize(point, mcl.sallocBytes(bytes), bytes.length) === 0) return false;
    const encoding = mcl.stackAlloc(FP_BYTES);
    const byteCount = mcl._mclBnG1_serialize(encoding, FP_BYTES, point);
    return !mcl._mclBnG1_isZero(point) && equalBytes(new Uint8Array(mcl.HEAP8.buffer, encoding, byteCount), bytes);
  }

  /** Returns the pointers to the sums of two arrays of pointCount points, with the same random weights. */
  private sumPoints(first: number, second: number, pointCount: number): [number, number] {
    const { mcl } = this;
    const weights = mcl.stackAlloc(pointCount * FR_BYTES);
    for (let index = 0; index < pointCount; index++)
      mcl._mclBnFr_setLittleEndianMod(weights + index * FR_BYTES, mcl.sallocBytes(randomBytes(FR_BYTES)), FR_BYTES);
    const sumArray = (points: number) => {
      const sum = mcl.stackAlloc(G1_BYTES);
      mcl._mclBnG1_mulVec(sum, points, weights, pointCount);
      return sum;
    };
    return [sumArray(first), sumArray(second)];
  }
}
