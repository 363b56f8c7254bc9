// Back and Forward return to a page as it was left: with its scroll offset and its loaded rows.
import { isLoading } from "./dom.js";

const MAX_KEPT_VISITS = 20;

/** One entry of the browser's history. */
export interface Visit {
  readonly key: string;
  /** Aborts the requests of page. */
  controller: AbortController;
  /** undefined until the page has loaded. */
  page?: HTMLElement | undefined;
  scrollY: number;
}

type VisitState = Pick<Visit, "key" | "scrollY">;

/** The visits that the user has left, least recent first. */
const keptVisits = new Map<string, Visit>();
let currentVisit: Visit | undefined;

function saveState({ key }: Visit, scrollY: number): void {
  history.replaceState({ key, scrollY } satisfies VisitState, "");
}

function discardPage(visit: Visit): void {
  visit.controller.abort();
  visit.controller = new AbortController();
  visit.page = undefined;
}

function leaveVisit(visit: Visit): void {
  visit.scrollY = scrollY;
  if (isLoading()) discardPage(visit);
  keptVisits.set(visit.key, visit);
  for (const oldest of [...keptVisits.values()].slice(0, -MAX_KEPT_VISITS)) {
    discardPage(oldest);
    keptVisits.delete(oldest.key);
  }
}

/** Returns the visit of the current history entry. If that is the entry of the previous call, it has no page. */
export function enterVisit(): Visit {
  const state = history.state as VisitState | null;
  if (currentVisit) leaveVisit(currentVisit);
  if (currentVisit && currentVisit.key === state?.key) discardPage(currentVisit);
  const { key, scrollY } = state ?? { key: `${performance.timeOrigin}/${Math.random()}`, scrollY: 0 };
  currentVisit = keptVisits.get(key) ?? { key, scrollY, controller: new AbortController() };
  keptVisits.delete(key);
  saveState(currentVisit, currentVisit.scrollY);
  return currentVisit;
}

/** Makes each visit that the user has left load its page again. */
export function discardKeptPages(): void {
  keptVisits.forEach(discardPage);
}

/** Scrolls to the offset of visit. The least height keeps that offset while the content is still loading. */
export function restoreScrollOffset({ scrollY }: Visit): void {
  document.body.style.minHeight = scrollY > 0 ? `${scrollY + innerHeight}px` : "";
  scrollTo(0, scrollY);
}

history.scrollRestoration = "manual";
addEventListener("beforeunload", () => {
  if (currentVisit) saveState(currentVisit, scrollY);
});
