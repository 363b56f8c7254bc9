import type { PageContext } from "./context.js";
import { createElement, updateChildren } from "./dom.js";
import { renderError } from "./failure.js";
import { startPolling } from "./poller.js";

/** Each refresh costs a pairing. */
const REFRESH_INTERVAL_MS = 2000;

export interface LiveDefinition<T> {
  load: () => Promise<T>;
  render: (value: T) => HTMLElement[];
  /** Returns a text that changes when the content must be replaced. */
  getVersion: (value: T) => string;
  /** Reports whether value needs no further refresh. */
  isFinal: (value: T) => boolean;
}

/** Returns content that follows the latest state until that is final. A failure keeps the last content. */
export async function renderLive<T>(context: PageContext, live: LiveDefinition<T>): Promise<HTMLElement> {
  let shown = await live.load();
  const content = createElement("div.stack", ...live.render(shown));
  if (live.isFinal(shown)) return content;
  const status = createElement("div.stack");
  const finished = new AbortController();
  const refreshContent = async () => {
    content.ariaBusy = "true";
    const value = await live.load().finally(() => (content.ariaBusy = null));
    if (live.getVersion(value) !== live.getVersion(shown)) content.replaceChildren(...live.render(value));
    shown = value;
    if (live.isFinal(value)) finished.abort();
  };
  const state = startPolling(
    { signal: AbortSignal.any([context.options.signal, finished.signal]), isActive: () => content.isConnected },
    refreshContent,
    () => {
      updateChildren(status, state.error ? renderError(state.error) : "");
    },
    REFRESH_INTERVAL_MS,
  );
  return createElement("div.stack", content, status);
}
