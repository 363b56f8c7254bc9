// The lookups of an account by its key.
import { hexToBytes } from "@noble/hashes/utils.js";
import { InvalidProofError, TooManyHoldersError } from "./errors.js";
import type { Gateway } from "./network/gateway.js";
import type { Session } from "./network/session.js";
import { runWithDeadline, waitUnlessAborted, type Deadline } from "./network/timing.js";
import { queryHolderCounter, queryKeyHolder, queryKeyLink, queryKeys } from "./protocol/keyring.js";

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

/** Bounds the accounts whose keys are read at once for one gateway. */
const PAGE_ROW_COUNT = 256;
/** Bounds the proofs that one call reads, because any account can lengthen the list of a key's holders. */
const MAX_HOLDER_COUNT = 16_384;
/** The most accounts of a gateway's page that are read without waiting for its longer pages. */
const MAX_SHORT_PAGE_ROWS = 8;
/** The end of the reads for a longer page of each gateway. Only one is read at a time, because a list is unproven. */
const longPageReads = new WeakMap<Gateway, Promise<object>>();

/** Returns the first of accounts for which publicKey provably can sign. */
async function findSigningAccount(
  session: Session,
  deadline: Deadline,
  publicKey: string,
  accounts: bigint[],
): Promise<bigint | undefined> {
  const answers = await Promise.all(accounts.map((account) => session.readValue(deadline, queryKeys(account))));
  return accounts.find((_, index) => answers[index]?.value?.keys.includes(publicKey.toLowerCase()));
}

/**
 * Returns an account for which publicKey can sign, or null. The proven holders come first, because only their list has
 * a known length, and the gateways' lists repeat them.
 */
export async function findKeyAccount(
  session: Session,
  deadline: Deadline,
  publicKey: string,
  knownRules: number,
): Promise<bigint | null> {
  const checked = new Set<bigint>();
  return (
    (await findKeyHolder(session, deadline, publicKey, knownRules, checked)) ??
    (await findUnlinkedAccount(session, deadline, publicKey, checked))
  );
}

/**
 * Returns an account that got publicKey under rules version 5 and for which it can sign, or null. Both are proven.
 * It adds the accounts that it reads to checked.
 */
export async function findKeyHolder(
  session: Session,
  deadline: Deadline,
  publicKey: string,
  knownRules: number,
  checked = new Set<bigint>(),
): Promise<bigint | null> {
  // A gateway that lacks rules version 5 rejects a query for a holder.
  if (knownRules < 5 && (await session.readValue(deadline, queryHolderCounter())).value === null) return null;
  const readHolder = async (index: number) =>
    (await session.readValue(deadline, queryKeyHolder(publicKey, BigInt(index)))).value;
  const holderCount = Number((await readHolder(0))?.holderCount ?? 0);
  if (holderCount > MAX_HOLDER_COUNT)
    throw new TooManyHoldersError(
      `accounts got key ${publicKey} ${holderCount} times, expected at most ${MAX_HOLDER_COUNT}: ` +
        "sign link_key with it if its holder has an account, and otherwise send open_account",
    );
  for (let first = 0; first < holderCount; first += PAGE_ROW_COUNT) {
    const length = Math.min(PAGE_ROW_COUNT, holderCount - first);
    const holders = await Promise.all(Array.from({ length }, (_, offset) => readHolder(first + offset)));
    const accounts = [...new Set(holders.flatMap((holder) => holder?.account ?? []))].filter((id) => !checked.has(id));
    for (const id of accounts) checked.add(id);
    const account = await findSigningAccount(session, deadline, publicKey, accounts);
    if (account !== undefined) return account;
  }
  return null;
}

/**
 * Returns the first account in the list of gateway for which publicKey can sign. Without one, it throws if the list may
 * lack a height up to minHeight. A lagging gateway thus still reveals an older account. attempt ends only the
 * requests to gateway, so that a delayed proof hides no account of a page that has arrived. onReadError receives the
 * error of a proof that no gateway supplied.
 */
async function searchKeyAccounts(
  session: Session,
  deadline: Deadline,
  gateway: Gateway,
  attempt: Deadline,
  publicKey: string,
  minHeight: bigint,
  checked: ReadonlySet<bigint>,
  onReadError: (error: unknown) => void,
): Promise<{ account: bigint | null }> {
  const { signal } = attempt;
  let holderPageCount = Math.ceil(checked.size / PAGE_ROW_COUNT);
  let cursor = "";
  let indexedHeight = minHeight;
  do {
    const request = { key: hexToBytes(publicKey), page: { cursor, limit: PAGE_ROW_COUNT } };
    const page = await waitUnlessAborted(gateway.storefront.listKeyAccounts(request, { signal }), signal);
    if (page.accounts.length > PAGE_ROW_COUNT || (cursor && page.nextCursor === cursor))
      throw new InvalidProofError(`a page of ${page.accounts.length} accounts exceeds its limit or repeats its cursor`);
    const unchecked = page.accounts.filter((id) => !checked.has(id));
    // Strangers can put proven holders before the account, so the pages that those can fill do not use up the timeout.
    if (unchecked.length < page.accounts.length && holderPageCount-- > 0) attempt.restartTimer();
    const isLong = unchecked.length > MAX_SHORT_PAGE_ROWS;
    if (isLong && longPageReads.has(gateway)) {
      // The wait for other calls is no delay of gateway, whose list may be the only true one.
      const remainingMs = attempt.getRemainingMs();
      attempt.stopTimer();
      for (let reads; (reads = longPageReads.get(gateway));) await waitUnlessAborted(reads, deadline.signal);
      attempt.restartTimer(remainingMs);
    }
    const search = findSigningAccount(session, deadline, publicKey, unchecked);
    if (isLong)
      longPageReads.set(
        gateway,
        Promise.allSettled([search]).finally(() => longPageReads.delete(gateway)),
      );
    search.catch(onReadError);
    const account = await search;
    if (account !== undefined) return { account };
    if (page.indexedHeight < indexedHeight) indexedHeight = page.indexedHeight;
    cursor = page.nextCursor;
  } while (cursor);
  session.freshness.checkHeight(indexedHeight, minHeight);
  return { account: null };
}

/**
 * Returns an account that a gateway's index names and for which publicKey provably can sign, or null. No proof shows
 * that a list is complete, so it asks every gateway, and waits up to silenceTimeoutMs for each. It skips the accounts
 * in checked.
 */
export async function findUnlinkedAccount(
  session: Session,
  deadline: Deadline,
  publicKey: string,
  checked: ReadonlySet<bigint> = new Set(),
): Promise<bigint | null> {
  const minHeight = session.verifier.sealedHeight;
  const readErrors: unknown[] = [];
  const search = (gateway: Gateway, attempt: Deadline) =>
    searchKeyAccounts(session, deadline, gateway, attempt, publicKey, minHeight, checked, (error) =>
      readErrors.push(error),
    );
  const settled = await Promise.allSettled(
    session.gateways.map((gateway) =>
      runWithDeadline(session.silenceTimeoutMs, deadline.signal, (attempt) => search(gateway, attempt)),
    ),
  );
  deadline.signal.throwIfAborted();
  const results = settled.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
  const finding = results.find(({ account }) => account !== null);
  if (finding) return finding.account;
  if (readErrors.length > 0) throw readErrors[0];
  if (results.length > 0) return null;
  return (await session.requestWithFailover(deadline, (gateway, _, attempt) => search(gateway, attempt))).account;
}
