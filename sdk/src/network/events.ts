import { Code, ConnectError } from "@connectrpc/connect";
import { InvalidProofError, StaleAnswerError, UnknownRecordError } from "../errors.js";
import type { Event as EventMessage, StreamEventsResponse } from "../generated/remint/v1/storefront_pb.js";
import { locateAmounts, makeFirstSale, sumEarnings, type Amounts } from "../protocol/amounts.js";
import type { Definition } from "../protocol/definition.js";
import { getDefinition } from "../protocol/operation.js";
import type { Receipt } from "../protocol/receipt.js";
import { describeTransaction, type DescribedTransaction } from "../protocol/transaction.js";
import type { Verifier } from "../verifier.js";
import { restoreSeals } from "./ancestry.js";
import type { Freshness } from "./freshness.js";
import { ARCHIVE_TIMEOUT_FACTOR, isMissingHistory, isRejection, isTimeout, type Gateway } from "./gateway.js";
import { RejectionLog } from "./rejections.js";
import { yieldIfBusy } from "./scheduler.js";
import type { Session } from "./session.js";
import { computeRetryDelay, waitForDelay, waitForFirst } from "./timing.js";
import { waitForTurn } from "./turns.js";

/** An executed transaction. Every field is proven, except reportedFee and a sale whose isProven is false. */
export interface LedgerEvent extends Amounts {
  /** The position "HEIGHT.CHUNK.INDEX", after which streamEvents can resume on any gateway. */
  readonly cursor: string;
  readonly transaction: DescribedTransaction;
  readonly receipt: Receipt;
  /** The encoding that Verifier.verifyAmounts accepts or, for an atomic transaction, verifyAllocations. */
  readonly amountsProof?: Uint8Array;
  /** The gateway's unproven report of the fee that the sponsor, or else the sender, paid. */
  readonly reportedFee?: bigint | undefined;
  /**
   * For an atomic transaction, one event for each operation, with its own account, nonce, operation, receipt.allocated,
   * amounts and reportedFee. All have the cursor, status and code of the whole transaction.
   */
  readonly steps?: readonly LedgerEvent[];
}

export interface EventFilter {
  account: bigint | undefined;
  drop: bigint | undefined;
  withEarnings: boolean;
  withSponsored: boolean;
}

/** Reports whether filter selects event, or one of its steps. An unknown operation may match any filter. */
export function matchesFilter(event: LedgerEvent, filter: EventFilter): boolean {
  const { transaction, receipt, sale, steps = [] } = event;
  const [{ operation }, { account, drop }] = [transaction, filter];
  if (operation.op === "unknown") return true;
  if (operation.op === "atomic") return steps.some((step) => matchesFilter(step, filter));
  const drops = ["drop" in operation && operation.drop, ...(listContents(event) ?? []).map((item) => item.drop)];
  if (drop !== undefined && !drops.includes(drop)) return false;
  if (account === undefined || transaction.account === account) return true;
  if (filter.withSponsored && transaction.sponsor?.account === account) return true;
  if (receipt.status !== "ok") return false;
  if (filter.withEarnings && sale && sumEarnings(sale, account) > 0n) return true;
  return listCounterparties(event).includes(account);
}

/** Returns the other accounts whose histories have event, which has succeeded and is not atomic. */
function listCounterparties({ transaction, receipt, sale, escrow, owner }: LedgerEvent): unknown[] {
  const accounts: Record<string, unknown> = {
    ...transaction.operation,
    "event.allocated": receipt.allocated,
    "event.owner": owner,
    "event.seller": sale?.seller ?? escrow?.seller,
    "event.outbid": escrow?.outbid?.account,
    "event.buyer": sale?.buyer ?? escrow?.account,
    "event.sponsor": transaction.sponsor?.account,
  };
  return (getDefinition(transaction.operation.op).counterparties ?? []).map((source) => accounts[source]);
}

/** Returns Receipt.allocated if event has succeeded and that number is what name says. */
export function findAllocated(
  { transaction, receipt }: LedgerEvent,
  name: Definition["allocated"],
): bigint | undefined {
  return receipt.status === "ok" && getDefinition(transaction.operation.op).allocated === name
    ? receipt.allocated
    : undefined;
}

