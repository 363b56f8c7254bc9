import type { Answer } from "../../src/index.js";
import { queryItem } from "../../src/protocol/item.js";
import { renderIdLink, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatDropName, formatInteger, formatLock, formatTime } from "../format.js";
import { renderItemHistory } from "../history.js";
import { renderAuction, renderOffers } from "../orders.js";
import { hasChanged, renderSnapshot, type Snapshot } from "../snapshot.js";
import { listOwnerTerms } from "./terms.js";
import { renderValue } from "./value.js";

/** A burned item reads as null, like one that was never minted, but its proof has a record. */
function hasRecord({ client }: Snapshot, drop: bigint, serial: bigint, { height, proofs }: Answer<unknown>): boolean {
  const { message, keys } = queryItem(drop, serial);
  const query = { message, keys, decodeValues: (value: Uint8Array) => value.length > 0 };
  return client.verifier.verifyAnswer(query, height, proofs.slice(0, keys.length)).value;
}

async function renderItem(snapshot: Snapshot, drop: bigint, serial: bigint): Promise<HTMLElement> {
  const { client, readOptions, linkHeight } = snapshot;
  const [answer, { value: terms }] = await Promise.all([
    client.getItem(drop, serial, readOptions),
    client.getDrop(drop, readOptions),
  ]);
  const isBurned = answer.value === null && hasRecord(snapshot, drop, serial, answer);
  const page = renderPage(
    `Item ${drop}/${serial}`,
    renderValue(
      `item/${drop}/${serial}`,
      answer,
      ({ owner, price, endTimeMs, lock }) => ({
        Name: createElement("pre", formatDropName(terms?.metadata ?? "")),
        Drop: renderIdLink("drop", drop, linkHeight),
        Serial: String(serial),
        Owner: renderIdLink("account", owner, linkHeight),
        "Listed for": price === null ? "Not listed" : formatInteger(price),
        ...(endTimeMs !== undefined && { "Listed until": formatTime(endTimeMs) }),
        ...(lock && { Lock: formatLock(lock) }),
        ...(terms && listOwnerTerms(terms, linkHeight)),
      }),
      isBurned ? "This item was burned, or was a pack that has been opened." : undefined,
    ),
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
  if (answer.value || isBurned) page.append(renderItemHistory(snapshot, drop, serial));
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
