// The lookups of an account by its key.
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Session } from "./network/session.js";
import type { Deadline } from "./network/timing.js";
import { queryKeyLink, queryKeys } from "./protocol/keyring.js";

/** Returns the account to which publicKey is linked and for which it can still sign, or null. */
export async function findAccount(
  session: Session,
  deadline: Deadline,
  publicKey: string,
  height?: bigint,
): Promise<bigint | null> {
  const { value: account } = await session.readValue(deadline, queryKeyLink(publicKey), height);
  if (account === null) return null;
  const { value } = await session.readValue(deadline, queryKeys(account), height);
  return value?.keys.includes(publicKey.toLowerCase()) ? account : null;
}

/** Returns an account that a gateway's index names and for which publicKey provably can sign, or null. */
export async function findUnlinkedAccount(
  session: Session,
  deadline: Deadline,
  publicKey: string,
): Promise<bigint | null> {
  const minHeight = session.verifier.sealedHeight;
  let cursor = "";
  do {
    const request = { key: hexToBytes(publicKey), page: { cursor } };
    const page = await session.requestWithFailover(deadline, async (gateway, signal) => {
      const response = await gateway.storefront.listKeyAccounts(request, { signal });
      session.freshness.checkHeight(response.indexedHeight, minHeight);
      return response;
    });
    for (const account of page.accounts) {
      const { value } = await session.readValue(deadline, queryKeys(account));
      if (value?.keys.includes(publicKey.toLowerCase())) return account;
    }
    cursor = page.nextCursor;
  } while (cursor);
  return null;
}
