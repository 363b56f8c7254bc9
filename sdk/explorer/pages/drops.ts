import type { Drop } from "../../src/index.js";
import { renderBar, renderCard, renderIdLink, renderPage, renderPagedTable, renderSource } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatInteger, formatTime } from "../format.js";
import { renderValue } from "./value.js";

const PAGE_LIMIT = 20;

function renderSupply({ minted, supply }: Drop): HTMLElement {
  return createElement(
    "div",
    `${formatInteger(minted)} of ${formatInteger(supply)}`,
    renderBar("sealed", Number(minted) / Number(supply)),
  );
}

export function renderDropsPage({ client, options }: PageContext): HTMLElement {
  const table = renderPagedTable(["Drop", "Creator", "Price", "Minted", "Metadata"], "No drops.", async (cursor) => {
    const { rows: ids, nextCursor } = await client.storefront.listDrops({ ...options, cursor, limit: PAGE_LIMIT });
    const rows = await Promise.all(
      ids.map(async (id) => {
        const { value: drop } = await client.getDrop(id, options);
        return (
          drop && [
            renderIdLink("drop", id),
            renderIdLink("account", drop.creator),
            formatInteger(drop.price),
            renderSupply(drop),
            createElement("pre", drop.metadata.slice(0, 60)),
          ]
        );
      }),
    );
    return { rows: rows.filter((row) => row !== null), nextCursor };
  });
  return renderPage("Drops", renderCard("Drops by ID", renderSource("rows"), table));
}

export async function renderDropPage(
  { client, options }: PageContext,
  id: string,
  height?: string,
): Promise<HTMLElement> {
  const answer = await client.getDrop(BigInt(id), {
    ...options,
    height: height === undefined ? undefined : BigInt(height),
  });
  const page = renderPage(
    `Drop ${id}`,
    renderValue("drop", id, answer, (drop) => ({
      Minted: renderSupply(drop),
      Price: formatInteger(drop.price),
      Creator: renderIdLink("account", drop.creator),
      "Limit per account": drop.limit === 0n ? "None" : formatInteger(drop.limit),
      Royalty: `${Number(drop.royaltyBps) / 100}%`,
      "Start time": drop.startTimeMs === 0n ? "On creation" : formatTime(drop.startTimeMs),
      Metadata: createElement("pre", drop.metadata),
    })),
  );
  if (height !== undefined || !answer.value) return page;
  const listings = renderPagedTable(["Price", "Serial", "Seller"], "No item is listed.", async (cursor) => {
    const { rows, nextCursor, unknownCount } = await client.storefront.listListings(BigInt(id), {
      ...options,
      cursor,
      limit: PAGE_LIMIT,
    });
    return {
      nextCursor,
      unknownCount,
      rows: rows.map(({ price, serial, owner }) => [
        formatInteger(price ?? 0n),
        String(serial),
        renderIdLink("account", owner),
      ]),
    };
  });
  page.append(renderCard("Listings by price", renderSource("rows"), listings));
  return page;
}
