import { utf8ToBytes } from "@noble/hashes/utils.js";
import { IdempotencyConflictError, NonceUsedError, RemintError } from "./errors.js";
import { readNonceWord, visitNonceUses } from "./network/nonce-search.js";
import type { CallOptions, Session } from "./network/session.js";
import { deriveNonce } from "./nonces.js";
import { copyOptions } from "./options.js";
import { NONCES_PER_WORD } from "./protocol/nonce.js";
import { convertUint64, type Uint64 } from "./protocol/wire.js";
import type { Sender } from "./sender.js";

const MAX_CALLS_IN_FLIGHT = 1024;
const MAX_NAME_BYTES = 200;
const MAX_REPORTED_ACCOUNTS = 20;

/** Mints one item of drop for each of players. */
export interface Airdrop {
  drop: Uint64;
  /** Account IDs. Their order and any duplicates have no effect. */
  players: readonly Uint64[];
  /** Separates airdrops of one drop, in at most 200 bytes. A player gets one item for each name. The default is "". */
  name?: string | undefined;
}

/** The item that an airdrop has minted for a player. */
export interface Gift {
  readonly account: bigint;
  readonly serial: bigint;
  /** Set if the mint had executed before this call could send it. */
  readonly isEarlier: boolean;
}

/** Each failed mint consumes a nonce, and raises attempt. */
interface Player {
  readonly account: bigint;
  attempt: number;
  gift?: Gift;
}

/** Calls visit for each of elements. After an error it starts no further call, and throws once the others have ended. */
async function visitConcurrently<T>(elements: readonly T[], visit: (element: T) => Promise<void>): Promise<void> {
  const [remaining, errors] = [elements.values(), [] as unknown[]];
  const visitRemaining = async () => {
    for (const element of remaining) {
      if (errors.length > 0) return;
      await visit(element).catch((error: unknown) => errors.push(error));
    }
  };
  await Promise.all(Array.from({ length: Math.min(MAX_CALLS_IN_FLIGHT, elements.length) }, visitRemaining));
  if (errors.length > 0) throw errors[0];
}

/** Implements Client.runAirdrop. */
export async function runAirdrop(sender: Sender<bigint>, session: Session, airdrop: Airdrop): Promise<Gift[]> {
  airdrop = copyOptions(airdrop, ["drop", "players", "name"]);
  const { name = "" } = airdrop;
  if (utf8ToBytes(name).length > MAX_NAME_BYTES)
    throw new RangeError(`name has ${utf8ToBytes(name).length} bytes, expected at most ${MAX_NAME_BYTES}`);
  const accounts = [...new Set(airdrop.players.map((player, index) => convertUint64(`players[${index}]`, player)))];
  const players: Player[] = accounts.sort((a, b) => (a < b ? -1 : 1)).map((account) => ({ account, attempt: 0 }));
  await new AirdropRun(sender, session, convertUint64("drop", airdrop.drop), name).completeGifts(players);
  return players.flatMap(({ gift }) => gift ?? []);
}

class AirdropRun {
  private readonly readOptions: CallOptions;

  constructor(
    private readonly sender: Sender<bigint>,
    private readonly session: Session,
    private readonly drop: bigint,
    private readonly name: string,
  ) {
    this.readOptions = { timeoutMs: sender.options.timeoutMs, signal: sender.options.signal };
  }

  async completeGifts(players: Player[]): Promise<void> {
    // The supply is read before the nonces, so that no mint counts both as minted and as pending.
    const unmintedCount = await this.checkDrop();
    const listPending = () => players.filter(({ gift }) => !gift);
    await this.findExecutedMints(players);
    await this.checkPlayers(listPending());
    for (;;) {
      const [first, ...others] = listPending();
      if (!first) return;
      if (others.length >= unmintedCount)
        throw new RemintError(
          `sold_out: ${others.length + 1} players lack an item, but drop ${this.drop} has ${unmintedCount} left`,
        );
      // The first mint goes alone, so that a drop that cannot mint costs one fee.
      await this.sendMint(first);
      if (first.gift) await visitConcurrently(others, (player) => this.sendMint(player));
      await this.findExecutedMints(listPending());
    }
  }

