// The cryptography in WebAssembly, which is 2 to 17 times as fast as that of @noble/curves and has the same results. It
// is twice as large as the rest of the SDK, so a browser loads each library only once it has done enough work without it.
import { IS_BROWSER } from "../platform.js";
import { BlsVerifier } from "./mcl.js";

export class LazyLibrary<T> {
  /** undefined until the library is compiled, and forever if its download fails or the platform forbids it. */
  instance: T | undefined;
  private loading: Promise<boolean> | undefined;

  /** The JavaScript loses about the time of compile within remainingUseCount uses. */
  constructor(
    private remainingUseCount: number,
    private readonly compile: () => Promise<T>,
  ) {}

  /** Counts one use, and returns instance. */
  useInstance(): T | undefined {
    if (!this.instance && --this.remainingUseCount === 0) void this.loadInstance();
    return this.instance;
  }

  /** Reports whether instance is set. */
  loadInstance(): Promise<boolean> {
    return (this.loading ??= this.compile().then(
      (instance) => (this.instance = instance) !== undefined,
      () => false,
    ));
  }
}

export const blsLibrary = new LazyLibrary(16, () => BlsVerifier.compile());
export const sodiumLibrary = new LazyLibrary(128, async () => {
  const { default: sodium } = await import("libsodium-wrappers");
  await sodium.ready;
  return sodium;
});

/**
 * Loads the WebAssembly, and reports whether signing and verification use it. Until then, and where the platform forbids
 * it, they have the same results and are slower.
 */
export async function waitForWebAssembly(): Promise<boolean> {
  return (await Promise.all([blsLibrary.loadInstance(), sodiumLibrary.loadInstance()])).every(Boolean);
}

/** Each network call waits for this. Outside a browser, the libraries need no download. */
export const initialLoading = IS_BROWSER ? Promise.resolve(false) : waitForWebAssembly();
