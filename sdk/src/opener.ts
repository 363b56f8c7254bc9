import { SUBMIT_OPTIONS, type Client } from "./client.js";
import { RemintError } from "./errors.js";
import type { CallOptions } from "./network/session.js";
import { waitForDelay } from "./network/timing.js";
import { copyOptions } from "./options.js";
import type { Signer } from "./protocol/key.js";
import { findContents, queryOpening, queryRound, type Opening, type PackItem, type Round } from "./protocol/pack.js";
import { convertUint64, type Uint64 } from "./protocol/wire.js";
import type { Sender, SubmitOptions } from "./sender.js";
import { submitSharedStep, submitStep } from "./steps.js";

/** The time for which an Opener expects another one's reveal. */
const REVEAL_STANDBY_MS = 1000;
const ROUND_POLL_INTERVAL_MS = 40;
/** Bounds the rounds that an Opener reveals at once for absent players. */
const MAX_REVEALS_IN_FLIGHT = 16;

export type DeliveredOpening = Opening & { readonly contents: PackItem[] };

/** Reports that a pack is consumed, but not delivered. Opener.deliverPack finishes it. */
export class UndeliveredPackError extends RemintError {
  constructor(
    readonly drop: bigint,
    readonly opening: bigint,
    cause: unknown,
  ) {
    super(`the pack is consumed, but opening ${opening} of drop ${drop} is not delivered: ${String(cause)}`, { cause });
  }
}

/**
 * Opens packs and delivers their contents, and pays the fees. Any account can deliver any opened pack, and the contents
 * do not depend on who does that, or when.
 */
export class Opener {
  private readonly options: SubmitOptions;
  private readonly readOptions: CallOptions;
  private readonly sender: Sender;

  /** options applies to each read and transaction. */
  constructor(
    private readonly client: Client,
    private readonly account: Uint64,
    signer: Signer,
    options: SubmitOptions = {},
  ) {
    this.options = options = copyOptions(options, SUBMIT_OPTIONS);
    this.sender = { client, account, signer, options };
    this.readOptions = { timeoutMs: options.timeoutMs, signal: options.signal };
  }

  /**
   * Opens a pack, verifies its contents and delivers them. That costs two fees, and one more for each round that it reveals.
   * onContents gets the verified contents before their delivery. After any error, the call may be repeated: if the account
   * has opened the pack before, it completes and returns that opening.
   */
  async openPack(drop: Uint64, serial: Uint64, onContents?: (contents: PackItem[]) => void): Promise<DeliveredOpening> {
    const pack = { drop: convertUint64("drop", drop), serial: convertUint64("serial", serial) };
    const receipt = await submitStep(this.sender, { op: "open_pack", ...pack }, ["unknown_item"]);
    const { allocated: index, height: openHeight } = receipt;
    const account = convertUint64("account", this.account);
    const opening =
      receipt.status === "ok"
        ? { ...pack, index, account, openHeight, isDelivered: false, contents: null }
        : await this.findOpening(account, pack.drop, pack.serial);
    try {
      return await this.deliverContents(opening, await this.drawRound(opening, false), onContents);
    } catch (cause) {
      throw new UndeliveredPackError(pack.drop, opening.index, cause);
    }
  }

  /** Returns the earlier opening by account of a pack that does not exist. It is the last event of that item. */
  private async findOpening(account: bigint, drop: bigint, serial: bigint): Promise<Opening> {
    const { rows } = await this.client.storefront.listItemHistory(drop, serial, { ...this.readOptions, limit: 1 });
    const event = rows
      .flatMap((row) => row.steps ?? [row])
      .find(
        ({ transaction: { account: sender, operation } }) =>
          sender === account && operation.op === "open_pack" && operation.drop === drop && operation.serial === serial,
      );
    const opening =
      event && (await this.client.readValue(queryOpening(drop, event.receipt.allocated), this.readOptions)).value;
    if (!opening) throw new RemintError("open_pack is failed with unknown_item");
    return opening;
  }

  /** Delivers the opening with index, unless that has been done, and returns it with its verified contents. */
  async deliverPack(drop: Uint64, index: Uint64): Promise<DeliveredOpening> {
    const { value: opening, height } = await this.client.readValue(queryOpening(drop, index), this.readOptions);
    if (!opening) throw new RemintError(`no such opening: drop=${drop}, opening=${index} at height=${height}`);
    return this.deliverContents(opening, await this.drawRound(opening, true));
  }

