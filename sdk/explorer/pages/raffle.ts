import { findSerial, findWinner, type Answer, type Raffle } from "../../src/index.js";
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
import { renderLive } from "../live.js";
import { makeReadOptions, renderValue } from "./value.js";

function describePhase(raffle: Raffle, timeMs: bigint): string {
  if (raffle.isCanceled) return "Canceled";
  if (raffle.seed !== null) return raffle.settledCount === raffle.entryCount ? "Settled" : "Drawn";
  if (timeMs >= raffle.endTimeMs + DRAW_WINDOW_MS) return "Expired";
  return timeMs < raffle.endTimeMs ? "Before the end time" : "Waiting for the draw";
}

function renderWinners(context: PageContext, raffle: Raffle, height: bigint, pastHeight?: string): HTMLElement {
  const winnerCount = Number(raffle.supply < raffle.entryCount ? raffle.supply : raffle.entryCount);
  const loadWinner = async (serial: bigint) => {
    const index = findWinner(raffle, serial) ?? 0n;
    const { value: entry } = await context.client.getEntry(raffle.drop, index, makeReadOptions(context, height));
    return { serial, index, entry };
  };
  return renderList(context, {
    title: "Winners, computed in this browser,",
    source: "rows",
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
      renderItemLink(raffle.drop, serial, pastHeight),
      renderEntryLink(raffle.drop, index, pastHeight),
      entry ? renderIdLink("account", entry.account, pastHeight) : "",
      formatName(entry?.status ?? ""),
    ],
  });
}

/** Returns the raffle drop at height. If its phase depends on the time, the answer has the seal of that height, not a later one. */
async function loadRaffle(context: PageContext, drop: bigint, height?: string): Promise<Answer<Raffle | null>> {
  const answer = await context.client.getRaffle(drop, makeReadOptions(context, height));
  if (answer.value?.seed !== null || answer.value.isCanceled || answer.seal.height === answer.height) return answer;
  return { ...answer, seal: await context.client.getSeal(answer.height, context.options) };
}

/** Returns the cards for a result of Client.getRaffle, which has verified the seed. */
function renderRaffleCards(
  { value: raffle, seal, height }: Answer<Raffle | null>,
  getWinners: (raffle: Raffle, height: bigint) => HTMLElement,
): HTMLElement[] {
  if (!raffle) return [];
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
  return seed === null ? [card] : [card, getWinners(raffle, height)];
}

/** Returns the cards of the raffle drop at height. Without one, they follow it until every entry is settled. */
export function renderRaffle(context: PageContext, drop: bigint, height?: string): Promise<HTMLElement> {
  // The list names its height, and keeps its loaded rows while the entries are settled.
  let winners: HTMLElement | undefined;
  const getWinners = (raffle: Raffle, readHeight: bigint) =>
    (winners ??= renderWinners(context, raffle, readHeight, height));
  return renderLive(context, {
    load: () => loadRaffle(context, drop, height),
    render: (answer) => renderRaffleCards(answer, getWinners),
    getVersion: ({ value, seal }) =>
      value
        ? `${describePhase(value, seal.timeMs)} ${value.entryCount} ${value.closeHeight} ${value.settledCount}`
        : "",
    isFinal: ({ value }) =>
      height !== undefined ||
      !value ||
      ((value.seed !== null || value.isCanceled) && value.settledCount === value.entryCount),
  });
}

function renderDrawResult(raffle: Raffle, index: bigint, height?: string): Content {
  if (raffle.seed === null) return raffle.isCanceled ? "Canceled" : "Not drawn yet";
  const serial = findSerial(raffle, index);
  return serial === null ? "Lost" : createElement("span", "Won ", renderItemLink(raffle.drop, serial, height));
}

export async function renderEntryPage(
  context: PageContext,
  dropText: string,
  indexText: string,
  height?: string,
): Promise<HTMLElement> {
  const [drop, index] = [BigInt(dropText), BigInt(indexText)];
  const loadEntry = async () => {
    const answer = await context.client.getEntry(drop, index, makeReadOptions(context, height));
    const { value: raffle } = await context.client.getRaffle(drop, makeReadOptions(context, answer.height));
    return { answer, raffle };
  };
  const content = await renderLive(context, {
    load: loadEntry,
    render: ({ answer, raffle }) => [
      renderValue(`entry/${drop}/${index}`, answer, ({ account, status }) => ({
        Drop: renderIdLink("drop", drop, height),
        Account: renderIdLink("account", account, height),
        ...(raffle && { Result: renderDrawResult(raffle, index, height) }),
        Status: formatName(status),
      })),
    ],
    getVersion: ({ answer, raffle }) => `${answer.value?.status} ${raffle?.seed} ${raffle?.isCanceled}`,
    isFinal: ({ answer }) => height !== undefined || answer.value?.status !== "pending",
  });
  return renderPage(`Entry ${drop}/${index}`, content);
}
