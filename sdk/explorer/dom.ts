import morphdomModule from "morphdom";

// The package declares its types as CommonJS, but the bundle imports its ES module.
const morphdom = morphdomModule as unknown as typeof morphdomModule.default;

/** A string always becomes a text node, never markup. */
export type Content = Node | string;

/** Returns an element for a selector of the form "tag.class.class". */
export function createElement(selector: string, ...children: Content[]): HTMLElement {
  const [tag = "div", ...classNames] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  element.append(...children);
  return element;
}

/**
 * Makes the content of container equal to children, which must have no event listeners. It keeps the existing nodes
 * where possible, and with them the focus, the selection and the scroll offsets.
 */
export function updateChildren(container: HTMLElement, ...children: Content[]): void {
  morphdom(container, createElement("div", ...children), {
    childrenOnly: true,
    onBeforeElUpdated(current, next) {
      // The Content-Security-Policy forbids copying the style attribute.
      if (next.style.length > 0) current.style.cssText = next.style.cssText;
      return true;
    },
  });
}

/** Replaces the content of container with page, whose controls take over the focus, the typed text and the open state. */
export function replaceKeepingInput(container: HTMLElement, page: HTMLElement): void {
  const pairElements = <Tag extends keyof HTMLElementTagNameMap>(tag: Tag) => {
    const successors = page.querySelectorAll(tag);
    return [...container.querySelectorAll(tag)].flatMap((current, index) => {
      const next = successors[index];
      return next ? [{ current, next }] : [];
    });
  };
  for (const { current, next } of pairElements("input")) next.value = current.value;
  for (const { current, next } of pairElements("details")) next.open = current.open;
  const focused = (["input", "button", "summary"] as const)
    .flatMap(pairElements)
    .find(({ current }) => current === document.activeElement);
  container.replaceChildren(page);
  focused?.next.focus({ preventScroll: true });
}

export function createSvgElement(
  tag: string,
  attributes: Record<string, string | number>,
  ...children: Content[]
): SVGElement {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

export function getElement(selector: string): HTMLElement {
  const element = document.querySelector<HTMLElement>(selector);
  if (!element) throw new Error(`the page has no element "${selector}"`);
  return element;
}

/** Returns a link to a route of the explorer, such as "height/12". */
export function createLink(route: string, ...children: Content[]): HTMLElement {
  const link = createElement("a", ...children);
  link.setAttribute("href", `#/${route}`);
  return link;
}

/** Navigates to route, or loads it again if it is the current one. */
export function openRoute(route: string): void {
  const previousHash = location.hash;
  location.hash = `#/${route}`;
  if (location.hash === previousHash) dispatchEvent(new HashChangeEvent("hashchange"));
}

/** Reports whether the current page waits for a request. */
export function isLoading(): boolean {
  return document.querySelector("main[aria-busy], main [aria-busy]") !== null;
}