  /**
   * Returns the round of opening once it is drawn. Its first two openings reveal it at once, and the others stand by.
   * The earlier rounds are revealed at once if isLeader, and otherwise when they have made no progress for a while.
   * After each such wait it looks twice as far back, and leaves them to the player there if that round is revealed.
   */
  private async drawRound({ drop, index, openHeight }: Opening, isLeader: boolean): Promise<Round> {
    const [startTimeMs, takeoverDelayMs] = [performance.now(), REVEAL_STANDBY_MS * (1 + Math.random())];
    for (let progressTimeMs = startTimeMs, pendingHeight: bigint | null = null, leads = isLeader, distance = 1n; ;) {
      const { value: round } = await this.client.getRound(drop, openHeight, this.readOptions);
      if (!round) throw new RemintError(`no such round: drop=${drop}, openHeight=${openHeight}`);
      if (round.seed !== null) return round;
      const standbyMs = leads ? 0 : ((index - round.firstOpening).toString(2).length - 1) * REVEAL_STANDBY_MS;
      const overdueMs = performance.now() - startTimeMs - standbyMs;
      if (!round.isRevealed && overdueMs >= 0) {
        await this.revealRound(drop, openHeight);
        continue;
      }
      if (leads || overdueMs >= REVEAL_STANDBY_MS / 2) {
        const latest = (await this.client.getPack(drop, this.readOptions)).value?.pendingHeight ?? null;
        if (latest !== pendingHeight) [progressTimeMs, pendingHeight, distance] = [performance.now(), latest, 1n];
        if (!leads && performance.now() - progressTimeMs >= standbyMs + takeoverDelayMs) {
          leads = !(await this.isWaitingForDraw(drop, round.firstOpening - distance));
          [progressTimeMs, distance] = [performance.now() - standbyMs, 2n * distance];
        }
      }
      if (leads) await this.revealPendingRounds(drop, pendingHeight, openHeight);
      else await waitForDelay(ROUND_POLL_INTERVAL_MS, this.options.signal ?? new AbortController().signal);
    }
  }

  /** Reports whether there is an opening with index whose round is revealed but not drawn. */
  private async isWaitingForDraw(drop: bigint, index: bigint): Promise<boolean> {
    const opening =
      index < 0n ? null : (await this.client.readValue(queryOpening(drop, index), this.readOptions)).value;
    const round =
      opening && (await this.client.readValue(queryRound(drop, opening.openHeight), this.readOptions)).value;
    return round?.seed === null && round.isRevealed;
  }

  /** It repeats the reveal of the oldest round if necessary, because one reveal draws only 8 rounds. */
  private async revealPendingRounds(drop: bigint, pendingHeight: bigint | null, lastHeight: bigint): Promise<void> {
    const heights: bigint[] = [];
    let height = pendingHeight;
    for (let count = 0; height !== null && height <= lastHeight && count < MAX_REVEALS_IN_FLIGHT; count++) {
      const { value: round } = await this.client.readValue(queryRound(drop, height), this.readOptions);
      if (round?.seed === null && (!round.isRevealed || count === 0)) heights.push(height);
      height = round?.nextHeight ?? null;
    }
    await Promise.all(heights.map((pending) => this.revealRound(drop, pending)));
  }

  private async revealRound(drop: bigint, openHeight: bigint): Promise<void> {
    const { encoding } = await this.client.getSeal(openHeight, this.readOptions);
    await submitStep(this.sender, { op: "reveal_packs", drop, openHeight, seal: encoding });
  }

  private async deliverContents(
    opening: Opening,
    round: Round,
    onContents?: (contents: PackItem[]) => void,
  ): Promise<DeliveredOpening> {
    const { drop, index, openHeight, account: to } = opening;
    const contents = findContents(round, index) ?? [];
    onContents?.(contents.map((item) => ({ ...item })));
    if (!opening.isDelivered)
      await submitSharedStep(this.sender, { op: "deliver_pack", drop, opening: index, openHeight, to, contents }, [
        "already_delivered",
      ]);
    return { ...opening, isDelivered: true, contents };
  }
}
