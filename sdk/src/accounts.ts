// The lookups of an account by its key.
import { hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError, KeysNotMigratedError, UnlinkedKeyError } from "./errors.js";
import type { Session } from "./network/session.js";
import { waitForDelay, type Deadline } from "./network/timing.js";
import type { Genesis } from "./protocol/genesis.js";
import { queryKeyHolder, queryKeyLink, queryKeys, queryKeyStatus, type KeyStatus } from "./protocol/keyring.js";

/** Separates the reads of a call that waits for the migration of keys. */
const MIGRATION_POLL_INTERVAL_MS = 500;
/** Bounds the proofs of a sign-up for a gateway's list of accounts. */
const MAX_LISTED_ACCOUNTS = 64;
/** Bounds those for the state's list of holders, of which a sign-up reads the last. */
const MAX_EXAMINED_HOLDERS = 256;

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

/**
 * Returns the account to which publicKey is linked and for which it can still sign, or null. Without a height, it acts
 * like findKeyLink if an older account contests the link.
 */
export async function findAccount(
  session: Session,
  deadline: Deadline,
  genesis: Genesis,
  publicKey: string,
  height?: bigint,
): Promise<bigint | null> {
  const account =
    height === undefined
      ? await findKeyLink(session, deadline, genesis, publicKey, "link")
      : (await session.readValue(deadline, queryKeyLink(publicKey), height)).value;
  return account !== null && (await checkAccountKey(session, deadline, account, publicKey, height)) ? account : null;
}

/**
 * Returns the account to which publicKey is linked, or null if it may open one. Anybody can open an
 * account for publicKey, so that link does not hide an older account. For a key without a link, search selects
 * the accounts to check: none, those that had it in the genesis or before rules version 6, or also the later ones.
 */
export async function findKeyLink(
  session: Session,
  deadline: Deadline,
  genesis: Genesis,
  publicKey: string,
  search: "link" | "oldHolders" | "allHolders" = "allHolders",
): Promise<bigint | null> {
  const isLookup = search === "link";
  const status = await waitForKeyStatus(session, deadline, genesis, publicKey, isLookup);
  const { linkedAccount, oldHolder, genesisAccounts } = status;
  if ((isLookup && linkedAccount === null) || hasFinalLink(status, genesis)) return linkedAccount;
  if (oldHolder?.hasOthers) throw new UnlinkedKeyError(publicKey, oldHolder.account);
  await checkHolders(session, deadline, publicKey, oldHolder ? [oldHolder.account] : genesisAccounts);
  if (linkedAccount === null && search === "allHolders") await checkLaterHolders(session, deadline, publicKey);
  return linkedAccount;
}

/**
 * Is checkHolders for the accounts that got publicKey without its signature. The state lists them from rules version 7
 * on. Only a gateway's index has those of version 6, and can pass over many former holders.
 */
async function checkLaterHolders(session: Session, deadline: Deadline, publicKey: string): Promise<void> {
  const readHolder = async (index: number) =>
    (await session.readValue(deadline, queryKeyHolder(publicKey, BigInt(index)))).value;
  const head = await readHolder(0);
  const holderCount = Number(head?.holderCount ?? 0);
  const length = Math.min(holderCount, MAX_EXAMINED_HOLDERS);
  const holders = await Promise.all(Array.from({ length }, (_, offset) => readHolder(holderCount - length + offset)));
  const accounts = holders.flatMap((holder) => (holder ? [holder.account] : []));
  await checkHolders(session, deadline, publicKey, accounts);
  await checkHolders(session, deadline, publicKey, await listKeyAccounts(session, deadline, publicKey));
  // Any of the unexamined holders may still have publicKey.
  if (head && accounts.length < holderCount) throw new UnlinkedKeyError(publicKey, head.account);
}

/** Throws UnlinkedKeyError for the first of accounts for which publicKey provably can sign. */
async function checkHolders(
  session: Session,
  deadline: Deadline,
  publicKey: string,
  accounts: bigint[],
): Promise<void> {
  const canSign = await Promise.all(accounts.map((account) => checkAccountKey(session, deadline, account, publicKey)));
  const holder = accounts.find((_, index) => canSign[index]);
  if (holder !== undefined) throw new UnlinkedKeyError(publicKey, holder);
}

/** Returns the unproven accounts that a gateway's index has for publicKey. */
function listKeyAccounts(session: Session, deadline: Deadline, publicKey: string): Promise<bigint[]> {
  const minHeight = session.verifier.sealedHeight;
  const request = { key: hexToBytes(publicKey), page: { limit: MAX_LISTED_ACCOUNTS } };
  return session.requestWithFailover(deadline, async (gateway, signal) => {
    const { accounts, indexedHeight } = await gateway.storefront.listKeyAccounts(request, { signal });
    if (accounts.length > MAX_LISTED_ACCOUNTS)
      throw new InvalidProofError(`a page has ${accounts.length} accounts, expected at most ${MAX_LISTED_ACCOUNTS}`);
    session.freshness.checkHeight(indexedHeight, minHeight);
    return accounts;
  });
}

/**
 * Reports whether the key has a link that no older account can contest: one that it signed, or one that predates the
 * activation of rules version 6 or was made by the migration.
 */
function hasFinalLink({ linkedAccount, isLinkSigned, cursor }: KeyStatus, genesis: Genesis): boolean {
  const isBeforeActivation = genesis.rulesVersion < 6 && cursor.accountCount === 0n;
  return linkedAccount !== null && (isLinkSigned || isBeforeActivation || linkedAccount < cursor.accountCount);
}

/**
 * Returns a status of publicKey that no migration step can change. It waits only for a running migration, and with
 * isLookup only for a linked key.
 */
async function waitForKeyStatus(
  session: Session,
  deadline: Deadline,
  genesis: Genesis,
  publicKey: string,
  isLookup: boolean,
): Promise<KeyStatus> {
  const query = queryKeyStatus(genesis, publicKey);
  for (;;) {
    const { value: status, height } = await session.readValue(deadline, query);
    const { migratedCount, accountCount } = status.cursor;
    const isMigrated = genesis.rulesVersion >= 6 || (accountCount > 0n && migratedCount >= accountCount);
    if ((isLookup && status.linkedAccount === null) || hasFinalLink(status, genesis) || isMigrated) return status;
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
  return (await session.readValue(deadline, queryKeyHolder(publicKey, 0n))).value === null;
}
