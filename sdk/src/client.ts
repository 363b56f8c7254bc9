import { checkAccountKey, findAccount, findKeyLink } from "./accounts.js";
import { runAirdrop, type Airdrop, type Gift } from "./airdrop.js";
import { bindBid, isUnboundBid } from "./bids.js";
import {
  ExpiredError,
  InvalidProofError,
  KeyRemovedError,
  NonceEvictedError,
  NonceUsedError,
  StaleAnswerError,
} from "./errors.js";
import { buyFloor, type FloorOrder, type FloorPurchase } from "./floor.js";
import { findTransaction } from "./network/idempotency.js";
import type { ExecutedTransaction } from "./network/nonce-search.js";
import { yieldIfBusy } from "./network/scheduler.js";
import { NETWORK_OPTIONS, Session, type CallOptions, type NetworkOptions } from "./network/session.js";
import { fetchReceipt, Submission } from "./network/submission.js";
import { waitUnlessAborted, type Deadline } from "./network/timing.js";
import { getChosenNonce, NonceAllocator, type NonceOptions } from "./nonces.js";
import { CALL_OPTIONS, copyOptions } from "./options.js";
import type { Step } from "./protocol/atomic.js";
import { checkDependencies } from "./protocol/dependencies.js";
import { completeDraft, makeDraft, signDraft, type Draft } from "./protocol/draft.js";
import { parseGenesis, type Genesis } from "./protocol/genesis.js";
import { bindSignal, isPasskey, type PrivateKey, type Signer } from "./protocol/key.js";
import { queryAuction, queryOffer, type Auction, type Offer } from "./protocol/order.js";
import { queryItem, type Item } from "./protocol/item.js";
import { applyRecoveryChange, queryKeys, type AccountKeys } from "./protocol/keyring.js";
import { queryFunds, queryHold, queryPayment, type Funds, type Payment } from "./protocol/money.js";
import { checkMistakes } from "./protocol/mistakes.js";
import { queryNonceStatus } from "./protocol/nonce.js";
import { copyOperation, flattenOperation, getRequiredRules, type Operation } from "./protocol/operation.js";
import {
  findContents,
  queryOpening,
  queryPack,
  queryRound,
  type Opening,
  type Pack,
  type Round,
} from "./protocol/pack.js";
import { queryAccount, type Account, type Drop, type Query } from "./protocol/query.js";
import { computeSeed, queryEntry, queryRaffle, type Entry, type Raffle } from "./protocol/raffle.js";
import type { Receipt } from "./protocol/receipt.js";
import type { Seal } from "./protocol/seal-fields.js";
import { signTransactionAsync } from "./protocol/signing.js";
import { queryAllowListEntry, queryDrop, querySet, type DropSet } from "./protocol/terms.js";
import { listParties, signTransaction, type Transaction, type UnsignedTransaction } from "./protocol/transaction.js";
import { convertUint64, decodeHex, HASH_BYTES, type Uint64 } from "./protocol/wire.js";
import type { OperationOptions, SignOptions, SponsorOptions, SubmitOptions } from "./sender.js";
import { Storefront } from "./storefront.js";
import type { Answer, Verifier } from "./verifier.js";

const DEFAULT_LIFETIME_MS = 5 * 60_000;
const SIGN_OPTIONS = ["nonce", "idempotencyKey", "expiryMs"] as const;
const READ_OPTIONS = [...CALL_OPTIONS, "height"] as const;
export const SUBMIT_OPTIONS = [...CALL_OPTIONS, "sponsor", "onSigned"] as const;

export interface ClientOptions extends NetworkOptions {
  /** The text of the genesis file, from a trusted source. */
  genesis: string;
  /** A rules version that the network is known to have activated. The default is that of the genesis. */
  rulesVersion?: number;
}

/** An account that will sign a draft with all of publicKeys. */
export interface DraftParty extends NonceOptions {
  account: Uint64;
  publicKeys: readonly string[];
}

export interface ReadOptions extends CallOptions {
  /** The sealed height to read, where 0 is the genesis state. The default is the latest. */
  height?: Uint64 | undefined;
}

