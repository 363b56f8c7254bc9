import type { Answer } from "../../src/index.js";
import { renderCard, renderFields, renderNote, renderSource } from "../components.js";
import { createElement, createLink, openRoute, type Content } from "../dom.js";
import { renderAnswerProof } from "../proof.js";

/** Returns a form that opens route at another height. */
function renderHeightForm(route: string): HTMLElement {
  const input = Object.assign(document.createElement("input"), {
    pattern: String.raw`\s*(\d{0,19}|\d{1,3}([, _]\d{3}){1,5})\s*`,
    title: "A height, such as 1000 or 1,000",
    placeholder: "Read at another height",
    ariaLabel: "Height",
  });
  const form = createElement("form.height", input, createLink(route, "Show the latest state"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const digits = input.value.replace(/\D/g, "");
    openRoute(digits ? `${route}/at/${digits}` : route);
  });
  return form;
}

/** Returns the fields of answer beside their proof. route begins with the kind of the value, as in "account/7". removal explains a null value that has a record. */
export function renderValue<T>(
  route: string,
  answer: Answer<T | null>,
  listFields: (value: T) => Record<string, Content>,
  removal?: string,
): HTMLElement {
  const content =
    answer.value === null
      ? renderNote(removal ?? `This ${route.replace(/\/.*/, "")} does not exist. Its absence is proven.`)
      : renderFields(listFields(answer.value));
  const card = renderCard(
    `State at height ${answer.height}`,
    renderSource("verified"),
    content,
    renderHeightForm(route),
  );
  return createElement("div.columns", card, renderAnswerProof(answer));
}
