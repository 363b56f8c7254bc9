// The cryptography in WebAssembly, which is 2 to 17 times as fast as that of @noble/curves and has the same results. It
// compiles asynchronously, and a page's Content-Security-Policy may forbid it, so synchronous functions cannot rely on it.
import sodium from "libsodium-wrappers";
import { BlsVerifier } from "./mcl.js";

/** Each member is undefined until its library is compiled. */
export const compiled: { sodium?: typeof sodium | undefined; bls?: BlsVerifier | undefined } = {};

const compilation = Promise.allSettled([
  BlsVerifier.compile().then((verifier) => (compiled.bls = verifier)),
  sodium.ready.then(() => (compiled.sodium = sodium)),
]).then((results) => results.every(({ status }) => status === "fulfilled"));

/**
 * Reports whether signing and verification use WebAssembly, once that is decided. Each network call waits for it. Until
 * then, and where the platform forbids WebAssembly, they have the same results and are slower.
 */
export function waitForWebAssembly(): Promise<boolean> {
  return compilation;
}
