// Passkey.create against scripted authenticators that deviate from the browsers' own.
import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { Passkey } from "../src/index.js";

const [USER_PRESENT, USER_VERIFIED] = [0x01, 0x04];
const secretKey = p256.utils.randomSecretKey();

interface Behavior {
  /** Orders the members of the client data. */
  formatClientData?: (challenge: string) => object;
  flags?: number;
  registration?: object;
}

function createPasskey({
  formatClientData = (challenge) => ({ type: "webauthn.get", challenge }),
  flags = USER_PRESENT | USER_VERIFIED,
  registration = { getPublicKey: () => p256.getPublicKey(secretKey, false) },
}: Behavior): Promise<Passkey> {
  const rawId = Uint8Array.of(1);
  const credentials = {
    create: () => ({ rawId, response: registration }),
    get({ publicKey }: { publicKey: { challenge: Uint8Array } }) {
      const challenge = Buffer.from(publicKey.challenge).toString("base64url");
      const clientDataJSON = utf8ToBytes(JSON.stringify(formatClientData(challenge)));
      const authenticatorData = concatBytes(new Uint8Array(32), Uint8Array.of(flags, 0, 0, 0, 0));
      const signature = p256.sign(concatBytes(authenticatorData, sha256(clientDataJSON)), secretKey, { format: "der" });
      return { rawId, response: { authenticatorData, clientDataJSON, signature } };
    },
  };
  Object.defineProperties(globalThis, {
    PublicKeyCredential: { value: {}, configurable: true },
    navigator: { value: { credentials }, configurable: true },
  });
  return Passkey.create({ rpName: "Store", userName: "player" });
}

test("the key is found with or without getPublicKey", async () => {
  for (const behavior of [{}, { registration: { getPublicKey: () => null } }, { registration: {} }])
    assert.equal((await createPasskey(behavior)).publicKey, bytesToHex(p256.getPublicKey(secretKey)));
});

test("an authenticator whose signatures the ledger would reject yields no passkey", async () => {
  const otherKey = p256.getPublicKey(p256.utils.randomSecretKey(), false);
  for (const [behavior, message] of [
    [{ formatClientData: (challenge) => ({ challenge, type: "webauthn.get" }) }, /does not start with the type/],
    [{ formatClientData: (challenge) => ({ type: "webauthn.get", challenge, origin: "a".repeat(400) }) }, /at most/],
    [{ flags: USER_PRESENT }, /not verified its user/],
    [{ registration: { getPublicKey: () => otherKey } }, /one P-256 key/],
  ] satisfies [Behavior, RegExp][])
    await assert.rejects(createPasskey(behavior), message);
});
