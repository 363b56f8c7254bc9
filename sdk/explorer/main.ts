import type { Seal } from "../src/index.js";
import { renderNote } from "./components.js";
import { connectToGateway, createPageContext, type Connection, type PageContext } from "./context.js";
import { createElement, createLink, getElement, openRoute, updateChildren } from "./dom.js";
import { loadWithRetries, renderError } from "./failure.js";
import { renderAccountPage } from "./pages/account.js";
import { renderDecisionsPage } from "./pages/decisions.js";
import { renderDropPage, renderDropsPage } from "./pages/drops.js";
import { renderFundsPage, renderPaymentPage } from "./pages/funds.js";
import { renderChunkPage, renderHeightPage, renderHeightsPage } from "./pages/heights.js";
import { renderItemPage } from "./pages/item.js";
import { renderOpeningPage } from "./pages/pack.js";
import { renderPipelinePage } from "./pages/pipeline.js";
import { renderEntryPage } from "./pages/raffle.js";
import { renderHexSearchPage, renderKeyPage, renderNumberSearchPage } from "./pages/search.js";
import { renderSetPage } from "./pages/terms.js";
import { renderTransactionPage } from "./pages/transaction.js";
import { convertSearchToRoute, describeUnknownRoute, parseRoute } from "./search.js";
import { renderSealStall, watchForStall } from "./stall.js";
import { discardKeptPages, enterVisit, restoreScrollOffset } from "./visits.js";

type PageRenderer = (context: PageContext, ...parameters: string[]) => HTMLElement | Promise<HTMLElement>;

/** The groups of each pattern are the parameters of its page. */
const ROUTES: [RegExp, PageRenderer][] = [
  [/^$/, renderPipelinePage],
  [/^heights$/, renderHeightsPage],
  [/^height\/(\d+)$/, renderHeightPage],
  [/^height\/(\d+)\/chunk\/(\d+)$/, renderChunkPage],
  [/^decisions$/, renderDecisionsPage],
  [/^transaction\/([0-9a-f]{64})$/, renderTransactionPage],
  [/^account\/(\d+)(?:\/drop\/(\d+))?(?:\/at\/(\d+))?$/, renderAccountPage],
  [/^drops$/, renderDropsPage],
  [/^drop\/(\d+)(?:\/at\/(\d+))?$/, renderDropPage],
  [/^item\/(\d+)\/(\d+)(?:\/at\/(\d+))?$/, renderItemPage],
  [/^entry\/(\d+)\/(\d+)(?:\/at\/(\d+))?$/, renderEntryPage],
  [/^opening\/(\d+)\/(\d+)(?:\/at\/(\d+))?$/, renderOpeningPage],
  [/^set\/(\d+)(?:\/at\/(\d+))?$/, renderSetPage],
  [/^funds(?:\/at\/(\d+))?$/, renderFundsPage],
  [/^payment\/([^/]+)(?:\/at\/(\d+))?$/, renderPaymentPage],
  [/^search\/(\d{1,20})$/, renderNumberSearchPage],
  [/^search\/([0-9a-f]{64})$/, renderHexSearchPage],
  [/^(?:search|key)\/((?:[0-9a-f]{2}){32,33})$/, renderKeyPage],
];

/** The gateway's last seal during a stall. */
let stalledSeal: Seal | undefined;

async function renderRoute(context: PageContext, route: string): Promise<HTMLElement> {
  for (const [pattern, renderContent] of ROUTES) {
    const match = pattern.exec(route);
    if (match) return renderContent(context, ...match.slice(1));
  }
  throw new RangeError(describeUnknownRoute(route));
}

/** Names the tab after the page's heading, or else after the route. */
function showTitle(): void {
  const route = parseRoute(location.hash);
  const name = document.querySelector("main h1")?.textContent ?? (route === "" ? "Pipeline" : route);
  const height = /\/at\/(\d+)$/.exec(route)?.[1];
  document.title = `${name}${height && name !== route ? ` at height ${height}` : ""} · Remint explorer`;
}

function showError(error: unknown): void {
  updateChildren(getElement("main"), renderError(error, stalledSeal !== undefined));
}

/** The pipeline page, whose route is empty, reports a stall itself. */
function showStall(route: string): void {
  const note = createElement("p", "It stands for the latest state. ", createLink("", "See the cause"));
  const cards = stalledSeal && route !== "" ? [createElement("div.alerts", renderSealStall(stalledSeal, note))] : [];
  getElement("aside").replaceChildren(...cards);
}

async function showCurrentRoute(connection: Connection): Promise<void> {
  const visit = enterVisit();
  const [main, route] = [getElement("main"), parseRoute(location.hash)];
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = link.getAttribute("href") === `#/${route}` ? "page" : null;
  showStall(route);
  main.replaceChildren(visit.page ?? renderNote("Loading…"));
  main.ariaBusy = visit.page ? null : "true";
  showTitle();
  restoreScrollOffset(visit);
  if (visit.page) return;
  const { signal } = visit.controller;
  const context = createPageContext(connection, signal, stalledSeal?.height);
  const page = await loadWithRetries(signal, () => renderRoute(context, route), showError);
  if (signal.aborted) return;
  main.ariaBusy = null;
  visit.page = page;
  if (page) main.replaceChildren(page);
  showTitle();
}

function showGenesis({ client: { genesis }, isPinned }: Connection): void {
  const { collectors, consensus, executors, verifiers } = genesis.nodeCounts;
  getElement("footer").replaceChildren(
    createElement(
      "p",
      `${genesis.name} was launched with ${collectors} collectors, ${consensus} consensus nodes, ${executors} executors and ${verifiers} verifiers.`,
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
const { signal } = new AbortController();
const connection = await loadWithRetries(signal, connectToGateway, showError);
if (connection) {
  showGenesis(connection);
  addEventListener("hashchange", () => void showCurrentRoute(connection));
  const firstPage = showCurrentRoute(connection);
  watchForStall(createPageContext(connection, signal), (lastSeal) => {
    stalledSeal = lastSeal;
    discardKeptPages();
    void showCurrentRoute(connection);
  });
  await firstPage;
}
