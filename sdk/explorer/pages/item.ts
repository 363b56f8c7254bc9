import { renderIdLink, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatDropName, formatInteger, formatTime } from "../format.js";
import { renderItemHistory } from "../history.js";
import { renderAuction, renderOffers } from "../orders.js";
import { hasChanged, renderSnapshot, type Snapshot } from "../snapshot.js";
import { listOwnerTerms } from "./terms.js";
import { renderValue } from "./value.js";

async function renderItem(snapshot: Snapshot, drop: bigint, serial: bigint): Promise<HTMLElement> {
  const { client, readOptions, linkHeight } = snapshot;
  const [answer, { value: terms }] = await Promise.all([
    client.getItem(drop, serial, readOptions),
    client.getDrop(drop, readOptions),
  ]);
  const page = renderPage(
    `Item ${drop}/${serial}`,
    renderValue(`item/${drop}/${serial}`, answer, ({ owner, price, endTimeMs, lock }) => ({
      Name: createElement("pre", formatDropName(terms?.metadata ?? "")),
      Drop: renderIdLink("drop", drop, linkHeight),
      Serial: String(serial),
      Owner: renderIdLink("account", owner, linkHeight),
      "Listed for": price === null ? "Not listed" : formatInteger(price),
      ...(endTimeMs !== undefined && { "Listed until": formatTime(endTimeMs) }),
      ...(lock && { Lock: lock === "auction" ? "In an auction" : "Frozen" }),
      ...(terms && listOwnerTerms(terms, linkHeight)),
    })),
  );
  // A past height cannot prove that there is no auction, so the lock decides.
  const auction = answer.value?.lock === "auction" && (await client.getAuction(drop, serial, readOptions)).value;
  snapshot.followLatest(async (options) =>
    hasChanged(answer.value, (await client.getItem(drop, serial, options)).value),
  );
  if (auction) {
    snapshot.followLatest(async (options) =>
      hasChanged(auction, (await client.getAuction(drop, serial, options)).value),
    );
    page.append(renderAuction(snapshot, auction));
  }
  if (answer.value) page.append(renderOffers(snapshot, drop, serial));
  // A burned item reads as null, and has a history.
  if (answer.value || (terms && terms.minted > 0n && serial < terms.supply))
    page.append(renderItemHistory(snapshot, drop, serial));
  return page;
}

export function renderItemPage(
  context: PageContext,
  drop: string,
  serial: string,
  height?: string,
): Promise<HTMLElement> {
  return renderSnapshot(context, height, { render: (snapshot) => renderItem(snapshot, BigInt(drop), BigInt(serial)) });
}
