import type { Drop } from "../../src/index.js";
import { waitForDelay } from "../../src/network/timing.js";
import { renderBadge, renderBar, renderIdLink, renderItemLink, renderOmission, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatDropName, formatInteger, formatName, formatTime } from "../format.js";
import { arrangeItems } from "../items.js";
import { renderList } from "../list.js";
import { renderRaffle } from "./raffle.js";
import { makeReadOptions, renderValue } from "./value.js";

const PAGE_LIMIT = 20;
const INDEX_POLL_INTERVAL_MS = 250;

function renderSupply({ minted, supply }: Drop): HTMLElement {
  return createElement(
    "div",
    `${formatInteger(minted)} of ${formatInteger(supply)}`,
    renderBar("sealed", Number(minted) / Number(supply)),
  );
}

function renderKind({ endTimeMs, status }: Drop): HTMLElement {
  return createElement(
    "div.chips",
    renderBadge("muted", endTimeMs === undefined ? "Sale" : "Raffle"),
    status ? renderBadge("warning", formatName(status)) : "",
  );
}

export async function renderDropsPage(context: PageContext): Promise<HTMLElement> {
  const { client } = context;
  const { height } = await client.getDrop(0, makeReadOptions(context));
  const loadDrop = async (id: bigint) => {
    const { value } = await client.getDrop(id, makeReadOptions(context, height));
    return value ? [{ ...value, id }] : [];
  };
  const list = renderList(context, {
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
        await waitForDelay(INDEX_POLL_INTERVAL_MS, context.options.signal);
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

export async function renderDropPage(context: PageContext, idText: string, height?: string): Promise<HTMLElement> {
  const { client } = context;
  const id = BigInt(idText);
  const answer = await client.getDrop(id, makeReadOptions(context, height));
  const page = renderPage(
    `Drop ${id}`,
    renderValue(`drop/${id}`, answer, (drop) => ({
      Kind: renderKind(drop),
      Minted: renderSupply(drop),
      Price: formatInteger(drop.price),
      Creator: renderIdLink("account", drop.creator, height),
      ...(drop.cosigner !== undefined && { Cosigner: renderIdLink("account", drop.cosigner, height) }),
      "Limit per account": drop.limit === 0n ? "None" : formatInteger(drop.limit),
      Royalty: `${Number(drop.royaltyBps) / 100}%`,
      "Start time": drop.startTimeMs === 0n ? "On creation" : formatTime(drop.startTimeMs),
      Metadata: createElement("pre", drop.metadata),
    })),
  );
  if (!answer.value) return page;
  if (answer.value.endTimeMs !== undefined) page.append(await renderRaffle(context, id, height));
  if (height !== undefined) {
    page.append(renderOmission(`drop/${id}`, "the listings"));
    return page;
  }
  page.append(
    renderList(context, {
      title: "Listings by price",
      source: "rows",
      headings: ["Item", "Price", "Seller"],
      emptyText: "No item is listed.",
      limit: PAGE_LIMIT,
      loadPage: (options) => client.storefront.listListings(id, options),
      ...arrangeItems(({ price, serial }) => ((price ?? 0n) << 64n) | serial),
      renderRow: ({ serial, price, owner }) => [
        renderItemLink(id, serial),
        formatInteger(price ?? 0n),
        renderIdLink("account", owner),
      ],
    }),
  );
  return page;
}