/** One gateway's view of the network. Only seal is proven. */
export interface NetworkStatus {
  readonly gateway: string;
  readonly seal: Seal;
  readonly orderedHeight: bigint;
}

/**
 * A connection to one network. It trusts only the genesis file, and treats errors, silence and forged answers
 * of a gateway alike: it asks another one. Concurrent calls share requests, so one Client serves a process.
 */
export class Client {
  readonly genesis: Genesis;
  readonly verifier: Verifier;
  readonly storefront: Storefront;
  private readonly session: Session;
  private readonly nonces = new NonceAllocator();
  private readonly rulesVersion: number;

  constructor(options: ClientOptions) {
    options = copyOptions(options, [...NETWORK_OPTIONS, "genesis", "rulesVersion"]);
    this.genesis = parseGenesis(options.genesis);
    this.rulesVersion = Math.max(
      Number(convertUint64("rulesVersion", options.rulesVersion ?? 1)),
      this.genesis.rulesVersion,
    );
    this.session = new Session(this.genesis, options);
    this.verifier = this.session.verifier;
    this.storefront = new Storefront(
      this.session,
      async (callOptions) => (await this.getStatus(callOptions)).seal.height,
    );
  }

  /**
   * Returns the ledger's present time in Unix milliseconds, as far as this Client knows it. It is the local time until
   * proofs contradict that. getStatus and the latest-height reads correct it in both directions.
   */
  getTime(): number {
    return this.session.freshness.clock.getTime();
  }

  /**
   * Signs operation and submits it. If a slow local clock makes that transaction expire early, it signs once more with
   * the ledger's time and the same nonce, after the proof that the first will never execute. It never extends a chosen
   * expiryMs. A call that repeats the nonce of an executed transaction throws NonceUsedError.
   *
   * A call that repeats the idempotencyKey of an executed transaction returns its receipt, also of a failure. Otherwise
   * it throws like findTransaction. It is safe to repeat after any error.
   */
  async submitOperation(
    account: Uint64,
    signer: Signer,
    operation: Operation,
    options: OperationOptions = {},
  ): Promise<Receipt> {
    options = copyOptions(options, [...SUBMIT_OPTIONS, ...SIGN_OPTIONS, "isConditional"]);
    if (options.isConditional && getChosenNonce(options) !== undefined)
      throw new TypeError("the options have isConditional and a nonce or an idempotencyKey, expected at most one");
    operation = copyOperation(operation); // The caller may reuse it while the call is queued.
    return this.session.runCall(options, async (deadline) => {
      const submit = () => this.signAndSubmit(deadline, account, signer, operation, options);
      const { idempotencyKey } = options;
      if (getChosenNonce(options) === undefined || idempotencyKey === undefined) return submit();
      const findFirst = () =>
        findTransaction(this.session, deadline, convertUint64("account", account), idempotencyKey, [operation]);
      const first = await findFirst();
      if (first) return first.receipt;
      return submit().catch(async (error: unknown) => {
        const concurrent = error instanceof NonceUsedError && (await findFirst());
        if (concurrent) return concurrent.receipt;
        throw error;
      });
    });
  }

  /**
   * Returns the transaction that account has executed with idempotencyKey, or null after a proof that there is none yet.
   * It throws IdempotencyConflictError if that has other operations than options.operations, and NonceUsedError if the
   * key is used and no gateway supplies its transaction.
   */
  async findTransaction(
    account: Uint64,
    idempotencyKey: string,
    options: CallOptions & { operations?: readonly Operation[] } = {},
  ): Promise<ExecutedTransaction | null> {
    options = copyOptions(options, [...CALL_OPTIONS, "operations"]);
    return this.session.runCall(options, (deadline) =>
      findTransaction(this.session, deadline, convertUint64("account", account), idempotencyKey, options.operations),
    );
  }

