import { ANY_PRICE, type Sale } from "../../src/index.js";
import {
  renderCard,
  renderEntryLink,
  renderFields,
  renderIdLink,
  renderKey,
  renderOutcome,
  renderPage,
  renderSource,
} from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, createLink, type Content } from "../dom.js";
import { formatDuration, formatInteger, formatName, formatTime } from "../format.js";
import { renderSubject } from "../history.js";
import { renderProof } from "../proof.js";

function renderOperationField(name: string, value: string | bigint): Content {
  if (name === "reference")
    return createLink(`payment/${encodeURIComponent(String(value))}`, createElement("pre", String(value)));
  if (typeof value === "string") return createElement("pre", value);
  if (["to", "creator", "cosigner"].includes(name)) return renderIdLink("account", value);
  if (name === "drop") return renderIdLink("drop", value);
  if (name === "maxPrice" && value === ANY_PRICE) return "Any";
  if (name.endsWith("TimeMs")) return value === 0n ? "None" : formatTime(value);
  if (name === "delayMs") return formatDuration(Number(value));
  return name === "serial" ? String(value) : formatInteger(value);
}

function renderSale(sale: Sale): HTMLElement {
  const renderShare = (amount: bigint, account: bigint) =>
    createElement("span", `${formatInteger(amount)} to account `, renderIdLink("account", account));
  const fields = renderFields({
    "Price paid": formatInteger(sale.price),
    Buyer: renderIdLink("account", sale.buyer),
    Seller: renderIdLink("account", sale.seller),
    ...(sale.royalty > 0n && { Royalty: renderShare(sale.royalty, sale.creator) }),
    ...(sale.marketplaceFee > 0n && { "Marketplace fee": renderShare(sale.marketplaceFee, sale.marketplace) }),
  });
  return renderCard("Sale", renderSource(sale.isProven ? "verified" : "reported"), fields);
}

export async function renderTransactionPage(
  { client, options }: PageContext,
  transactionId: string,
): Promise<HTMLElement> {
  const event = await client.storefront.getTransaction(transactionId, options);
  const { transaction, receipt, sale, escrow } = event;
  const { op, ...parameters } = transaction.operation;
  const fields: Record<string, Content> = {
    Outcome: renderOutcome(receipt),
    Operation: formatName(op),
    Sender: renderIdLink("account", transaction.account),
    ...(transaction.sponsor && { Sponsor: renderIdLink("account", transaction.sponsor.account) }),
  };
  for (const [name, value] of Object.entries<string | bigint>(parameters)) {
    fields[formatName(name.replace(/Ms$/, ""))] = renderOperationField(name, value);
  }
  if (receipt.status === "ok" && op === "buy_drop") fields["Minted serial"] = String(receipt.allocated);
  if ("serial" in parameters || (receipt.status === "ok" && op === "buy_drop")) fields.Item = renderSubject(event);
  if ("entry" in parameters) fields.Entry = renderEntryLink(parameters.drop, parameters.entry);
  if (receipt.status === "ok" && transaction.operation.op === "enter_raffle")
    fields.Entry = renderEntryLink(transaction.operation.drop, receipt.allocated);
  if (escrow) fields[op === "refund_entry" ? "Refunded" : "Paid into escrow"] = formatInteger(escrow.amount);
  if (receipt.status === "ok" && (op === "create_account" || op === "open_account"))
    fields["Created account"] = renderIdLink("account", receipt.allocated);
  const details = renderFields({
    ...fields,
    Height: renderIdLink("height", receipt.height),
    Time: formatTime(receipt.seal.timeMs),
    Nonce: String(transaction.nonce),
    "Signed with": transaction.publicKey ? renderKey(transaction.publicKey) : "Unknown",
  });
  const position = `Merkle paths lead from outcome ${receipt.transactionIndex} of chunk ${receipt.chunkIndex} to the chunks root.`;
  const proof = renderProof(
    [
      [["The signed bytes hash to the transaction ID."], transaction.id],
      [[position], receipt.seal.chunksRoot],
    ],
    receipt.seal,
    [receipt.proof],
  );
  return renderPage(
    `Transaction ${transaction.id.slice(0, 12)}…`,
    createElement("div.columns", renderCard("Receipt", renderSource("verified"), details), proof),
    sale ? renderSale(sale) : "",
  );
}