/** Returns the item that event names or has minted. */
export function findItem(event: LedgerEvent): { drop: bigint; serial: bigint } | undefined {
  const { drop, serial = findAllocated(event, "serial") } = event.transaction.operation as {
    drop?: bigint;
    serial?: bigint;
  };
  return drop === undefined || serial === undefined ? undefined : { drop, serial };
}

/** Returns the items that event names as the contents of a pack. */
export function listContents({ transaction: { operation } }: LedgerEvent) {
  return "contents" in operation ? operation.contents : undefined;
}

/** Reports whether event succeeded and minted or changed the item. An unknown operation may change any. */
export function changesItem(event: LedgerEvent, drop: bigint, serial: bigint): boolean {
  const { op } = event.transaction.operation;
  if (event.receipt.status !== "ok") return false;
  if (event.steps) return event.steps.some((step) => changesItem(step, drop, serial));
  const items = getDefinition(op).itemEffect ? (listContents(event) ?? [findItem(event)]) : [];
  return op === "unknown" || items.some((item) => item?.drop === drop && item.serial === serial);
}

/** Returns event with the amounts that message proves or, where no proof can exist, claims. */
function addAmounts(verifier: Verifier, event: LedgerEvent, message: EventMessage | undefined): LedgerEvent {
  const { transaction, receipt } = event;
  const { amountsProof = new Uint8Array(), sale: claim } = message ?? {};
  const record = locateAmounts(transaction, receipt);
  if (!record && claim && receipt.status === "ok" && transaction.operation.op === "buy_item") {
    const sale = makeFirstSale(transaction.account, claim.creator, claim.price);
    const royalty = claim.royalty < claim.price ? claim.royalty : claim.price;
    return { ...event, sale: { ...sale, seller: claim.seller, royalty, isProven: false } };
  }
  if (!record) return event;
  try {
    // A spread that adds members is several times slower in V8.
    return Object.assign({}, event, verifier.verifyAmounts(transaction, receipt, amountsProof), { amountsProof });
  } catch (error) {
    if (!(error instanceof UnknownRecordError)) throw error;
    return event;
  }
}

/** Returns event with its steps, if it is atomic. */
function addSteps(verifier: Verifier, event: LedgerEvent, message: EventMessage | undefined): LedgerEvent {
  const { cursor, transaction, receipt, reportedFee } = event;
  const { operation: atomic } = transaction;
  if (atomic.op !== "atomic") return event;
  const amountsProof = receipt.status === "ok" ? (message?.amountsProof ?? new Uint8Array()) : undefined;
  const allocations = amountsProof && verifier.verifyAllocations(receipt, amountsProof);
  const steps = atomic.steps.map((step, index) => {
    const party = atomic.parties.find(({ account }) => account === step.account);
    const stepEvent = {
      cursor,
      transaction: { ...transaction, ...step, nonce: party?.nonce ?? 0n, publicKey: party?.publicKeys[0] ?? "" },
      receipt: { ...receipt, allocated: allocations?.[index] ?? 0n },
      reportedFee: reportedFee && reportedFee / BigInt(atomic.steps.length),
    };
    return addAmounts(verifier, stepEvent, message?.operations[index]);
  });
  return { ...event, steps, ...(amountsProof && { amountsProof }) };
}

/** Derives an event from the signed bytes and the proofs in message, and checks it against filter. */
export function verifyEvent(verifier: Verifier, message: EventMessage | undefined, filter?: EventFilter): LedgerEvent {
  const transaction = describeTransaction(message?.transaction ?? new Uint8Array());
  const receipt = verifier.verifyReceipt(transaction.id, message?.outcome?.receipt ?? new Uint8Array());
  const cursor = `${receipt.height}.${receipt.chunkIndex}.${receipt.transactionIndex}`;
  const addDetails = transaction.operation.op === "atomic" ? addSteps : addAmounts;
  const event = addDetails(verifier, { cursor, transaction, receipt, reportedFee: message?.fee }, message);
  if (receipt.status === "skipped" || (filter && !matchesFilter(event, filter))) {
    throw new InvalidProofError(`event ${event.cursor} was skipped or does not match the filter`);
  }
  return event;
}