  /**
   * Buys the cheapest listing of a drop. If another buyer takes that first, it tries once more, with a listing that the
   * gateways assign to no other such buyer. It returns the last attempt, which may have failed. After any error, also
   * NoListingError, repeat the call with the same idempotencyKey. options applies to each read and transaction.
   */
  async buyFloor(
    account: Uint64,
    signer: Signer,
    order: FloorOrder,
    options: SubmitOptions = {},
  ): Promise<FloorPurchase> {
    options = copyOptions(options, SUBMIT_OPTIONS);
    return buyFloor({ client: this, account: convertUint64("account", account), signer, options }, this.session, order);
  }

  /**
   * Gives each player exactly one item, for one fee each, and returns the gifts by ascending account. It sends nothing
   * if a player does not exist or the supply is too small. options applies to each read and transaction.
   *
   * The ledger is its only record, so it can be repeated after any error or crash, concurrently, from another machine,
   * or with more players. A repeated call reads the creator's history back to the first mint, and throws NonceUsedError
   * if the gateways no longer have it.
   */
  async runAirdrop(creator: Uint64, signer: Signer, airdrop: Airdrop, options: SubmitOptions = {}): Promise<Gift[]> {
    options = copyOptions(options, SUBMIT_OPTIONS);
    const account = convertUint64("creator", creator);
    return runAirdrop({ client: this, account, signer, options }, this.session, airdrop);
  }

  private async submitWhenSigned(
    deadline: Deadline,
    sign: () => Promise<Transaction>,
    options: SubmitOptions,
  ): Promise<Receipt> {
    this.session.checkStreamSupport();
    deadline.signal.throwIfAborted();
    const signAndReport = async () => {
      const signed = await sign();
      deadline.signal.throwIfAborted();
      await options.onSigned?.(signed);
      return signed;
    };
    const waitForSignature = () => waitUnlessAborted(signAndReport(), deadline.signal);
    // The default timeout is for the network. It leaves a player any time to answer a passkey's prompt.
    const transaction = await (options.timeoutMs === undefined
      ? deadline.pauseDuring(waitForSignature)
      : waitForSignature());
    return new Submission(this.session, deadline, transaction).waitForReceipt();
  }

  private async signAndSubmit(
    deadline: Deadline,
    account: Uint64,
    signer: Signer,
    operation: Operation,
    options: OperationOptions,
  ): Promise<Receipt> {
    const submit = (unsigned: UnsignedTransaction) =>
      this.submitWhenSigned(
        deadline,
        () => signTransactionAsync(this.genesis, bindSignal(signer, deadline.signal), unsigned, options.sponsor),
        options,
      );
    const [startTimeMs, startDateMs] = [performance.now(), Date.now()];
    const unsigned = this.makeUnsigned(account, signer, operation, options);
    if (isUnboundBid(operation)) unsigned.operation = await bindBid(this.session, deadline, operation);
    try {
      return await submit(unsigned);
    } catch (error) {
      // An execution during this call is too recent to be evicted. Only the wall clock counts a suspension.
      const elapsedMs = Math.max(performance.now() - startTimeMs, Date.now() - startDateMs);
      const isExpired = error instanceof ExpiredError || error instanceof NonceEvictedError;
      if (!isExpired || options.expiryMs !== undefined || elapsedMs > DEFAULT_LIFETIME_MS / 2) throw error;
      return submit({ ...unsigned, expiryMs: this.getTime() + DEFAULT_LIFETIME_MS });
    }
  }

  /** Signs operation for account, without network access. Each call yields a transaction that can execute. */
  signOperation(account: Uint64, key: PrivateKey, operation: Operation, options: SignOptions = {}): Transaction {
    options = copyOptions(options, SIGN_OPTIONS);
    return signTransaction(this.genesis, key, this.makeUnsigned(account, key, operation, options));
  }

  /** signOperation for any Signer, and with an optional sponsor. */
  async signOperationAsync(
    account: Uint64,
    signer: Signer,
    operation: Operation,
    options: SignOptions & SponsorOptions = {},
  ): Promise<Transaction> {
    options = copyOptions(options, [...SIGN_OPTIONS, "sponsor"]);
    const unsigned = this.makeUnsigned(account, signer, operation, options);
    return signTransactionAsync(this.genesis, signer, unsigned, options.sponsor);
  }

