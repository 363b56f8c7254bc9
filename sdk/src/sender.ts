// The options of a submission, and what the workflows of several transactions need of a Client.
import type { ExecutedTransaction } from "./network/nonce-search.js";
import type { CallOptions } from "./network/session.js";
import type { NonceOptions } from "./nonces.js";
import type { Item } from "./protocol/item.js";
import type { Signer } from "./protocol/key.js";
import type { Operation } from "./protocol/operation.js";
import type { Account, Drop } from "./protocol/query.js";
import type { Receipt } from "./protocol/receipt.js";
import type { Sponsor } from "./protocol/signing.js";
import type { Transaction } from "./protocol/transaction.js";
import type { Uint64 } from "./protocol/wire.js";
import type { Storefront } from "./storefront.js";
import type { Answer } from "./verifier.js";

export interface SignOptions extends NonceOptions {
  /** The expiry in Unix milliseconds. The default is 5 minutes after Client.getTime. */
  expiryMs?: Uint64 | undefined;
}

export interface SponsorOptions {
  /** Co-signs and pays the fee. By default the account pays. */
  sponsor?: Sponsor | undefined;
}

export interface SubmitOptions extends CallOptions, SponsorOptions {
  /** Receives each transaction before it is sent. After an error, pass the last one to submitTransaction. */
  onSigned?: (transaction: Transaction) => unknown;
}

export interface OperationOptions extends SubmitOptions, SignOptions {
  /**
   * Makes a step of a raffle or a delivery cost no fee if another transaction has done it. The call then throws a
   * RefusalError with the code already_done. From rules version 7 on, it also makes open_account fail with key_exists
   * if an account has ever added the key. It excludes nonce and idempotencyKey.
   */
  isConditional?: boolean;
}

export interface WorkflowClient {
  readonly storefront: Storefront;
  submitOperation(account: Uint64, signer: Signer, operation: Operation, options: OperationOptions): Promise<Receipt>;
  findTransaction(account: Uint64, idempotencyKey: string, options: CallOptions): Promise<ExecutedTransaction | null>;
  getAccount(account: Uint64, options: CallOptions): Promise<Answer<Account | null>>;
  getDrop(drop: Uint64, options: CallOptions): Promise<Answer<Drop | null>>;
  getItem(drop: Uint64, serial: Uint64, options: CallOptions): Promise<Answer<Item | null>>;
}

export interface Sender<Id = Uint64> {
  client: WorkflowClient;
  account: Id;
  signer: Signer;
  options: SubmitOptions;
}