/** Returns an integer in the ledger order of cursor. A height alone follows all of its events. */
export function parseCursor(cursor: string): bigint {
  const [, height, chunkIndex = 2 ** 20 - 1, index = 2 ** 20 - 1] =
    /^(\d{1,20})(?:\.(\d{1,6})\.(\d{1,6}))?$/.exec(cursor) ?? [];
  if (height === undefined)
    throw new RangeError(`cursor="${cursor.slice(0, 40)}", expected "HEIGHT" or "HEIGHT.CHUNK.INDEX"`);
  return (BigInt(height) << 40n) | (BigInt(chunkIndex) << 20n) | BigInt(index);
}

/** Returns the lowest of claims that follows cursor, or undefined. */
function findLowestClaim(claims: Iterable<string>, cursor: string): string | undefined {
  const laterClaims = [...claims].filter((claim) => parseCursor(claim) > parseCursor(cursor));
  return laterClaims.sort((a, b) => Number(parseCursor(a) - parseCursor(b)))[0];
}

/** Follows the cursors that one gateway reports on one stream. */
class CursorMonitor {
  private readonly startTimeMs = performance.now();
  private claimTimeMs = this.startTimeMs;
  private sealedHeight: bigint | undefined;
  private readonly cursorHeight: bigint;

  /** callTimeMs is the ledger's time at the call. A gateway whose seal is older may only lag behind the cursor. */
  constructor(
    private readonly freshness: Freshness,
    private claimedCursor: string,
    private readonly callTimeMs: number,
  ) {
    this.cursorHeight = parseCursor(claimedCursor) >> 40n;
  }

  /** Reports whether the gateway has read on. Throws if it stands still, or keeps sealing below the cursor. */
  checkResponse({ cursor, progress }: StreamEventsResponse): boolean {
    const { maxStalenessMs, maxLagMs } = this.freshness.limits;
    if (progress && progress.height < this.cursorHeight) {
      const isSealing =
        progress.timeMs > this.callTimeMs &&
        progress.height > (this.sealedHeight ?? progress.height) &&
        this.freshness.clock.isRecent(Number(progress.timeMs));
      if (isSealing && performance.now() - this.startTimeMs > maxLagMs) {
        const message = `the cursor's height ${this.cursorHeight} is above the sealed height ${progress.height}`;
        throw new ConnectError(message, Code.OutOfRange);
      }
    }
    // The first response repeats the cursor, before the gateway has looked for the next height.
    const hasMoved = cursor !== this.claimedCursor && this.sealedHeight !== undefined;
    if (cursor !== this.claimedCursor) [this.claimedCursor, this.claimTimeMs] = [cursor, performance.now()];
    this.sealedHeight = progress?.height ?? 0n;
    // Unlike a submission, a stream moves at no cost to the ledger, so it needs no reason to suspect the gateway.
    if (performance.now() - this.claimTimeMs > maxStalenessMs)
      throw new StaleAnswerError(`the stream stood still for maxStalenessMs=${maxStalenessMs}`);
    return hasMoved;
  }
}

/**
 * Yields the responses of one gateway's stream after cursor. Whenever another stream takes over its connection, it
 * continues at its next turn from the gateway's latest cursor.
 */
async function* receiveInTurns(
  gateway: Gateway,
  cursor: string,
  filter: EventFilter,
  timeoutMs: number,
  signal: AbortSignal,
): AsyncGenerator<StreamEventsResponse, void, undefined> {
  for (let isResumed = false; ; isResumed = true) {
    const turn = await waitForTurn(gateway.url.base, signal);
    const request = { ...filter, cursor, withReceipts: true, ancestry: {} };
    try {
      for await (const response of gateway.receiveStream(timeoutMs, turn.signal, (streamSignal) =>
        gateway.storefront.streamEvents(request, { signal: streamSignal }),
      )) {
        const hasMoved = response.events.length > 0 || response.cursor !== cursor;
        if (hasMoved) turn.recordProgress();
        cursor = response.cursor;
        // After the wait for a turn, the repetition of the cursor would appear as a standstill.
        if (hasMoved || !isResumed) yield response;
        isResumed = false;
      }
      if (!turn.signal.aborted) return;
    } catch (error) {
      if (!turn.signal.aborted) throw error;
    } finally {
      turn.releaseConnection();
    }
  }
}

