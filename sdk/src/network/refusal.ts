import { RefusalError } from "../errors.js";
import { applyRecoveryChange, queryKeys, type AccountKeys } from "../protocol/keyring.js";
import { queryAccount, type Account } from "../protocol/query.js";
import { listParties, listSteps, type Transaction } from "../protocol/transaction.js";
import type { Answer } from "../verifier.js";
import type { Session } from "./session.js";
import type { Deadline } from "./timing.js";

/** What publicKeys sign for account. actions are names of operations, or "sponsor". */
interface KeyRequest {
  account: bigint;
  publicKeys: readonly string[];
  actions: string[];
}

type Reason = [code: RefusalError["code"], description: string];

/** The skips that no read proves, because the fee and the spending of a key are not readable. */
const SKIP_REASONS: Reason[] = [
  ["cannot_pay_fee", "the balance is below the fee"],
  ["sponsor_cannot_pay", "the sponsor's balance is below the fee"],
  ["over_key_limit", "the transaction exceeds what remains of the dailyLimit of its key"],
  ["sponsor_over_limit", "the fee exceeds what remains of the dailyLimit of the sponsor's key"],
];

function checkRecovery(
  { account, publicKeys, actions }: KeyRequest,
  keys: AccountKeys | null,
  timeMs: bigint,
): Reason | undefined {
  if (keys?.recovery?.key !== publicKeys.join())
    return ["wrong_key", `account ${account} does not have the recovery key ${publicKeys.join()}`];
  const { dueTimeMs } = keys.recovery;
  const description = `the recovery of account ${account} has dueTimeMs=${String(dueTimeMs)}`;
  if (actions.includes("start_recovery")) return dueTimeMs === null ? undefined : ["recovery_pending", description];
  return dueTimeMs !== null && dueTimeMs <= timeMs ? undefined : ["recovery_not_due", description];
}

function checkSigners(
  { account, publicKeys, actions }: KeyRequest,
  keys: AccountKeys | null,
  timeMs: bigint,
): Reason | undefined {
  const limitedKey = keys?.limitedKeys?.find(({ key }) => key === publicKeys.join());
  if (limitedKey) {
    const { key, permissions, endTimeMs } = limitedKey;
    if (endTimeMs > 0n && timeMs >= endTimeMs) return ["key_expired", `key ${key} has endTimeMs=${endTimeMs}`];
    const denied = actions.find(
      (action) => !permissions.some((name) => (action === "revoke" ? name !== "sponsor" : name === action)),
    );
    return denied ? ["key_not_permitted", `key ${key} lacks the permission ${denied}`] : undefined;
  }
  const unknownKey = publicKeys.find((key) => !keys?.keys.includes(key));
  if (unknownKey) return ["wrong_key", `account ${account} does not have the public key ${unknownKey}`];
  const threshold = keys?.threshold ?? 1;
  if (publicKeys.length >= threshold) return undefined;
  return ["too_few_signatures", `account ${account} signs with ${publicKeys.length} keys, expected ${threshold}`];
}

/** Proves from verified reads that the signers of one transaction lack an account, a key, a permission or the fee. */
export class RefusalProver {
  /** The last verified receipt of a skipped copy. */
  private skip = { code: "", height: 0n };
  /** The present balances of the paying accounts, and the height of the first reads that showed them. */
  private balanceRead = { balances: "", height: 0n };

  constructor(
    private readonly session: Session,
    private readonly deadline: Deadline,
    private readonly transaction: Transaction,
  ) {}

  /** Records the verified receipt of a skipped copy. */
  recordSkip(code: string, height: bigint): void {
    if (SKIP_REASONS.some(([skipCode]) => skipCode === code)) this.skip = { code, height };
  }

  /** Returns the reason for which a sealed state skips the transaction if its nonces are unused, or undefined. */
  async findRefusal(): Promise<RefusalError | undefined> {
    const senders = new Map<bigint, Answer<Account | null>>();
    for (const { account, publicKeys } of listParties(this.transaction)) {
      const sender = await this.readAccount(account);
      if (!sender.value) return new RefusalError("unknown_account", sender.height, `account ${account} does not exist`);
      const steps = listSteps(this.transaction).filter((step) => step.account === account);
      const refusal = await this.checkKeys(
        { account, publicKeys, actions: steps.map(({ operation }) => operation.op) },
        sender.value,
      );
      if (refusal) return refusal;
      senders.set(account, sender);
    }
    if (!this.transaction.sponsor) return this.checkSkip(senders);
    const { account, publicKey } = this.transaction.sponsor;
    const payer = await this.readAccount(account);
    const refusal = await this.checkKeys({ account, publicKeys: [publicKey], actions: ["sponsor"] }, payer.value);
    return refusal ?? this.checkSkip(new Map([[account, payer]]));
  }

  private readAccount(account: bigint): Promise<Answer<Account | null>> {
    return this.session.readValue(this.deadline, queryAccount(account));
  }

  private async checkKeys(request: KeyRequest, record: Account | null): Promise<RefusalError | undefined> {
    const { account, publicKeys, actions } = request;
    const isRecovery = actions.includes("start_recovery") || actions.includes("finish_recovery");
    // An account with a threshold has no primary key.
    if (!isRecovery && record?.publicKey === publicKeys.join()) return undefined;
    const { value, height, seal } = await this.session.readValue(this.deadline, queryKeys(account));
    const check = isRecovery ? checkRecovery : checkSigners;
    const reason = check(request, applyRecoveryChange(value, seal.timeMs), seal.timeMs);
    return reason && new RefusalError(actions.includes("sponsor") ? "wrong_sponsor_key" : reason[0], height, reason[1]);
  }

  /** An epoch can change the fee, so its lack is proven by a copy that was skipped between two reads of one balance. */
  private checkSkip(payers: Map<bigint, Answer<Account | null>>): RefusalError | undefined {
    const balances = [...payers]
      .map(([account, { value }]) => `account ${account} has balance ${value?.balance ?? 0n}`)
      .join(", ");
    const height = [...payers.values()].reduce((max, answer) => (answer.height > max ? answer.height : max), 0n);
    // A busy key changes its account's balance all the time, and its limit does not depend on that.
    const keepsRead = this.skip.code.endsWith("_limit")
      ? this.balanceRead.balances !== ""
      : this.balanceRead.balances === balances;
    if (!keepsRead) this.balanceRead = { balances, height };
    const reason = SKIP_REASONS.find(([code]) => code === this.skip.code);
    if (!reason || this.skip.height <= this.balanceRead.height) return undefined;
    return new RefusalError(reason[0], this.skip.height, `${reason[1]} (${balances})`);
  }
}
