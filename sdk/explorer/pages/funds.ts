import { renderIdLink, renderNote, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatInteger } from "../format.js";
import { renderSnapshot } from "../snapshot.js";
import { renderValue } from "./value.js";

export function renderFundsPage(context: PageContext, height?: string): Promise<HTMLElement> {
  return renderSnapshot(context, height, {
    render: async ({ client, readOptions }) =>
      renderPage(
        "Funds",
        renderNote(
          "The total supply is the sum of all balances, the escrow of all raffles, offers and bids, held funds and the fee pool.",
        ),
        renderValue("funds", await client.getFunds(readOptions), ({ supply, feePool }) => ({
          "Total supply": supply === null ? "Unknown until the first issue or redemption" : formatInteger(supply),
          "Fee pool": formatInteger(feePool),
        })),
      ),
  });
}

export function renderPaymentPage(
  context: PageContext,
  encodedReference: string,
  height?: string,
): Promise<HTMLElement> {
  const reference = decodeURIComponent(encodedReference);
  return renderSnapshot(context, height, {
    async render({ client, readOptions, linkHeight }) {
      const answer = await client.getPayment(reference, readOptions);
      return renderPage(
        `Payment ${JSON.stringify(reference)}`,
        renderValue(`payment/${encodedReference}`, answer, ({ isRedemption, account, amount }) => ({
          Reference: createElement("pre", reference),
          Operation: isRedemption ? "Redeem" : "Issue",
          Account: renderIdLink("account", account, linkHeight),
          Amount: formatInteger(amount),
        })),
      );
    },
  });
}
