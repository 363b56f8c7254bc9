import { renderIdLink, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatDropName, formatInteger } from "../format.js";
import { renderItemHistory } from "../history.js";
import { makeReadOptions, renderValue } from "./value.js";

export async function renderItemPage(
  context: PageContext,
  dropText: string,
  serialText: string,
  height?: string,
): Promise<HTMLElement> {
  const { client } = context;
  const [drop, serial, readOptions] = [BigInt(dropText), BigInt(serialText), makeReadOptions(context, height)];
  const [answer, { value: terms }] = await Promise.all([
    client.getItem(drop, serial, readOptions),
    client.getDrop(drop, readOptions),
  ]);
  const page = renderPage(
    `Item ${drop}/${serial}`,
    renderValue(`item/${drop}/${serial}`, answer, ({ owner, price }) => ({
      Name: createElement("pre", formatDropName(terms?.metadata ?? "")),
      Drop: renderIdLink("drop", drop),
      Serial: String(serial),
      Owner: renderIdLink("account", owner),
      "Listed for": price === null ? "Not listed" : formatInteger(price),
    })),
  );
  if (height === undefined && answer.value) page.append(renderItemHistory(context, drop, serial));
  return page;
}