/** Yields each gateway once, by the ranking at the time of each choice. */
function* rankEachOnce(session: Session): Generator<Gateway> {
  const tried = new Set<Gateway>();
  for (let gateway; (gateway = session.rankGateways().find((candidate) => !tried.has(candidate))); tried.add(gateway))
    yield gateway;
}

/**
 * Yields the events after startCursor in strictly ascending order, and reconnects until signal aborts. It throws
 * NotFoundError if the gateways confirm that they cannot serve the cursor.
 */
export async function* followEvents(
  session: Session,
  startCursor: string,
  filter: EventFilter,
  signal: AbortSignal,
  handleFailure: (failure: Error) => void,
): AsyncGenerator<LedgerEvent, never, undefined> {
  // A gateway's own cursor is unproven: resuming from it would let one gateway make the next skip events. So claims,
  // the highest cursor of each gateway, is used only if the gateways have pruned the height of the last event.
  let cursor = startCursor;
  const callTimeMs = session.freshness.clock.getTime();
  const claims = new Map<Gateway, string>();
  // A URL continues at its own cursor once a connection has been too short for the range since the last event. Before
  // that, it begins at the last event again, because it may balance an honest gateway and one that has omitted events.
  const resumptions = new Map<Gateway, string>();
  const timeoutMs = ARCHIVE_TIMEOUT_FACTOR * session.silenceTimeoutMs;
  const rejectionLog = new RejectionLog();
  for (let failureCount = 0; ;) {
    const failures: Error[] = [];
    for (const gateway of rankEachOnce(session)) {
      const firstCursor = findLowestClaim([resumptions.get(gateway) ?? cursor], cursor) ?? cursor;
      const monitor = new CursorMonitor(session.freshness, firstCursor, callTimeMs);
      let [reachedCursor, sealedHeight] = [firstCursor, 0n];
      try {
        for await (const response of receiveInTurns(gateway, firstCursor, filter, timeoutMs, signal)) {
          if (response.ancestry) await restoreSeals(session, response, 0n);
          for (const message of response.events) {
            await yieldIfBusy();
            const event = verifyEvent(session.verifier, message, filter);
            if (parseCursor(event.cursor) <= parseCursor(cursor))
              throw new InvalidProofError(`event ${event.cursor} does not follow cursor ${cursor}`);
            [cursor, failureCount] = [event.cursor, 0];
            rejectionLog.recordService();
            yield event;
            signal.throwIfAborted();
          }
          session.verifier.forkSignal.throwIfAborted();
          if (monitor.checkResponse(response)) rejectionLog.recordService();
          if (response.cursor && parseCursor(response.cursor) > parseCursor(claims.get(gateway) ?? cursor))
            claims.set(gateway, response.cursor);
          reachedCursor = response.cursor || reachedCursor;
          sealedHeight ||= response.progress?.height ?? 0n;
        }
        throw new Error("the event stream ended");
      } catch (error) {
        signal.throwIfAborted();
        session.verifier.forkSignal.throwIfAborted();
        const failure = gateway.recordFailure(error);
        failures.push(failure);
        const isShort =
          parseCursor(firstCursor) > parseCursor(cursor) || parseCursor(reachedCursor) >> 40n < sealedHeight;
        if (isRejection(error) || error instanceof InvalidProofError) resumptions.delete(gateway);
        // A stale gateway neither moves nor drops the cursor of another one behind its URL.
        else if (isShort && !(error instanceof StaleAnswerError)) resumptions.set(gateway, reachedCursor);
        handleFailure(failure);
        if (isTimeout(error)) await waitForFirst([session.prober.avoidSilentGateways()], Infinity, signal);
        await waitForDelay(computeRetryDelay(failureCount++), signal);
      }
    }
    try {
      rejectionLog.recordRound(failures);
    } catch (error) {
      const claim = findLowestClaim(claims.values(), cursor);
      if (claim === undefined || !failures.some(({ cause }) => isMissingHistory(cause))) throw error;
      [cursor, failureCount] = [claim, 0];
      rejectionLog.recordService();
    }
  }
}