  /**
   * Returns an atomic transaction of up to 16 steps for up to 4 parties to sign with signDraft. It needs rules version
   * 4 and no network access. If one party has a nonce, the ledger keeps those of all forever.
   */
  async createDraft(
    parties: readonly DraftParty[],
    steps: readonly Step<Operation, Uint64>[],
    options: Pick<SignOptions, "expiryMs"> & SponsorOptions = {},
  ): Promise<Draft> {
    options = copyOptions(options, ["expiryMs", "sponsor"]);
    steps = steps.map((step) => {
      const { account, operation } = copyOptions(step, ["account", "operation"]);
      return { account, operation: copyOperation(operation) };
    });
    for (const { operation } of steps) checkMistakes(operation, options.expiryMs);
    checkDependencies(this.genesis, steps);
    const convertParty = (party: DraftParty) => {
      party = copyOptions(party, ["account", "publicKeys", "nonce", "idempotencyKey"]);
      const account = convertUint64("account", party.account);
      const nonce = getChosenNonce(party) ?? this.nonces.allocateNonce(account);
      return { account, nonce, publicKeys: party.publicKeys.map((key) => key.toLowerCase()) };
    };
    const terms = {
      parties: parties.map(convertParty),
      steps,
      expiryMs: options.expiryMs ?? this.getTime() + DEFAULT_LIFETIME_MS,
      hasExpiringNonce: parties.every((party) => getChosenNonce(party) === undefined),
    };
    return makeDraft({ ...this.genesis, rulesVersion: this.rulesVersion }, terms, options.sponsor);
  }

  /** Signs up to 16 operations of account that all take effect or none, with one signature of each of signers. */
  async signAtomic(
    account: Uint64,
    signers: Signer | readonly Signer[],
    operations: readonly Operation[],
    options: SignOptions & SponsorOptions = {},
  ): Promise<Transaction> {
    options = copyOptions(options, [...SIGN_OPTIONS, "sponsor"]);
    const { nonce, idempotencyKey, ...draftOptions } = options;
    const signerList = [signers].flat();
    const party = { account, nonce, idempotencyKey, publicKeys: signerList.map(({ publicKey }) => publicKey) };
    const steps = operations.map((operation) => ({ account, operation }));
    let draft = await this.createDraft([party], steps, draftOptions);
    for (const signer of signerList) draft = await signDraft(draft, signer);
    return completeDraft(draft);
  }

  /**
   * Permanently consumes the nonce with which account signs target, for one fee. A receipt proves that target never
   * executes. NonceUsedError proves that target or another transaction used the nonce first, and that target cannot
   * execute after the call. It throws RangeError after a proof that target has expired unexecuted, and
   * NonceEvictedError if the state no longer shows that.
   */
  async revokeTransaction(
    target: Draft | Transaction,
    account: Uint64,
    signers: Signer | readonly Signer[],
    options: CallOptions & SponsorOptions = {},
  ): Promise<Receipt> {
    options = copyOptions(options, [...CALL_OPTIONS, "sponsor"]);
    const parties = "parties" in target ? target.parties : listParties(target);
    const party = parties.find((candidate) => candidate.account === convertUint64("account", account));
    if (!party || target.chainId !== this.genesis.chainId)
      throw new RangeError(`account ${account} of chain ${this.genesis.chainId} is not a party of target`);
    const receipt = await this.session.runCall(options, async (deadline) => {
      for (;;) {
        // After the target's expiry the ledger may evict the nonce of its execution, and a revocation would succeed.
        const defaultExpiryMs = BigInt(this.getTime() + DEFAULT_LIFETIME_MS);
        const expiryMs = defaultExpiryMs < target.expiryMs ? defaultExpiryMs : target.expiryMs;
        const signOptions = { nonce: party.nonce, expiryMs, sponsor: options.sponsor };
        const boundSigners = [signers].flat().map((signer) => bindSignal(signer, deadline.signal));
        const sign = () => this.signAtomic(account, boundSigners, [{ op: "revoke" }], signOptions);
        try {
          return await this.submitWhenSigned(deadline, sign, options);
        } catch (cause) {
          // With an earlier expiry, the proof has corrected a slow clock.
          if (!(cause instanceof ExpiredError)) throw cause;
          if (expiryMs !== target.expiryMs) continue;
          const { value: status } = await this.session.readValue(
            deadline,
            queryNonceStatus(party.account, party.nonce),
          );
          const description = `nonce ${party.nonce} of account ${account}`;
          if (status.isUsed) throw new NonceUsedError(`${description} was used before target expired`, { cause });
          if (expiryMs < status.horizonMs)
            throw new NonceEvictedError(`target expired too long ago to prove whether it used ${description}`, {
              cause,
            });
          throw new RangeError(`target has passed expiryMs=${expiryMs}, so it needs no revocation`, { cause });
        }
      }
    });
    if (receipt.code === "late_revocation")
      throw new NonceUsedError(
        `nonce ${party.nonce} of account ${account} was used before height ${receipt.height} revoked it`,
      );
    return receipt;
  }

