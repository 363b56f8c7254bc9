import type { Drop } from "../../src/index.js";
import { waitForDelay } from "../../src/network/timing.js";
import { renderBadge, renderBar, renderIdLink, renderItemLink, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatDropName, formatInteger, formatName, formatTime } from "../format.js";
import { renderSales } from "../history.js";
import { renderItems } from "../items.js";
import { renderList } from "../list.js";
import { renderOffers } from "../orders.js";
import { renderSnapshot, type Snapshot } from "../snapshot.js";
import { renderPack } from "./pack.js";
import { renderRaffle } from "./raffle.js";
import { listTerms } from "./terms.js";
import { renderValue } from "./value.js";

const PAGE_LIMIT = 20;
const INDEX_POLL_INTERVAL_MS = 250;

function renderSupply({ minted, supply }: Drop): HTMLElement {
  return createElement(
    "div",
    `${formatInteger(minted)} of ${formatInteger(supply)}`,
    renderBar("sealed", Number(minted) / Number(supply)),
  );
}

function renderKind({ endTimeMs, status, pack }: Drop): HTMLElement {
  if (pack !== undefined) return renderBadge("muted", "Edition");
  return createElement(
    "div.chips",
    renderBadge("muted", endTimeMs === undefined ? "Sale" : "Raffle"),
    status ? renderBadge("warning", formatName(status)) : "",
  );
}

function renderDrops(snapshot: Snapshot): HTMLElement {
  const { client, height, readOptions } = snapshot;
  const loadDrop = async (id: bigint) => {
    const { value } = await client.getDrop(id, readOptions);
    return value ? [{ ...value, id }] : [];
  };
  const list = renderList(snapshot, {
    title: "Drops by ID",
    source: "rows",
    headings: ["Drop", "Name", "Kind", "Creator", "Price", "Minted"],
    emptyText: "No drops.",
    height,
    limit: PAGE_LIMIT,
    loadPage: async (options) => {
      let page = await client.storefront.listDrops(options);
      // No drop is ever deleted, so every later index has all drops of height.
      while (page.indexedHeight < height) {
        await waitForDelay(INDEX_POLL_INTERVAL_MS, snapshot.options.signal);
        page = await client.storefront.listDrops(options);
      }
      return { rows: (await Promise.all(page.rows.map(loadDrop))).flat(), nextCursor: page.nextCursor };
    },
    renderRow: (drop) => [
      renderIdLink("drop", drop.id),
      createElement("pre", formatDropName(drop.metadata)),
      renderKind(drop),
      renderIdLink("account", drop.creator),
      formatInteger(drop.price),
      renderSupply(drop),
    ],
  });
  return renderPage("Drops", list);
}

export function renderDropsPage(context: PageContext): Promise<HTMLElement> {
  return renderSnapshot(context, undefined, { render: renderDrops });
}

async function renderDrop(snapshot: Snapshot, id: bigint): Promise<HTMLElement> {
  const { client, readOptions, linkHeight } = snapshot;
  const answer = await client.getDrop(id, readOptions);
  const page = renderPage(
    `Drop ${id}`,
    renderValue(`drop/${id}`, answer, (drop) => ({
      Kind: renderKind(drop),
      ...(drop.pack !== undefined && { "Found in the packs of": renderIdLink("drop", drop.pack, linkHeight) }),
      Minted: renderSupply(drop),
      Price: formatInteger(drop.price),
      Creator: renderIdLink("account", drop.creator, linkHeight),
      ...(drop.cosigner !== undefined && { Cosigner: renderIdLink("account", drop.cosigner, linkHeight) }),
      "Limit per account": drop.limit === 0n ? "None" : formatInteger(drop.limit),
      Royalty: `${Number(drop.royaltyBps) / 100}%`,
      ...listTerms(drop, linkHeight),
      "Start time": drop.startTimeMs === 0n ? "On creation" : formatTime(drop.startTimeMs),
      Metadata: createElement("pre", drop.metadata),
    })),
  );
  if (!answer.value) return page;
  if (answer.value.endTimeMs !== undefined) page.append(...(await renderRaffle(snapshot, id)));
  page.append(
    ...(await renderPack(snapshot, id)),
    renderItems(snapshot, `drop/${id}`, {
      title: "Listings by price",
      headings: ["Item", "Price", "Seller"],
      emptyText: "No item is listed.",
      renderRow: ({ serial, price, owner }) => [
        renderItemLink(id, serial),
        formatInteger(price ?? 0n),
        renderIdLink("account", owner),
      ],
    }),
    renderOffers(snapshot, id),
    renderSales(snapshot, id),
  );
  return page;
}

export function renderDropPage(context: PageContext, id: string, height?: string): Promise<HTMLElement> {
  return renderSnapshot(context, height, {
    loadItems: (options) => context.client.storefront.listListings(BigInt(id), options),
    render: (snapshot) => renderDrop(snapshot, BigInt(id)),
  });
}
