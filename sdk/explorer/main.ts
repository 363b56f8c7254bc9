import { renderError, renderNote } from "./components.js";
import { connectToGateway, createPageContext, type Connection, type PageContext } from "./context.js";
import { createElement, getElement } from "./dom.js";
import { renderAccountPage } from "./pages/account.js";
import { renderDecisionsPage } from "./pages/decisions.js";
import { renderDropPage, renderDropsPage } from "./pages/drops.js";
import { renderChunkPage, renderHeightPage, renderHeightsPage } from "./pages/heights.js";
import { renderPipelinePage } from "./pages/pipeline.js";
import { renderTransactionPage } from "./pages/transaction.js";

type PageRenderer = (context: PageContext, ...parameters: string[]) => HTMLElement | Promise<HTMLElement>;

/** The groups of each pattern are the parameters of its page. */
const ROUTES: [RegExp, PageRenderer][] = [
  [/^$/, renderPipelinePage],
  [/^heights$/, renderHeightsPage],
  [/^height\/(\d+)$/, renderHeightPage],
  [/^height\/(\d+)\/chunk\/(\d+)$/, renderChunkPage],
  [/^decisions$/, renderDecisionsPage],
  [/^transaction\/([0-9a-f]{64})$/, renderTransactionPage],
  [/^account\/(\d+)(?:\/at\/(\d+))?$/, renderAccountPage],
  [/^drops$/, renderDropsPage],
  [/^drop\/(\d+)(?:\/at\/(\d+))?$/, renderDropPage],
];

async function renderRoute(context: PageContext, route: string): Promise<HTMLElement> {
  for (const [pattern, renderContent] of ROUTES) {
    const match = pattern.exec(route);
    if (match) return renderContent(context, ...match.slice(1));
  }
  throw new Error(
    'unknown page: expected a transaction ID of 64 hexadecimal digits, or "height", "account" or "drop" with a number',
  );
}

async function showCurrentRoute(connection: Connection): Promise<void> {
  const controller = new AbortController();
  addEventListener(
    "hashchange",
    () => {
      controller.abort();
    },
    { once: true },
  );
  const route = location.hash.slice(2);
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = link.getAttribute("href") === `#/${route}` ? "page" : null;
  getElement("main").replaceChildren(renderNote("Loading…"));
  const page = await renderRoute(createPageContext(connection, controller.signal), route).catch(renderError);
  if (!controller.signal.aborted) getElement("main").replaceChildren(page);
}

/** A number alone is a height. */
function convertSearchToRoute(text: string): string {
  const query = text.trim().toLowerCase().replace(/^0x|,/g, "");
  if (/^[0-9a-f]{64}$/.test(query)) return `transaction/${query}`;
  return /^\d+$/.test(query) ? `height/${query}` : query.replace(/[\s#]+/g, "/");
}

function showGenesis({ client: { genesis }, isPinned }: Connection): void {
  const { collectors, consensus, executors, verifiers } = genesis.nodeCounts;
  getElement("footer").replaceChildren(
    createElement(
      "p",
      `${genesis.name}: ${collectors} collectors, ${consensus} consensus nodes, ${executors} executors, ${verifiers} verifiers`,
    ),
    "Proofs are verified against genesis ",
    createElement("code", genesis.hash),
    isPinned ? ", which matches the URL." : ". It comes from this gateway, so compare it with a trusted copy.",
  );
}

getElement("header form").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = `#/${convertSearchToRoute((getElement("header input") as HTMLInputElement).value)}`;
});
try {
  const connection = await connectToGateway();
  showGenesis(connection);
  addEventListener("hashchange", () => void showCurrentRoute(connection));
  await showCurrentRoute(connection);
} catch (error) {
  getElement("main").replaceChildren(renderError(error));
}
