// The cards of offers, auctions and an account's orders.
import type { Auction, OrderRow, OrderStatus } from "../src/index.js";
import {
  renderBadge,
  renderCard,
  renderFields,
  renderIdLink,
  renderItemLink,
  renderNote,
  renderOmission,
  renderSource,
} from "./components.js";
import { createElement, createLink, type Content } from "./dom.js";
import { formatExactDuration, formatInteger, formatName, formatTime } from "./format.js";
import { renderList, type ListDefinition, type ListPage } from "./list.js";
import { hasPageChanged, type Snapshot } from "./snapshot.js";

const PAGE_LIMIT = 20;

const renderStatus = (status: OrderStatus) => renderBadge(status === "open" ? "sealed" : "warning", formatName(status));

function renderTarget({ drop, serial }: { drop: bigint; serial: bigint | null }): Content {
  return serial === null ? createLink(`drop/${drop}`, `Any item of drop ${drop}`) : renderItemLink(drop, serial);
}

export function renderAuction({ height, linkHeight }: Snapshot, auction: Auction): HTMLElement {
  const { status, bidder, bid, minBid, endTimeMs, extensionMs, isRevocable } = auction;
  const fields = renderFields({
    Status: renderStatus(status),
    "Highest bid":
      bidder === null
        ? "None"
        : createElement("span", `${formatInteger(bid)} by account `, renderIdLink("account", bidder, linkHeight)),
    ...(status === "open" && { "Least next bid": formatInteger(minBid) }),
    "End time": formatTime(endTimeMs),
    ...(extensionMs > 0n && { "Least time after a bid": formatExactDuration(extensionMs) }),
    ...(isRevocable && { Revocable: "The seller can void this auction until it is settled" }),
  });
  return renderCard(`Auction at height ${height}`, renderSource("verified"), fields);
}

/**
 * A gateway has these lists only for its latest height, which the page may not have. So each row states its own. Pages that were
 * loaded at different times could omit a row between them, so a longer list is loaded again from its start, as is a changed one.
 */
function renderLatestList<Row>(
  snapshot: Snapshot,
  route: string,
  list: Pick<ListDefinition<Row>, "title" | "headings" | "loadPage" | "renderRow">,
): Content {
  const { title } = list;
  const name = `the ${title.toLowerCase()}`;
  if (snapshot.linkHeight !== undefined) return renderOmission(route, name);
  if (snapshot.stalledHeight !== undefined) return renderNote(`The gateway cannot list ${name} during a stall.`);
  const pageCount = snapshot.pageCounts.get(title) ?? 1;
  const shownPages = new Map<string, ListPage<Row>>();
  snapshot.followLatest(async (options) => {
    for (const [cursor, page] of shownPages)
      if (hasPageChanged(page, await list.loadPage({ ...options, cursor, limit: PAGE_LIMIT }))) return true;
    return false;
  });
  return renderList(snapshot, {
    ...list,
    source: "rows",
    emptyText: "None.",
    isOptional: true,
    limit: PAGE_LIMIT,
    loadPage: async (options) => {
      if (shownPages.size === pageCount) {
        snapshot.pageCounts.set(title, pageCount + 1);
        await snapshot.moveToLatest();
        throw snapshot.options.signal.reason; // The move has discarded this card.
      }
      const page = await list.loadPage(options);
      shownPages.set(options.cursor, page);
      return page;
    },
  });
}

export function renderOffers(snapshot: Snapshot, drop: bigint, serial?: bigint): Content {
  return renderLatestList(snapshot, serial === undefined ? `drop/${drop}` : `item/${drop}/${serial}`, {
    title: "Offers by price",
    headings: ["For", "Price", "Buyer", "Offer ID", "End time", "Height"],
    loadPage: (options) => snapshot.client.storefront.listOffers(drop, { ...options, serial }),
    renderRow: (row) => [
      renderTarget(row),
      formatInteger(row.price),
      renderIdLink("account", row.buyer),
      String(row.offer),
      formatTime(row.endTimeMs),
      String(row.height),
    ],
  });
}

function listOrderCells(row: OrderRow): Content[] {
  if (row.kind === "listing") {
    const { price, endTimeMs } = row.listing;
    const end = endTimeMs === undefined ? "None" : formatTime(endTimeMs);
    return ["Listing", renderTarget(row.listing), formatInteger(price ?? 0n), end, renderStatus("open")];
  }
  const [name, order, price] =
    row.kind === "offer"
      ? [`Offer ${row.offer.offer}`, row.offer, row.offer.price]
      : [formatName(row.kind), row.auction, row.auction.bidder === null ? row.auction.price : row.auction.bid];
  return [name, renderTarget(order), formatInteger(price), formatTime(order.endTimeMs), renderStatus(order.status)];
}

export function renderOrders(snapshot: Snapshot, account: bigint): Content {
  return renderLatestList(snapshot, `account/${account}`, {
    title: "Orders",
    headings: ["Order", "For", "Price", "End time", "Status", "Height"],
    loadPage: (options) => snapshot.client.storefront.listOrders(account, options),
    renderRow: (row) => [...listOrderCells(row), String(row.height)],
  });
}