  private makeUnsigned(
    account: Uint64,
    signer: Signer,
    operation: Operation,
    options: OperationOptions,
  ): UnsignedTransaction {
    operation = flattenOperation(operation);
    const minRules = options.sponsor || isPasskey(signer.publicKey) ? 3 : 1;
    const rules = Math.max(this.rulesVersion, getRequiredRules(operation), minRules);
    checkMistakes(operation, options.expiryMs);
    const nonce = getChosenNonce(options);
    return {
      account,
      nonce: nonce ?? this.nonces.allocateNonce(convertUint64("account", account), options.isConditional),
      hasExpiringNonce: nonce === undefined && rules >= 2,
      expiryMs: options.expiryMs ?? this.getTime() + DEFAULT_LIFETIME_MS,
      operation,
    };
  }

  /**
   * Returns the verified receipt of the transaction's execution, with status ok or failed.
   *
   * Only ExpiredError proves that the transaction will never execute. After any other error, submitting the same
   * transaction again is safe, whereas signing its operation again may execute it twice.
   */
  async submitTransaction(transaction: Transaction, options: CallOptions = {}): Promise<Receipt> {
    options = copyOptions(options, CALL_OPTIONS);
    if (transaction.chainId !== this.genesis.chainId) {
      throw new RangeError(
        `transaction ${transaction.id} has chainId=${transaction.chainId}, expected ${this.genesis.chainId}`,
      );
    }
    this.session.checkStreamSupport();
    return this.session.runCall(options, (deadline) =>
      new Submission(this.session, deadline, transaction).waitForReceipt(),
    );
  }

  /** Returns the receipt of an executed transaction, or throws NotFoundError. */
  async getReceipt(transactionId: string, options: CallOptions = {}): Promise<Receipt> {
    options = copyOptions(options, CALL_OPTIONS);
    decodeHex("transactionId", transactionId, HASH_BYTES);
    return this.session.runCall(options, (deadline) => fetchReceipt(this.session, deadline, transactionId));
  }

  /**
   * Returns the verified answer to query. A latest-height answer is no older than maxStalenessMs, and reflects
   * every receipt and answer that this Client returned before the call. If only stale answers arrive, the cause
   * of the TimeoutError is a StaleAnswerError.
   */
  async readValue<T>(query: Query<T>, options: ReadOptions = {}): Promise<Answer<T>> {
    return this.runRead(options, (deadline, height) => this.session.readValue(deadline, query, height));
  }

  private runRead<T>(options: ReadOptions, read: (deadline: Deadline, height?: bigint) => Promise<T>): Promise<T> {
    options = copyOptions(options, READ_OPTIONS);
    const height = options.height === undefined ? undefined : convertUint64("height", options.height);
    return this.session.runCall(options, (deadline) => read(deadline, height));
  }

  async getAccount(account: Uint64, options?: ReadOptions): Promise<Answer<Account | null>> {
    return this.readValue(queryAccount(account), options);
  }

