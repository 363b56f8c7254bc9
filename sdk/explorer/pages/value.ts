import type { Answer } from "../../src/index.js";
import { renderCard, renderFields, renderNote, renderSource } from "../components.js";
import { createElement, type Content } from "../dom.js";
import { renderAnswerProof } from "../proof.js";

/** Returns a form that opens route at another height. */
function renderHeightForm(route: string): HTMLElement {
  const input = Object.assign(document.createElement("input"), {
    pattern: "\\d{0,19}",
    placeholder: "Read at another height",
    ariaLabel: "Height",
  });
  const form = createElement("form", input);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = input.value ? `#/${route}/at/${input.value}` : `#/${route}`;
  });
  return form;
}

/** Returns the fields of the account or drop with id, beside their proof. */
export function renderValue<T>(
  kind: "account" | "drop",
  id: string,
  answer: Answer<T | null>,
  listFields: (value: T) => Record<string, Content>,
): HTMLElement {
  const content =
    answer.value === null
      ? renderNote(`This ${kind} does not exist. Its absence is proven.`)
      : renderFields(listFields(answer.value));
  const card = renderCard(
    `State at height ${answer.height}`,
    renderSource("verified"),
    content,
    renderHeightForm(`${kind}/${id}`),
  );
  return createElement("div.columns", card, renderAnswerProof(answer));
}
