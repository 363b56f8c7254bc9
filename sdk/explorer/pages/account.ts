import { NO_DAILY_LIMIT, type AccountKeys, type ItemRow, type LimitedKey } from "../../src/index.js";
import {
  createStateLink,
  renderBadge,
  renderCard,
  renderIdLink,
  renderItemLink,
  renderKey,
  renderPage,
  renderSource,
  renderTable,
} from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, type Content } from "../dom.js";
import { formatExactDuration, formatInteger, formatLock, formatName, formatTime } from "../format.js";
import { renderAccountHistory } from "../history.js";
import { renderItems } from "../items.js";
import { renderList } from "../list.js";
import { renderOrders } from "../orders.js";
import { renderSnapshot, type Snapshot } from "../snapshot.js";
import { renderValue } from "./value.js";

const makeRoute = (account: bigint, drop?: bigint) => `account/${account}${drop === undefined ? "" : `/drop/${drop}`}`;

function listKeyFields({ keys, threshold, recovery }: AccountKeys): Record<string, Content> {
  return {
    Keys: createElement("div", ...keys.map(renderKey)),
    ...(threshold && { "Required signatures": String(threshold) }),
    ...(recovery && {
      "Recovery key": renderKey(recovery.key),
      "Recovery delay": formatExactDuration(recovery.delayMs),
      Recovery:
        recovery.dueTimeMs === null
          ? "Not started"
          : createElement("div", renderBadge("warning", "Pending"), ` until ${formatTime(recovery.dueTimeMs)}`),
    }),
    ...(recovery?.change && {
      "Next recovery key": createElement(
        "div",
        recovery.change.key === null ? "None" : renderKey(recovery.change.key),
        ` from ${formatTime(recovery.change.dueTimeMs)}`,
      ),
    }),
  };
}

function renderLimitedKeys(limitedKeys: Required<LimitedKey>[]): HTMLElement {
  const rows = limitedKeys.map(({ key, permissions, dailyLimit, endTimeMs }) => [
    renderKey(key),
    permissions.map(formatName).join(", "),
    dailyLimit === NO_DAILY_LIMIT ? "None" : formatInteger(dailyLimit),
    endTimeMs === 0n ? "None" : formatTime(endTimeMs),
  ]);
  const table = renderTable(["Key", "Permissions", "Daily limit", "End time"], rows, "");
  return renderCard("Limited keys", renderSource("verified"), table);
}

function renderPayouts(snapshot: Snapshot, account: bigint): HTMLElement {
  return renderList(snapshot, {
    title: "Fee payouts",
    source: "reported",
    headings: ["Epoch", "Amount", "Height", "Time"],
    emptyText: "No payouts.",
    height: snapshot.height,
    isOptional: true,
    limit: 10,
    loadPage: async (options) => {
      const page = await snapshot.client.storefront.listPayouts(account, options);
      return { ...page, rows: page.rows.filter(({ height }) => height <= snapshot.height) };
    },
    renderRow: ({ epoch, amount, height, timeMs }) => [
      String(epoch),
      `+${formatInteger(amount)}`,
      renderIdLink("height", height),
      formatTime(timeMs),
    ],
  });
}

/** Returns the items of account, or only those of drop. */
function renderInventory(snapshot: Snapshot, account: bigint, drop: bigint | undefined): HTMLElement {
  const { client, linkHeight: height } = snapshot;
  const list = {
    title: drop === undefined ? "Items" : `Items of drop ${drop}`,
    headings: ["Item", "Listed for", "Show"],
    emptyText: "No items.",
    renderRow: (row: ItemRow) => [
      renderItemLink(row.drop, row.serial, height),
      row.lock ? formatLock(row.lock) : row.price === null ? "–" : formatInteger(row.price),
      drop === undefined
        ? createStateLink(makeRoute(account, row.drop), "Only this drop", height)
        : createStateLink(makeRoute(account), "All drops", height),
    ],
  };
  if (height === undefined) return renderItems(snapshot, makeRoute(account, drop), list);
  return renderList(snapshot, {
    ...list,
    source: "rows",
    height,
    limit: 20,
    loadPage: async (options) => {
      const page = await client.storefront.listItems(account, { ...options, drop, height });
      return { ...page, isComplete: page.isComplete && options.cursor === "" };
    },
  });
}

async function renderAccount(snapshot: Snapshot, id: bigint, drop: bigint | undefined): Promise<HTMLElement> {
  const { client, readOptions } = snapshot;
  const [answer, { value: keys }, { value: heldAmount }] = await Promise.all([
    client.getAccount(id, readOptions),
    client.getKeys(id, readOptions),
    client.getHold(id, readOptions),
  ]);
  const page = renderPage(
    `Account ${id}`,
    renderValue(makeRoute(id, drop), answer, ({ balance }) => ({
      Balance: formatInteger(balance),
      ...(heldAmount > 0n && { "Held by the issuer": formatInteger(heldAmount) }),
      ...(keys && listKeyFields(keys)),
    })),
    keys?.limitedKeys ? renderLimitedKeys(keys.limitedKeys) : "",
  );
  if (!answer.value) return page;
  page.append(
    renderAccountHistory(snapshot, id),
    renderPayouts(snapshot, id),
    renderOrders(snapshot, id),
    renderInventory(snapshot, id, drop),
  );
  return page;
}

export function renderAccountPage(
  context: PageContext,
  id: string,
  dropText?: string,
  height?: string,
): Promise<HTMLElement> {
  const drop = dropText === undefined ? undefined : BigInt(dropText);
  return renderSnapshot(context, height, {
    loadItems: (options) => context.client.storefront.listItems(BigInt(id), { ...options, drop }),
    render: (snapshot) => renderAccount(snapshot, BigInt(id), drop),
  });
}
