import { p256 } from "@noble/curves/nist.js";
import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { copyOptions } from "./options.js";
import {
  computeChallenge,
  convertSignature,
  encodeAssertion,
  getSignedData,
  verifyAssertion,
  type Assertion,
} from "./protocol/assertion.js";
import { encodeAccountKey, isPasskey, type Signer } from "./protocol/key.js";

/** The COSE number of ECDSA with P-256 and SHA-256. */
const ES256 = -7;
const UNCOMPRESSED_POINT_BYTES = 65;

export interface PasskeyScope {
  /** The domain whose pages may use the passkey. The default is that of the page. */
  rpId?: string | undefined;
}

export interface PasskeyCreationOptions extends PasskeyScope {
  /** The names of the storefront and of the player, which the browser shows. */
  rpName: string;
  userName: string;
}

/** What a page stores to use a passkey again. None of it is secret. Both strings are hexadecimal. */
export interface PasskeyDescriptor extends PasskeyScope {
  credentialId: string;
  publicKey: string;
}

/** Returns the browser's WebAuthn interface. */
function getCredentials(): CredentialsContainer {
  if (!("PublicKeyCredential" in globalThis))
    throw new TypeError("passkeys need a browser with WebAuthn, on a page from HTTPS or localhost");
  return navigator.credentials;
}

/** Settles when the latest prompt of this page has ended. */
let latestPrompt: Promise<unknown> = Promise.resolve();

/** Calls showPrompt after all earlier prompts, because a browser refuses a second one. */
function queuePrompt(
  showPrompt: (credentials: CredentialsContainer) => Promise<Credential | null>,
): Promise<PublicKeyCredential> {
  const credentials = getCredentials();
  const prompt = latestPrompt.then(() => showPrompt(credentials));
  latestPrompt = prompt.catch(() => undefined); // The caller gets the error.
  return prompt as Promise<PublicKeyCredential>;
}

/** Prompts the player to sign message with the passkey credentialId, or with any passkey of rpId, until signal aborts. */
async function requestAssertion(
  message: Uint8Array,
  rpId: string | undefined,
  credentialId?: string,
  signal?: AbortSignal,
): Promise<Assertion & { credentialId: string }> {
  const credential = await queuePrompt((credentials) =>
    credentials.get({
      ...(signal && { signal }),
      publicKey: {
        ...(rpId && { rpId }),
        challenge: Uint8Array.from(computeChallenge(message)),
        allowCredentials: credentialId ? [{ type: "public-key", id: Uint8Array.from(hexToBytes(credentialId)) }] : [],
        userVerification: "required",
      },
    }),
  );
  const response = credential.response as AuthenticatorAssertionResponse;
  return {
    credentialId: bytesToHex(new Uint8Array(credential.rawId)),
    authenticatorData: new Uint8Array(response.authenticatorData),
    clientData: new Uint8Array(response.clientDataJSON),
    signature: convertSignature(new Uint8Array(response.signature)),
  };
}

/**
 * Prompts for a signature of random bytes, and returns the keys for which the ledger would accept it: two, since that
 * many can have made one signature. It throws RangeError if the authenticator could never sign a transaction.
 */
async function testAuthenticator(rpId: string | undefined, credentialId?: string) {
  const message = randomBytes();
  const assertion = await requestAssertion(message, rpId, credentialId);
  encodeAssertion(message, assertion);
  const candidateKeys = [0, 1]
    .map((bit) => p256.recoverPublicKey(Uint8Array.of(bit, ...assertion.signature), getSignedData(assertion)))
    .filter((key) => verifyAssertion(key, assertion))
    .map(bytesToHex);
  if (candidateKeys.length === 0) throw new RangeError("the authenticator has not verified its user");
  return { credentialId: assertion.credentialId, candidateKeys };
}

/** Prompts for a test signature, and returns the one of candidateKeys that has made it. */
async function selectPublicKey(
  rpId: string | undefined,
  credentialId: string,
  candidateKeys: string[],
): Promise<string> {
  const test = await testAuthenticator(rpId, credentialId);
  const publicKey = candidateKeys.find((key) => test.candidateKeys.includes(key));
  if (!publicKey) throw new TypeError(`credential ${credentialId} does not sign with one P-256 key`);
  return publicKey;
}

/**
 * A WebAuthn credential, whose private key stays in the player's authenticator. It needs a browser and rules version 3.
 * Each signature prompts the player, and throws the browser's NotAllowedError if the player declines.
 */
export class Passkey implements Signer, PasskeyDescriptor {
  readonly credentialId: string;
  readonly publicKey: string;
  readonly rpId: string | undefined;

  /** descriptor may be the JSON form of a Passkey. */
  constructor({ credentialId, publicKey, rpId }: PasskeyDescriptor) {
    if (!credentialId || !isPasskey(publicKey))
      throw new RangeError(`credentialId=${credentialId} and publicKey=${publicKey}, expected those of a Passkey`);
    this.credentialId = credentialId;
    this.publicKey = bytesToHex(encodeAccountKey("publicKey", publicKey));
    this.rpId = rpId;
  }

  /**
   * Prompts the player to create a passkey, and then to sign with it, so that no account is opened for a key that the
   * ledger would reject. It never replaces an existing passkey.
   */
  static async create(options: PasskeyCreationOptions): Promise<Passkey> {
    options = copyOptions(options, ["rpId", "rpName", "userName"]);
    const { rpId, rpName, userName } = options;
    const credential = await queuePrompt((credentials) =>
      credentials.create({
        publicKey: {
          rp: { name: rpName, ...(rpId && { id: rpId }) },
          // An authenticator overwrites the passkey of a known user ID, which would lose its account.
          user: { id: Uint8Array.from(randomBytes()), name: userName, displayName: userName },
          challenge: Uint8Array.from(randomBytes()),
          pubKeyCredParams: [{ type: "public-key", alg: ES256 }],
          authenticatorSelection: { residentKey: "required", userVerification: "required" },
        },
      }),
    );
    const credentialId = bytesToHex(new Uint8Array(credential.rawId));
    // Some browsers and password managers lack getPublicKey or return null. A further signature then reveals the key.
    const keyInfo = (credential.response as Partial<AuthenticatorAttestationResponse>).getPublicKey?.();
    const candidateKeys = keyInfo
      ? [p256.Point.fromBytes(new Uint8Array(keyInfo).subarray(-UNCOMPRESSED_POINT_BYTES)).toHex(true)]
      : (await testAuthenticator(rpId, credentialId)).candidateKeys;
    return new Passkey({ credentialId, publicKey: await selectPublicKey(rpId, credentialId, candidateKeys), rpId });
  }

  /**
   * Returns the passkey that the player selects, on a device without its descriptor. It prompts twice, because
   * WebAuthn reveals a public key only at creation, and one signature leaves two candidates.
   */
  static async discover(options: PasskeyScope = {}): Promise<Passkey> {
    options = copyOptions(options, ["rpId"]);
    const { rpId } = options;
    const { credentialId, candidateKeys } = await testAuthenticator(rpId);
    return new Passkey({ credentialId, publicKey: await selectPublicKey(rpId, credentialId, candidateKeys), rpId });
  }

  async signMessage(message: Uint8Array, { signal }: { signal?: AbortSignal } = {}): Promise<Uint8Array> {
    return encodeAssertion(message, await requestAssertion(message, this.rpId, this.credentialId, signal));
  }
}
