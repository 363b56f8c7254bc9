import {
  renderCard,
  renderIdLink,
  renderOutcome,
  renderPage,
  renderPagedTable,
  renderSource,
  renderTransactionLink,
} from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatInteger, formatName } from "../format.js";
import { renderValue } from "./value.js";

/** Each row of a history may cost one pairing. */
const PAGE_LIMIT = 10;

export async function renderAccountPage(
  { client, options }: PageContext,
  id: string,
  height?: string,
): Promise<HTMLElement> {
  const account = BigInt(id);
  const answer = await client.getAccount(account, {
    ...options,
    height: height === undefined ? undefined : BigInt(height),
  });
  const page = renderPage(
    `Account ${id}`,
    renderValue("account", id, answer, ({ balance, publicKey }) => ({
      Balance: formatInteger(balance),
      "Public key": createElement("code", publicKey),
    })),
  );
  if (height !== undefined || !answer.value) return page;
  const history = renderPagedTable(
    ["Transaction", "Height", "Sender", "Operation", "Outcome"],
    "No transactions.",
    async (cursor) => {
      const { rows, nextCursor } = await client.storefront.listTransactions(account, {
        ...options,
        cursor,
        limit: PAGE_LIMIT,
      });
      return {
        nextCursor,
        rows: rows.map(({ transaction, receipt }) => [
          renderTransactionLink(transaction.id),
          renderIdLink("height", receipt.height),
          renderIdLink("account", transaction.account),
          formatName(transaction.operation.op),
          renderOutcome(receipt),
        ]),
      };
    },
  );
  const items = renderPagedTable(["Drop", "Serial", "Listed for"], "No items.", async (cursor) => {
    const { rows, nextCursor, unknownCount } = await client.storefront.listItems(account, {
      ...options,
      cursor,
      limit: PAGE_LIMIT,
    });
    return {
      nextCursor,
      unknownCount,
      rows: rows.map(({ drop, serial, price }) => [
        renderIdLink("drop", drop),
        String(serial),
        price === null ? "–" : formatInteger(price),
      ]),
    };
  });
  page.append(
    createElement(
      "div.columns",
      renderCard("Transactions", renderSource("rows"), history),
      renderCard("Items", renderSource("rows"), items),
    ),
  );
  return page;
}
