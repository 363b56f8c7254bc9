import { computeOdds, type Opening, type Pack, type PackItem, type ReadOptions } from "../../src/index.js";
import { createStateLink, renderFields, renderIdLink, renderItemLink, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, type Content } from "../dom.js";
import { formatInteger } from "../format.js";
import { renderList } from "../list.js";
import { renderSnapshot, type Snapshot } from "../snapshot.js";
import { listOwnerTerms } from "./terms.js";
import { renderValue } from "./value.js";

const OPENING_PAGE_LIMIT = 10;

export function renderOpeningLink(drop: bigint, index: bigint, height?: bigint): Content {
  return createStateLink(`opening/${drop}/${index}`, `Opening ${drop}/${index}`, height);
}

export function renderContents(contents: readonly PackItem[] | null, height?: bigint): Content {
  if (!contents) return "Not drawn yet";
  return createElement("div.chips", ...contents.map(({ drop, serial }) => renderItemLink(drop, serial, height)));
}

function formatProbability(probability: number): string {
  const percentage = Number((100 * probability).toPrecision(4));
  return percentage === 100 && probability < 1 ? "Over 99.99%" : `${percentage}%`;
}

const describeStatus = ({ contents, isDelivered }: Opening) =>
  isDelivered ? "Delivered" : contents ? "Drawn" : "Waiting for the draw";

function renderOdds(snapshot: Snapshot, pack: Pack): HTMLElement {
  const odds = Array.from({ length: pack.slotCount }, (_, slot) => computeOdds(pack, slot));
  return renderList(snapshot, {
    title: "Odds of the next pack",
    source: "verified",
    headings: ["Edition", "Drawn", ...odds.map((_, slot) => `Slot ${slot}`), "Terms"],
    emptyText: "The pack has no editions.",
    height: snapshot.height,
    limit: pack.editions.length,
    loadPage: async () => {
      const rows = pack.editions.map(async (edition, index) => {
        const { value: terms } = await snapshot.client.getDrop(edition.drop, snapshot.readOptions);
        return { ...edition, index, terms };
      });
      return { rows: await Promise.all(rows), nextCursor: undefined };
    },
    renderRow: ({ drop, supply, drawnCount, weights, index, terms }) => [
      renderIdLink("drop", drop, snapshot.linkHeight),
      `${formatInteger(drawnCount)} of ${formatInteger(supply)}`,
      ...weights.map((weight, slot) =>
        weight === 0n ? "" : `${formatProbability(odds[slot]?.[index] ?? 0)} (weight ${weight})`,
      ),
      terms ? renderFields(listOwnerTerms(terms, snapshot.linkHeight)) : "",
    ],
  });
}

function renderOpenings(snapshot: Snapshot, drop: bigint, { openingCount }: Pack): HTMLElement {
  const { client, height, readOptions, linkHeight } = snapshot;
  return renderList(snapshot, {
    title: "Openings, newest first,",
    source: "verified",
    headings: ["Opening", "Account", "Contents", "Status"],
    emptyText: "No pack has been opened.",
    height,
    limit: OPENING_PAGE_LIMIT,
    loadPage: async ({ cursor, limit }) => {
      const [start, end] = [Number(cursor), Math.min(Number(cursor) + limit, Number(openingCount))];
      const answers = await Promise.all(
        Array.from({ length: end - start }, (_, offset) =>
          client.getOpening(drop, openingCount - BigInt(start + offset + 1), readOptions),
        ),
      );
      const rows = answers.flatMap(({ value }) => value ?? []);
      return { rows, nextCursor: end < openingCount ? String(end) : undefined };
    },
    renderRow: (opening) => [
      renderOpeningLink(drop, opening.index, linkHeight),
      renderIdLink("account", opening.account, linkHeight),
      renderContents(opening.contents, linkHeight),
      describeStatus(opening),
    ],
  });
}

/** Returns the cards of the packs of drop, or none if it sells other items. */
export async function renderPack(snapshot: Snapshot, drop: bigint): Promise<HTMLElement[]> {
  const { value: pack } = await snapshot.client.getPack(drop, snapshot.readOptions);
  return pack ? [renderOdds(snapshot, pack), renderOpenings(snapshot, drop, pack)] : [];
}

async function renderOpening(snapshot: Snapshot, drop: bigint, index: bigint): Promise<HTMLElement> {
  const { client, readOptions, linkHeight } = snapshot;
  const answer = await client.getOpening(drop, index, readOptions);
  const { value: shown } = answer;
  const hasChanged = async (options: ReadOptions) => {
    const { value } = await client.getOpening(drop, index, options);
    return (value && describeStatus(value)) !== (shown && describeStatus(shown));
  };
  if (shown?.isDelivered === false) snapshot.followLatest(hasChanged);
  return renderPage(
    `Opening ${drop}/${index}`,
    renderValue(`opening/${drop}/${index}`, answer, (opening) => ({
      Pack: renderItemLink(drop, opening.serial, linkHeight),
      Account: renderIdLink("account", opening.account, linkHeight),
      "Opened at height": renderIdLink("height", opening.openHeight),
      Contents: createElement(
        "div",
        renderContents(opening.contents, linkHeight),
        opening.contents ? createElement("p.sealed", "✓ The seed follows from the verified seal of that height") : "",
      ),
      Status: describeStatus(opening),
    })),
  );
}

export function renderOpeningPage(
  context: PageContext,
  drop: string,
  index: string,
  height?: string,
): Promise<HTMLElement> {
  return renderSnapshot(context, height, {
    render: (snapshot) => renderOpening(snapshot, BigInt(drop), BigInt(index)),
  });
}