  /** Returns the number of unminted items. */
  private async checkDrop(): Promise<bigint> {
    const { client, account } = this.sender;
    const { value: drop, height } = await client.getDrop(this.drop, this.readOptions);
    if (!drop) throw new RemintError(`unknown_drop: drop ${this.drop} does not exist at height ${height}`);
    if (drop.creator !== account)
      throw new RemintError(`not_creator: drop ${this.drop} has creator=${drop.creator}, expected ${account}`);
    return drop.supply - drop.minted;
  }

  private async checkPlayers(players: Player[]): Promise<void> {
    const unknown: bigint[] = [];
    await visitConcurrently(players, async ({ account }) => {
      if (!(await this.sender.client.getAccount(account, this.readOptions)).value) unknown.push(account);
    });
    if (unknown.length === 0) return;
    const examples = unknown.slice(0, MAX_REPORTED_ACCOUNTS).join(", ");
    throw new RemintError(`unknown_recipient: ${unknown.length} of the accounts do not exist, such as ${examples}`);
  }

  /** Neighbouring accounts get neighbouring nonces, because 256 of those share one entry of the state. */
  private computeNonce({ account, attempt }: Player): bigint {
    const first = deriveNonce(`remint/airdrop/${this.drop}/${attempt}/${account >> 8n}/${this.name}`);
    return (first & ~0xffn) | (account & 0xffn);
  }

  /** Sets the gift of each player whose mint has succeeded, and gives the others an attempt with an unused nonce. */
  private async findExecutedMints(players: Player[]): Promise<void> {
    const { session, readOptions, drop } = this;
    const { account } = this.sender;
    const [used, failed] = [new Map<bigint, Player>(), [] as Player[]];
    const words = new Map<bigint, [nonce: bigint, player: Player][]>();
    for (const player of players) {
      const nonce = this.computeNonce(player);
      const members = words.get(nonce / NONCES_PER_WORD) ?? [];
      members.push([nonce, player]);
      words.set(nonce / NONCES_PER_WORD, members);
    }
    const missing = new Map<bigint, bigint>();
    await visitConcurrently([...words], async ([index, members]) => {
      const word = await session.runCall(readOptions, (deadline) =>
        readNonceWord(session, deadline, account, index * NONCES_PER_WORD),
      );
      for (const [nonce, player] of members.filter(([nonce]) => word.isUsed(nonce))) {
        used.set(nonce, player);
        missing.set(nonce, word.getMaxUseHeight(nonce));
      }
    });
    if (used.size === 0) return;
    const description = `account ${account} used the nonce of a mint`;
    const conflicts: string[] = [];
    await session.runCall(readOptions, (deadline) => {
      const search = { account, missing, description };
      return visitNonceUses(session, deadline, search, (nonce, { transaction: { id, operation }, receipt }) => {
        const player = used.get(nonce);
        deadline.restartTimer();
        if (operation.op !== "mint_item" || operation.drop !== drop || operation.to !== player?.account)
          conflicts.push(id);
        else if (receipt.status === "ok")
          player.gift = { account: player.account, serial: receipt.allocated, isEarlier: true };
        else failed.push(player);
      });
    });
    if (conflicts.length > 0)
      throw new IdempotencyConflictError(`transaction ${conflicts[0]} has the nonce of a mint of this airdrop`);
    for (const player of failed) player.attempt++;
    await this.findExecutedMints(failed);
  }

  /** Leaves player without a gift if another call has used its nonce. */
  private async sendMint(player: Player): Promise<void> {
    const { client, account, signer, options } = this.sender;
    const mint = { op: "mint_item", drop: this.drop, to: player.account } as const;
    try {
      const receipt = await client.submitOperation(account, signer, mint, {
        ...options,
        nonce: this.computeNonce(player),
      });
      if (receipt.status !== "ok")
        throw new RemintError(`mint_item for account ${player.account} is ${receipt.status} with ${receipt.code}`);
      player.gift = { account: player.account, serial: receipt.allocated, isEarlier: false };
    } catch (error) {
      if (!(error instanceof NonceUsedError)) throw error;
    }
  }
}
