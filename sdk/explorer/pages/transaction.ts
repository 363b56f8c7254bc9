import { ANY_PRICE } from "../../src/index.js";
import { renderCard, renderFields, renderIdLink, renderOutcome, renderPage, renderSource } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, type Content } from "../dom.js";
import { formatInteger, formatName, formatTime } from "../format.js";
import { renderProof } from "../proof.js";

function renderOperationField(name: string, value: string | bigint): Content {
  if (typeof value === "string") return createElement("pre", value);
  if (name === "to" || name === "creator") return renderIdLink("account", value);
  if (name === "drop") return renderIdLink("drop", value);
  if (name === "maxPrice" && value === ANY_PRICE) return "Any";
  if (name === "startTimeMs") return formatTime(value);
  return name === "serial" ? String(value) : formatInteger(value);
}

export async function renderTransactionPage(
  { client, options }: PageContext,
  transactionId: string,
): Promise<HTMLElement> {
  const { transaction, receipt } = await client.storefront.getTransaction(transactionId, options);
  const { op, ...parameters } = transaction.operation;
  const fields: Record<string, Content> = {
    Outcome: renderOutcome(receipt),
    Operation: formatName(op),
    Sender: renderIdLink("account", transaction.account),
  };
  for (const [name, value] of Object.entries<string | bigint>(parameters)) {
    fields[formatName(name.replace(/Ms$/, ""))] = renderOperationField(name, value);
  }
  if (receipt.status === "ok" && op === "buy_drop") fields["Minted serial"] = String(receipt.allocated);
  if (receipt.status === "ok" && op === "create_account")
    fields["Created account"] = renderIdLink("account", receipt.allocated);
  const details = renderFields({
    ...fields,
    Height: renderIdLink("height", receipt.height),
    Time: formatTime(receipt.seal.timeMs),
    Nonce: String(transaction.nonce),
    "Signed with": createElement("code", transaction.publicKey || "Unknown"),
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
  );
}
