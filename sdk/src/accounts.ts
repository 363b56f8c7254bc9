// The lookups of an account by its key.
import { KeysNotMigratedError, UnlinkedKeyError } from "./errors.js";
import type { Session } from "./network/session.js";
import { waitForDelay, type Deadline } from "./network/timing.js";
import type { Genesis } from "./protocol/genesis.js";
import { queryHasHolders, queryKeyLink, queryKeys, queryKeyStatus, type KeyStatus } from "./protocol/keyring.js";

/** Separates the reads of a call that waits for the migration of keys. */
const MIGRATION_POLL_INTERVAL_MS = 500;

/** Reports, with a proof, whether publicKey can sign for account. */
export async function checkAccountKey(
  session: Session,
  deadline: Deadline,
  account: bigint,
  publicKey: string,
  height?: bigint,
): Promise<boolean> {
  const { value } = await session.readValue(deadline, queryKeys(account), height);
  return value?.keys.includes(publicKey.toLowerCase()) ?? false;
}

/** Returns the account to which publicKey is linked and for which it can still sign, or null. */
export async function findAccount(
  session: Session,
  deadline: Deadline,
  publicKey: string,
  height?: bigint,
): Promise<bigint | null> {
  const { value: account } = await session.readValue(deadline, queryKeyLink(publicKey), height);
  return account !== null && (await checkAccountKey(session, deadline, account, publicKey, height)) ? account : null;
}

/** Returns the account to which publicKey is linked, or null after a proof that it may open one. */
export async function findKeyLink(
  session: Session,
  deadline: Deadline,
  genesis: Genesis,
  knownRules: number,
  publicKey: string,
): Promise<bigint | null> {
  // A gateway that lacks rules version 6 rejects queryKeyStatus.
  if (knownRules < 6) {
    const { value: account } = await session.readValue(deadline, queryKeyLink(publicKey));
    if (account !== null || (await checkKeyIsNew(session, deadline, genesis, publicKey))) return account;
  }
  const { linkedAccount, oldHolder, genesisAccounts } = await waitForKeyStatus(session, deadline, genesis, publicKey);
  if (linkedAccount !== null) return linkedAccount;
  if (oldHolder?.hasOthers) throw new UnlinkedKeyError(publicKey, oldHolder.account);
  for (const account of oldHolder ? [oldHolder.account] : genesisAccounts)
    if (await checkAccountKey(session, deadline, account, publicKey)) throw new UnlinkedKeyError(publicKey, account);
  return null;
}

/** Returns a status of publicKey that no migration step can change. It waits only for a running migration. */
async function waitForKeyStatus(
  session: Session,
  deadline: Deadline,
  genesis: Genesis,
  publicKey: string,
): Promise<KeyStatus> {
  const query = queryKeyStatus(genesis, publicKey);
  for (;;) {
    const { value: status, height } = await session.readValue(deadline, query);
    const { migratedCount, accountCount } = status.cursor;
    const isMigrated = genesis.rulesVersion >= 6 || (accountCount > 0n && migratedCount >= accountCount);
    if (status.linkedAccount !== null || isMigrated) return status;
    if (await checkKeyIsNew(session, deadline, genesis, publicKey)) return status;
    if (accountCount === 0n)
      throw new KeysNotMigratedError(
        `key ${publicKey} has no link at height ${height}, and only rules version 6 can prove that it has no account: ` +
          "send open_account if the key is new, or link_key if it has an account",
      );
    deadline.lastFailure = new KeysNotMigratedError(`${migratedCount} of ${accountCount} accounts are migrated`);
    await waitForDelay(MIGRATION_POLL_INTERVAL_MS, deadline.signal);
  }
}

/**
 * Reports whether the lists of holders prove that the migration does not concern publicKey. Only a genesis of rules
 * version 5 that is no development one makes them complete.
 */
async function checkKeyIsNew(
  session: Session,
  deadline: Deadline,
  genesis: Genesis,
  publicKey: string,
): Promise<boolean> {
  if (genesis.rulesVersion !== 5 || genesis.developmentSeed !== undefined) return false;
  return !(await session.readValue(deadline, queryHasHolders(publicKey))).value;
}
