import { ANY_PRICE, type LedgerEvent, type Party, type Sale } from "../../src/index.js";
import {
  renderCard,
  renderEntryLink,
  renderFields,
  renderIdLink,
  renderKey,
  renderOutcome,
  renderPage,
  renderSource,
  renderTable,
} from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, createLink, type Content } from "../dom.js";
import { formatExactDuration, formatInteger, formatName, formatTime } from "../format.js";
import { renderSubject } from "../history.js";
import { renderProof } from "../proof.js";

type FieldValue = string | bigint | readonly string[];

function renderOperationField(name: string, value: FieldValue): Content {
  if (typeof value === "object") return value.map(formatName).join(", ");
  if (name === "reference")
    return createLink(`payment/${encodeURIComponent(String(value))}`, createElement("pre", String(value)));
  if (typeof value === "string") return createElement("pre", value);
  if (["to", "creator", "cosigner"].includes(name)) return renderIdLink("account", value);
  if (name === "drop") return renderIdLink("drop", value);
  if (name === "maxPrice" && value === ANY_PRICE) return "Any";
  if (name.endsWith("TimeMs")) return value === 0n ? "None" : formatTime(value);
  if (name === "delayMs") return formatExactDuration(value);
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

function renderParties(parties: readonly Party[]): HTMLElement {
  const rows = parties.map(({ account, nonce, publicKeys }) => [
    renderIdLink("account", account),
    String(nonce),
    createElement("div", ...publicKeys.map(renderKey)),
  ]);
  return renderCard("Parties", renderSource("verified"), renderTable(["Account", "Nonce", "Signed with"], rows, ""));
}

function listOperationFields(event: LedgerEvent): Record<string, Content> {
  const { transaction, receipt, escrow } = event;
  if (transaction.operation.op === "atomic") {
    const failure = `Operation ${receipt.allocated} failed, so no operation took effect`;
    return { Operation: "Atomic", ...(receipt.status === "failed" && { Cause: failure }) };
  }
  const { op, ...parameters } = transaction.operation;
  const fields: Record<string, Content> = {
    Operation: formatName(op),
    Sender: renderIdLink("account", transaction.account),
  };
  for (const [name, value] of Object.entries<FieldValue>(parameters)) {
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
  return fields;
}

function renderStep(step: LedgerEvent, index: number): HTMLElement {
  const card = renderCard(`Operation ${index}`, renderSource("verified"), renderFields(listOperationFields(step)));
  return step.sale ? createElement("div.columns", card, renderSale(step.sale)) : card;
}

export async function renderTransactionPage(
  { client, options }: PageContext,
  transactionId: string,
): Promise<HTMLElement> {
  const event = await client.storefront.getTransaction(transactionId, options);
  const { transaction, receipt, sale, steps = [] } = event;
  const details = renderFields({
    Outcome: renderOutcome(receipt),
    ...listOperationFields(event),
    ...(transaction.sponsor && { Sponsor: renderIdLink("account", transaction.sponsor.account) }),
    Height: renderIdLink("height", receipt.height),
    Time: formatTime(receipt.seal.timeMs),
    ...(steps.length === 0 && {
      Nonce: String(transaction.nonce),
      "Signed with": transaction.publicKey ? renderKey(transaction.publicKey) : "Unknown",
    }),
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
    transaction.operation.op === "atomic" ? renderParties(transaction.operation.parties) : "",
    ...steps.map(renderStep),
  );
}
