import { renderIdLink, renderNote, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatInteger } from "../format.js";
import { makeReadOptions, renderValue } from "./value.js";

export async function renderFundsPage(context: PageContext, height?: string): Promise<HTMLElement> {
  return renderPage(
    "Funds",
    renderNote("The total supply is the sum of all balances, the escrow of all raffles and the fee pool."),
    renderValue("funds", await context.client.getFunds(makeReadOptions(context, height)), ({ supply, feePool }) => ({
      "Total supply": supply === null ? "Unknown until the first issue or redemption" : formatInteger(supply),
      "Fee pool": formatInteger(feePool),
    })),
  );
}

export async function renderPaymentPage(
  context: PageContext,
  encodedReference: string,
  height?: string,
): Promise<HTMLElement> {
  const reference = decodeURIComponent(encodedReference);
  const answer = await context.client.getPayment(reference, makeReadOptions(context, height));
  return renderPage(
    `Payment ${JSON.stringify(reference)}`,
    renderValue(`payment/${encodedReference}`, answer, ({ isRedemption, account, amount }) => ({
      Reference: createElement("pre", reference),
      Operation: isRedemption ? "Redeem" : "Issue",
      Account: renderIdLink("account", account, height),
      Amount: formatInteger(amount),
    })),
  );
}