  async getKeys(account: Uint64, options: ReadOptions = {}): Promise<Answer<AccountKeys | null>> {
    return this.runRead(options, async (deadline, height) => {
      const answer = await this.session.readValue(deadline, queryKeys(account), height);
      if (!answer.value?.recovery?.change) return answer;
      // A later seal does not show the time of the answer's height.
      const seal =
        answer.seal.height === answer.height ? answer.seal : await this.session.fetchSeal(deadline, answer.height);
      return { ...answer, value: applyRecoveryChange(answer.value, seal.timeMs) };
    });
  }

  /** Returns the account to which publicKey is linked and for which it can still sign, or null. Both are proven. */
  async findAccount(publicKey: string, options: ReadOptions = {}): Promise<bigint | null> {
    return this.runRead(options, (deadline, height) =>
      findAccount(this.session, deadline, this.genesis, publicKey, height),
    );
  }

  /**
   * Returns the account of publicKey, and opens it at the expense of payer if there is none. It is safe to repeat after
   * any error, and to call concurrently: a linked key never opens a second account. A key that add_key, finish_recovery
   * or rotate_key gave to an account gets UnlinkedKeyError until it signs link_key. It may throw KeyRemovedError.
   * Until the network has migrated its keys to rules version 6, it waits or throws KeysNotMigratedError.
   * isNewKey states that the key's holder has added it to no account, so an account that has added it is a stranger's,
   * and is ignored.
   */
  async findOrOpenAccount(
    payer: Uint64,
    signer: Signer,
    publicKey: string,
    options: SubmitOptions & { isNewKey?: boolean } = {},
  ): Promise<bigint> {
    options = copyOptions(options, [...SUBMIT_OPTIONS, "isNewKey"]);
    const search = options.isNewKey === true ? "oldHolders" : "allHolders";
    const { session } = this;
    return session.runCall(options, async (deadline) => {
      const findLink = () => findKeyLink(session, deadline, this.genesis, publicKey, search);
      let account = await findLink();
      // That search may be stale, so the ledger checks that publicKey has no holder. If it has one, the receipt makes the
      // second search reflect every operation that was sealed before this call.
      for (let isConditional = search === "allHolders"; account === null; isConditional = false) {
        await yieldIfBusy();
        const operation = { op: "open_account", key: publicKey } as const;
        const receipt = await this.signAndSubmit(deadline, payer, signer, operation, { ...options, isConditional });
        if (receipt.status === "ok") return receipt.allocated;
        if (receipt.code !== "account_exists" && !(isConditional && receipt.code === "key_exists"))
          throw new RangeError(`open_account failed with ${receipt.code} for publicKey=${publicKey}`);
        account = await findLink();
        if (receipt.code === "account_exists") break;
      }
      if (account === null || !(await checkAccountKey(session, deadline, account, publicKey)))
        throw new KeyRemovedError(`key ${publicKey} was removed from its account`);
      return account;
    });
  }

  async getItem(drop: Uint64, serial: Uint64, options?: ReadOptions): Promise<Answer<Item | null>> {
    return this.readValue(queryItem(drop, serial), options);
  }

  async getOffer(buyer: Uint64, offer: Uint64, options?: ReadOptions): Promise<Answer<Offer | null>> {
    return this.readValue(queryOffer(buyer, offer), options);
  }

  async getAuction(drop: Uint64, serial: Uint64, options?: ReadOptions): Promise<Answer<Auction | null>> {
    return this.readValue(queryAuction(drop, serial), options);
  }

  async getDrop(drop: Uint64, options?: ReadOptions): Promise<Answer<Drop | null>> {
    return this.readValue(queryDrop(drop), options);
  }

  async getSet(set: Uint64, options?: ReadOptions): Promise<Answer<DropSet | null>> {
    return this.readValue(querySet(set), options);
  }

  /** Returns whether account may buy in the presale of drop. */
  async getAllowListEntry(drop: Uint64, account: Uint64, options?: ReadOptions): Promise<Answer<boolean>> {
    return this.readValue(queryAllowListEntry(drop, account), options);
  }

