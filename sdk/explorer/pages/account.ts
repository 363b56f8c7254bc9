import { NO_DAILY_LIMIT, type AccountKeys, type LimitedKey } from "../../src/index.js";
import {
  renderBadge,
  renderCard,
  renderIdLink,
  renderItemLink,
  renderKey,
  renderOmission,
  renderPage,
  renderSource,
  renderTable,
} from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, type Content } from "../dom.js";
import { formatExactDuration, formatInteger, formatName, formatTime } from "../format.js";
import { renderAccountHistory } from "../history.js";
import { arrangeItems } from "../items.js";
import { renderList } from "../list.js";
import { makeReadOptions, renderValue } from "./value.js";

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

function renderPayouts(context: PageContext, account: bigint): HTMLElement {
  return renderList(context, {
    title: "Fee payouts",
    source: "reported",
    headings: ["Epoch", "Amount", "Height", "Time"],
    emptyText: "No payouts.",
    isOptional: true,
    limit: 10,
    loadPage: (options) => context.client.storefront.listPayouts(account, options),
    renderRow: ({ epoch, amount, height, timeMs }) => [
      String(epoch),
      `+${formatInteger(amount)}`,
      renderIdLink("height", height),
      formatTime(timeMs),
    ],
  });
}

export async function renderAccountPage(context: PageContext, id: string, height?: string): Promise<HTMLElement> {
  const { client } = context;
  const account = BigInt(id);
  const answer = await client.getAccount(account, makeReadOptions(context, height));
  const { value: keys } = await client.getKeys(account, makeReadOptions(context, answer.height));
  const page = renderPage(
    `Account ${id}`,
    renderValue(`account/${id}`, answer, ({ balance }) => ({
      Balance: formatInteger(balance),
      ...(keys && listKeyFields(keys)),
    })),
    keys?.limitedKeys ? renderLimitedKeys(keys.limitedKeys) : "",
  );
  if (!answer.value) return page;
  if (height !== undefined) {
    page.append(renderOmission(`account/${id}`, "the history, the payouts and the items"));
    return page;
  }
  page.append(
    renderAccountHistory(context, account),
    renderPayouts(context, account),
    renderList(context, {
      title: "Items",
      source: "rows",
      headings: ["Item", "Listed for"],
      emptyText: "No items.",
      limit: 20,
      loadPage: (options) => client.storefront.listItems(account, options),
      ...arrangeItems(({ drop, serial }) => (drop << 64n) | serial),
      renderRow: ({ drop, serial, price }) => [
        renderItemLink(drop, serial),
        price === null ? "–" : formatInteger(price),
      ],
    }),
  );
  return page;
}
