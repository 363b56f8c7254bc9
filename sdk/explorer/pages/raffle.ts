import { findSerial, findWinner, type Answer, type Raffle, type ReadOptions } from "../../src/index.js";
import { DRAW_WINDOW_MS } from "../../src/protocol/raffle.js";
import {
  renderCard,
  renderEntryLink,
  renderFields,
  renderIdLink,
  renderItemLink,
  renderPage,
  renderSource,
} from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, type Content } from "../dom.js";
import { formatInteger, formatName, formatTime } from "../format.js";
import { renderList } from "../list.js";
import { renderSnapshot, type Snapshot } from "../snapshot.js";
import { renderValue } from "./value.js";

function describePhase(raffle: Raffle, timeMs: bigint): string {
  if (raffle.isCanceled) return "Canceled";
  if (raffle.seed !== null) return raffle.settledCount === raffle.entryCount ? "Settled" : "Drawn";
  if (timeMs >= raffle.endTimeMs + DRAW_WINDOW_MS) return "Expired";
  return timeMs < raffle.endTimeMs ? "Before the end time" : "Waiting for the draw";
}

function renderWinners(snapshot: Snapshot, raffle: Raffle): HTMLElement {
  const { client, height, readOptions, linkHeight } = snapshot;
  const winnerCount = Number(raffle.supply < raffle.entryCount ? raffle.supply : raffle.entryCount);
  const loadWinner = async (serial: bigint) => {
    const index = findWinner(raffle, serial) ?? 0n;
    const { value: entry } = await client.getEntry(raffle.drop, index, readOptions);
    return { serial, index, entry };
  };
  return renderList(snapshot, {
    title: "Winners, computed in this browser,",
    source: "verified",
    headings: ["Item", "Entry", "Account", "Status"],
    emptyText: "The raffle has no entries.",
    height,
    limit: 20,
    loadPage: async ({ cursor, limit }) => {
      const start = Number(cursor);
      const end = Math.min(start + limit, winnerCount);
      const rows = await Promise.all(
        Array.from({ length: end - start }, (_, offset) => loadWinner(BigInt(start + offset))),
      );
      return { rows, nextCursor: end < winnerCount ? String(end) : undefined };
    },
    renderRow: ({ serial, index, entry }) => [
      renderItemLink(raffle.drop, serial, linkHeight),
      renderEntryLink(raffle.drop, index, linkHeight),
      entry ? renderIdLink("account", entry.account, linkHeight) : "",
      formatName(entry?.status ?? ""),
    ],
  });
}

/** Reads the raffle drop. If its phase depends on the time, the answer has the seal of its height, not a later one. */
async function loadRaffle(
  { client, options }: Snapshot,
  drop: bigint,
  readOptions: ReadOptions,
): Promise<Answer<Raffle | null>> {
  const answer = await client.getRaffle(drop, readOptions);
  if (answer.value?.seed !== null || answer.value.isCanceled || answer.seal.height === answer.height) return answer;
  return { ...answer, seal: await client.getSeal(answer.height, options) };
}

/** Returns a text that changes with the content of the raffle's cards. */
function describeProgress({ value, seal }: Answer<Raffle | null>): string {
  return value
    ? `${describePhase(value, seal.timeMs)} ${value.entryCount} ${value.closeHeight} ${value.settledCount}`
    : "";
}

/** Returns the cards of the raffle drop. The latest page follows it until every entry is settled. */
export async function renderRaffle(snapshot: Snapshot, drop: bigint): Promise<HTMLElement[]> {
  const answer = await loadRaffle(snapshot, drop, snapshot.readOptions);
  const { value: raffle, seal, height } = answer;
  if (!raffle) return [];
  if ((raffle.seed === null && !raffle.isCanceled) || raffle.settledCount < raffle.entryCount) {
    snapshot.followLatest(
      async (options) => describeProgress(await loadRaffle(snapshot, drop, options)) !== describeProgress(answer),
    );
  }
  const { closeHeight, seed } = raffle;
  const fields = renderFields({
    Phase: describePhase(raffle, seal.timeMs),
    "End time": formatTime(raffle.endTimeMs),
    Entries: formatInteger(raffle.entryCount),
    "Settled entries": formatInteger(raffle.settledCount),
    Escrow: formatInteger(raffle.escrow),
    ...(closeHeight !== null && { "Closed at height": renderIdLink("height", closeHeight) }),
    ...(seed !== null && {
      Seed: createElement(
        "div",
        createElement("code", seed),
        createElement("p.sealed", "✓ Recomputed from the verified seal of that height"),
      ),
    }),
  });
  const card = renderCard(`Raffle at height ${height}`, renderSource("verified"), fields);
  return seed === null ? [card] : [card, renderWinners(snapshot, raffle)];
}

export function renderDrawResult(raffle: Raffle, index: bigint, height?: bigint): Content {
  if (raffle.seed === null) return raffle.isCanceled ? "Canceled" : "Not drawn yet";
  const serial = findSerial(raffle, index);
  return serial === null ? "Lost" : createElement("span", "Won ", renderItemLink(raffle.drop, serial, height));
}

async function renderEntry(snapshot: Snapshot, drop: bigint, index: bigint): Promise<HTMLElement> {
  const { client, readOptions, linkHeight } = snapshot;
  const loadEntry = async (options: ReadOptions) => {
    const [answer, { value: raffle }] = await Promise.all([
      client.getEntry(drop, index, options),
      client.getRaffle(drop, options),
    ]);
    return { answer, raffle, progress: `${answer.value?.status} ${raffle?.seed} ${raffle?.isCanceled}` };
  };
  const { answer, raffle, progress } = await loadEntry(readOptions);
  if (answer.value?.status === "pending")
    snapshot.followLatest(async (options) => (await loadEntry(options)).progress !== progress);
  return renderPage(
    `Entry ${drop}/${index}`,
    renderValue(`entry/${drop}/${index}`, answer, ({ account, status }) => ({
      Drop: renderIdLink("drop", drop, linkHeight),
      Account: renderIdLink("account", account, linkHeight),
      ...(raffle && { Result: renderDrawResult(raffle, index, linkHeight) }),
      Status: formatName(status),
    })),
  );
}

export function renderEntryPage(
  context: PageContext,
  drop: string,
  index: string,
  height?: string,
): Promise<HTMLElement> {
  return renderSnapshot(context, height, { render: (snapshot) => renderEntry(snapshot, BigInt(drop), BigInt(index)) });
}