  /** Returns the funds of account that the issuer holds. */
  async getHold(account: Uint64, options?: ReadOptions): Promise<Answer<bigint>> {
    return this.readValue(queryHold(account), options);
  }

  async getFunds(options?: ReadOptions): Promise<Answer<Funds>> {
    return this.readValue(queryFunds(this.genesis), options);
  }

  async getPayment(reference: string, options?: ReadOptions): Promise<Answer<Payment | null>> {
    return this.readValue(queryPayment(reference), options);
  }

  async getEntry(drop: Uint64, entry: Uint64, options?: ReadOptions): Promise<Answer<Entry | null>> {
    return this.readValue(queryEntry(drop, entry), options);
  }

  /** For a drawn raffle, it also checks that the seed follows from the seal of the close, as the ledger has. */
  async getRaffle(drop: Uint64, options: ReadOptions = {}): Promise<Answer<Raffle | null>> {
    return this.runRead(options, async (deadline, height) => {
      const answer = await this.session.readValue(deadline, queryRaffle(drop), height);
      const raffle = answer.value;
      if (!raffle?.seed) return answer;
      const expected = computeSeed(raffle.drop, await this.session.fetchSeal(deadline, raffle.closeHeight ?? 0n));
      if (raffle.seed !== expected)
        throw new InvalidProofError(`raffle ${drop} has seed ${raffle.seed}, expected ${expected}`);
      return answer;
    });
  }

  /** The value is null unless drop sells packs. */
  async getPack(drop: Uint64, options?: ReadOptions): Promise<Answer<Pack | null>> {
    return this.readValue(queryPack(drop), options);
  }

  /** Reads the openings of drop at openHeight. If they are drawn, it checks that the seed follows from that height's seal. */
  async getRound(drop: Uint64, openHeight: Uint64, options: ReadOptions = {}): Promise<Answer<Round | null>> {
    return this.runRead(options, async (deadline, height) => {
      const answer = await this.session.readValue(deadline, queryRound(drop, openHeight), height);
      if (!answer.value?.seed) return answer;
      const expected = computeSeed(BigInt(drop), await this.session.fetchSeal(deadline, BigInt(openHeight)));
      if (answer.value.seed !== expected)
        throw new InvalidProofError(
          `round ${openHeight} of drop ${drop} has seed ${answer.value.seed}, expected ${expected}`,
        );
      return answer;
    });
  }

  /** Reads an opened pack, with the contents that follow from getRound. */
  async getOpening(drop: Uint64, opening: Uint64, options?: ReadOptions): Promise<Answer<Opening | null>> {
    const answer = await this.readValue(queryOpening(drop, opening), options);
    if (!answer.value) return answer;
    const { value: round } = await this.getRound(drop, answer.value.openHeight, options);
    return { ...answer, value: { ...answer.value, contents: round && findContents(round, opening) } };
  }

  /** Returns the verified seal of height, with the hexadecimal encoding that draw_raffle takes. */
  async getSeal(height: Uint64, options: CallOptions = {}): Promise<Seal & { encoding: string }> {
    options = copyOptions(options, CALL_OPTIONS);
    return this.session.runCall(options, (deadline) =>
      this.session.fetchSeal(deadline, convertUint64("height", height)),
    );
  }

  /** Returns the status of the first gateway that is ready and has a recent seal. */
  async getStatus(options: CallOptions = {}): Promise<NetworkStatus> {
    options = copyOptions(options, CALL_OPTIONS);
    const minHeight = this.verifier.sealedHeight;
    return this.session.runCall(options, (deadline) =>
      this.session.requestWithFailover(deadline, async (gateway, signal) => {
        const status = await gateway.ledger.getStatus({}, { signal });
        if (!status.ready) throw new StaleAnswerError(`the gateway is catching up at height ${status.sealedHeight}`);
        const seal = this.verifier.verifySeal(status.seal);
        await this.session.freshness.checkProgress(seal, minHeight);
        return { gateway: gateway.url.name, seal, orderedHeight: status.orderedHeight };
      }),
    );
  }
}
