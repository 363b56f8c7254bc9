// The cards of offers, auctions and an account's orders.
import type { Auction, OrderRow, OrderStatus } from "../src/index.js";
import { renderBadge, renderCard, renderFields, renderIdLink, renderItemLink, renderSource } from "./components.js";
import { createElement, createLink, type Content } from "./dom.js";
import { formatExactDuration, formatInteger, formatName, formatTime } from "./format.js";
import { renderList, type ListDefinition } from "./list.js";
import type { Snapshot } from "./snapshot.js";

const PAGE_LIMIT = 20;

const renderStatus = (status: OrderStatus) => renderBadge(status === "open" ? "sealed" : "warning", formatName(status));

function renderTarget({ drop, serial }: { drop: bigint; serial: bigint | null }): Content {
  return serial === null ? createLink(`drop/${drop}`, `Any item of drop ${drop}`) : renderItemLink(drop, serial);
}

export function renderAuction({ linkHeight }: Snapshot, auction: Auction): HTMLElement {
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
  return renderCard("Auction", renderSource("verified"), fields);
}

/**
 * A gateway has these lists only for its latest height, which the page may not have. So each row states its own, and a
 * page of a past height or of a stalled network has no such list.
 */
function renderLatestList<Row>(
  snapshot: Snapshot,
  list: Pick<ListDefinition<Row>, "title" | "headings" | "loadPage" | "renderRow">,
): Content {
  if (snapshot.linkHeight !== undefined || snapshot.stalledHeight !== undefined) return "";
  return renderList(snapshot, { ...list, source: "rows", emptyText: "None.", isOptional: true, limit: PAGE_LIMIT });
}

export function renderOffers(snapshot: Snapshot, drop: bigint, serial?: bigint): Content {
  return renderLatestList(snapshot, {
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
  return renderLatestList(snapshot, {
    title: "Orders",
    headings: ["Order", "For", "Price", "End time", "Status", "Height"],
    loadPage: (options) => snapshot.client.storefront.listOrders(account, options),
    renderRow: (row) => [...listOrderCells(row), String(row.height)],
  });
}
