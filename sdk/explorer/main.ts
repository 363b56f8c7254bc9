import { renderNote } from "./components.js";
import { connectToGateway, createPageContext, type Connection, type PageContext } from "./context.js";
import { createElement, getElement, openRoute, updateChildren } from "./dom.js";
import { loadWithRetries, renderError } from "./failure.js";
import { renderAccountPage } from "./pages/account.js";
import { renderDecisionsPage } from "./pages/decisions.js";
import { renderDropPage, renderDropsPage } from "./pages/drops.js";
import { renderFundsPage, renderPaymentPage } from "./pages/funds.js";
import { renderChunkPage, renderHeightPage, renderHeightsPage } from "./pages/heights.js";
import { renderItemPage } from "./pages/item.js";
import { renderPipelinePage } from "./pages/pipeline.js";
import { renderEntryPage } from "./pages/raffle.js";
import { renderHexSearchPage, renderKeyPage, renderNumberSearchPage } from "./pages/search.js";
import { renderTransactionPage } from "./pages/transaction.js";
import { convertSearchToRoute, describeUnknownRoute } from "./search.js";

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
  [/^item\/(\d+)\/(\d+)(?:\/at\/(\d+))?$/, renderItemPage],
  [/^entry\/(\d+)\/(\d+)(?:\/at\/(\d+))?$/, renderEntryPage],
  [/^funds(?:\/at\/(\d+))?$/, renderFundsPage],
  [/^payment\/([^/]+)(?:\/at\/(\d+))?$/, renderPaymentPage],
  [/^search\/(\d{1,20})$/, renderNumberSearchPage],
  [/^search\/([0-9a-f]{64})$/, renderHexSearchPage],
  [/^(?:search|key)\/((?:[0-9a-f]{2}){32,33})$/, renderKeyPage],
];

/** Aborts the requests of the current page. */
let pageController = new AbortController();

async function renderRoute(context: PageContext, route: string): Promise<HTMLElement> {
  for (const [pattern, renderContent] of ROUTES) {
    const match = pattern.exec(route);
    if (match) return renderContent(context, ...match.slice(1));
  }
  throw new RangeError(describeUnknownRoute(route));
}

function showError(error: unknown): void {
  updateChildren(getElement("main"), renderError(error));
}

async function showCurrentRoute(connection: Connection): Promise<void> {
  pageController.abort();
  pageController = new AbortController();
  const { signal } = pageController;
  const route = location.hash.slice(2);
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = link.getAttribute("href") === `#/${route}` ? "page" : null;
  getElement("main").replaceChildren(renderNote("Loading…"));
  const page = await loadWithRetries(
    signal,
    () => renderRoute(createPageContext(connection, signal), route),
    showError,
  );
  if (page) getElement("main").replaceChildren(page);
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
  openRoute(convertSearchToRoute((getElement("header input") as HTMLInputElement).value));
});
addEventListener("click", ({ target }) => {
  if (target instanceof Element && target.closest("a")?.hash === location.hash) openRoute(location.hash.slice(2));
});
const connection = await loadWithRetries(pageController.signal, connectToGateway, showError);
if (connection) {
  showGenesis(connection);
  addEventListener("hashchange", () => void showCurrentRoute(connection));
  await showCurrentRoute(connection);
}
