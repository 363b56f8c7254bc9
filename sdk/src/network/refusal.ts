import { RefusalError } from "../errors.js";
import { queryKeys, type AccountKeys } from "../protocol/keyring.js";
import { queryAccount, type Account } from "../protocol/query.js";
import type { Transaction } from "../protocol/transaction.js";
import type { Answer } from "../verifier.js";
import type { Session } from "./session.js";
import type { Deadline } from "./timing.js";

/** Proves from verified reads that the signers of one transaction lack an account, a key or the fee. */
export class RefusalProver {
  /** The height of the last verified receipt of a skip for lack of the fee. */
  private unpaidHeight = 0n;
  /** The first read of the paying account that showed its present balance. */
  private balanceRead: Answer<Account | null> | undefined;
  private readonly unpaidCode: "sponsor_cannot_pay" | "cannot_pay_fee";

  constructor(
    private readonly session: Session,
    private readonly deadline: Deadline,
    private readonly transaction: Transaction,
  ) {
    this.unpaidCode = transaction.sponsor ? "sponsor_cannot_pay" : "cannot_pay_fee";
  }

  /** Records the verified receipt of a skipped copy. */
  recordSkip(code: string, height: bigint): void {
    if (code === this.unpaidCode) this.unpaidHeight = height;
  }

  /** Returns the reason for which a sealed state skips the transaction if its nonce is unused, or undefined. */
  async findRefusal(): Promise<RefusalError | undefined> {
    const { account, sponsor } = this.transaction;
    const sender = await this.readAccount(account);
    if (!sender.value) return new RefusalError("unknown_account", sender.height, `account ${account} does not exist`);
    const { op } = this.transaction.operation;
    const refusal =
      op === "start_recovery" || op === "finish_recovery"
        ? await this.checkRecovery()
        : await this.checkKey("wrong_key", this.transaction, sender.value);
    if (refusal || !sponsor) return refusal ?? this.checkBalance(account, sender);
    const payer = await this.readAccount(sponsor.account);
    return (
      (await this.checkKey("wrong_sponsor_key", sponsor, payer.value)) ?? this.checkBalance(sponsor.account, payer)
    );
  }

  private readAccount(account: bigint): Promise<Answer<Account | null>> {
    return this.session.readValue(this.deadline, queryAccount(account));
  }

  private readKeys(account: bigint): Promise<Answer<AccountKeys | null>> {
    return this.session.readValue(this.deadline, queryKeys(account));
  }

  private async checkKey(
    code: "wrong_key" | "wrong_sponsor_key",
    { account, publicKey }: { account: bigint; publicKey: string },
    record: Account | null,
  ): Promise<RefusalError | undefined> {
    if (record?.publicKey === publicKey) return undefined;
    const { value, height } = await this.readKeys(account);
    if (value?.keys.includes(publicKey)) return undefined;
    return new RefusalError(code, height, `account ${account} does not have the public key ${publicKey}`);
  }

  private async checkRecovery(): Promise<RefusalError | undefined> {
    const { account, publicKey, operation } = this.transaction;
    const { value, height, seal } = await this.readKeys(account);
    if (value?.recovery?.key !== publicKey)
      return new RefusalError("wrong_key", height, `account ${account} does not have the recovery key ${publicKey}`);
    const { dueTimeMs } = value.recovery;
    const reason = `the recovery of account ${account} has dueTimeMs=${String(dueTimeMs)}`;
    if (operation.op === "start_recovery")
      return dueTimeMs === null ? undefined : new RefusalError("recovery_pending", height, reason);
    return dueTimeMs !== null && dueTimeMs <= seal.timeMs
      ? undefined
      : new RefusalError("recovery_not_due", height, reason);
  }

  private checkBalance(payer: bigint, answer: Answer<Account | null>): RefusalError | undefined {
    const balance = answer.value?.balance ?? 0n;
    // An epoch can change the fee, so the proof is a copy that was skipped between two reads of one balance.
    if (this.balanceRead?.value?.balance !== balance) this.balanceRead = answer;
    if (this.unpaidHeight <= this.balanceRead.height) return undefined;
    const reason = `account ${payer} has balance ${balance}, which is below the fee`;
    return new RefusalError(this.unpaidCode, this.unpaidHeight, reason);
  }
}
