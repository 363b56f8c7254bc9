import type { Drop, Sale } from "../../src/index.js";
import { createStateLink, renderBadge, renderIdLink, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, type Content } from "../dom.js";
import { formatInteger, formatTime } from "../format.js";
import { renderSnapshot, type Snapshot } from "../snapshot.js";
import { renderValue } from "./value.js";

/** Returns the terms of drop that limit the owners of its items. A buyer must see them before paying. */
export function listOwnerTerms({ authority, saleOnly, minRoyalty }: Drop, height?: bigint): Record<string, Content> {
  return {
    ...(authority !== undefined && {
      Authority: createElement(
        "div",
        renderIdLink("account", authority, height),
        " ",
        renderBadge("warning", "Can freeze and take items"),
      ),
    }),
    ...(saleOnly && { Gifts: renderBadge("warning", "Sale only") }),
    ...(minRoyalty !== undefined && { "Least royalty": formatInteger(minRoyalty) }),
  };
}

function renderShare(text: string, account: bigint, height?: bigint): HTMLElement {
  return createElement("div", `${text} to account `, renderIdLink("account", account, height));
}

export function listTerms(drop: Drop, height?: bigint): Record<string, Content> {
  const { royaltyPayees, presalePrice, presaleStartTimeMs, set } = drop;
  const payees = royaltyPayees?.map(({ account, bps }) => renderShare(`${Number(bps) / 100}%`, account, height));
  return {
    ...(payees && { "Royalty payees": createElement("div", ...payees) }),
    ...listOwnerTerms(drop, height),
    ...(presalePrice !== undefined && {
      "Presale price": formatInteger(presalePrice),
      "Presale start": presaleStartTimeMs ? formatTime(presaleStartTimeMs) : "On creation",
    }),
    ...(set !== undefined && { Set: createStateLink(`set/${set}`, String(set), height) }),
  };
}

export function renderRoyalty({ creator, royalty, royaltyShares }: Sale): HTMLElement {
  const shares = royaltyShares ?? [{ account: creator, amount: royalty }];
  return createElement("div", ...shares.map(({ account, amount }) => renderShare(formatInteger(amount), account)));
}

async function renderSet({ client, readOptions, linkHeight }: Snapshot, id: bigint): Promise<HTMLElement> {
  return renderPage(
    `Set ${id}`,
    renderValue(`set/${id}`, await client.getSet(id, readOptions), ({ creator, drops }) => ({
      Creator: renderIdLink("account", creator, linkHeight),
      Drops: createElement("div.chips", ...drops.map((drop) => renderIdLink("drop", drop, linkHeight))),
    })),
  );
}

export function renderSetPage(context: PageContext, id: string, height?: string): Promise<HTMLElement> {
  return renderSnapshot(context, height, { render: (snapshot) => renderSet(snapshot, BigInt(id)) });
}
