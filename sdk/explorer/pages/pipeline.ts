import type { GetPipelineResponse } from "../../src/generated/remint/v1/explorer_pb.js";
import { CHART_DURATION_MS, renderRateChart, type RateSample } from "../chart.js";
import { renderBadge, renderBar, renderCard, renderNote, renderSource, renderTable } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, updateChildren, type Content } from "../dom.js";
import { classifyError, renderError } from "../failure.js";
import { formatDuration, formatInteger, formatName } from "../format.js";
import { startPolling, type PollState } from "../poller.js";
import { createSealLoader, fetchStageStalls, renderSealStall, renderStageStall, type SealProgress } from "../stall.js";
import { DECISION_HEADINGS, NO_DECISIONS_TEXT, renderDecisionRow } from "./decisions.js";
import { HEIGHT_HEADINGS, renderHeightRow } from "./heights.js";

const MAX_WINDOW_MS = 20_000n;

/** The gateway measures between polls, so its first window is empty or spans the time since an earlier visit. */
function hasCurrentRates({ windowMs }: GetPipelineResponse): boolean {
  return windowMs > 0n && windowMs <= MAX_WINDOW_MS;
}

function renderSealStatus({ value, error }: PollState<SealProgress>): HTMLElement {
  if (error && classifyError(error) === "forgery")
    return renderCard("The seal is invalid", renderBadge("error", "Verification failed"));
  if (!value) return renderCard("No seal is verified yet", "");
  return renderCard(`Seal ${formatInteger(value.seal.height)} verified`, renderSource("verified"));
}

function renderTiles(pipeline: GetPipelineResponse): HTMLElement {
  const renderTile = (label: string, value: string, detail: Content) =>
    createElement(
      "div.tile",
      createElement("div.muted", label),
      createElement("strong", value),
      createElement("div.muted", detail),
    );
  const wait = pipeline.stages.find(({ stage, sampleCount }) => stage === "arrival_to_receipt" && sampleCount > 0n);
  return createElement(
    "div.tiles",
    renderTile(
      "Sealed operations/s",
      hasCurrentRates(pipeline) ? formatInteger(pipeline.sealedPerSecond) : "–",
      `${formatInteger(pipeline.sealedTransactions)} in total`,
    ),
    renderTile(
      "Ordered height",
      formatInteger(pipeline.orderedHeight),
      `${pipeline.orderedHeight - pipeline.sealedHeight} ahead of sealed`,
    ),
    renderTile("Sealed height", formatInteger(pipeline.sealedHeight), "sampled once a second"),
    renderTile(
      "Ordered, not sealed",
      formatInteger(pipeline.orderedTransactions - pipeline.sealedTransactions),
      "operations",
    ),
    renderTile(
      "Wait for a receipt, p99",
      wait ? formatDuration(wait.p99Ms) : "–",
      wait ? `p50 ${formatDuration(wait.p50Ms)}` : "no recent receipts",
    ),
  );
}

function renderStages(pipeline: GetPipelineResponse): HTMLElement {
  const stages = pipeline.stages.filter(({ sampleCount }) => sampleCount > 0n);
  const maxWaitMs = Math.max(...stages.map(({ p99Ms }) => p99Ms));
  const rows = stages.map(({ stage, p50Ms, p99Ms }) => [
    formatName(stage).replace(" to ", " → "),
    renderBar("sealed", p99Ms / maxWaitMs, p50Ms / maxWaitMs),
    formatDuration(p50Ms),
    formatDuration(p99Ms),
  ]);
  const load = `This gateway: ${formatInteger(pipeline.submittedPerSecond)} tx/s, ${formatInteger(pipeline.inFlight)} in flight (limit ${formatInteger(pipeline.inFlightLimit)})`;
  return renderCard(
    "Wait by stage",
    renderSource("reported"),
    renderTable(["Stage", "", "p50", "p99"], rows, "No transaction has recently completed a stage."),
    createElement("p.muted", load),
  );
}

function renderRefusals({ refusals, windowMs }: GetPipelineResponse): HTMLElement {
  const rows = refusals.map(({ code, count, totalCount }) => [
    renderBadge(count > 0n ? "warning" : "muted", code),
    formatInteger(count),
    formatInteger(totalCount),
  ]);
  const headings = ["Code", `Last ${formatInteger(Number(windowMs) / 1000)} s`, "Since start"];
  return renderCard(
    "Refusals",
    renderSource("reported"),
    renderTable(headings, rows, "This gateway has refused no transaction."),
  );
}

/** Appends the rates of pipeline to samples, and removes the samples that the chart no longer shows. */
function recordSample(samples: RateSample[], pipeline: GetPipelineResponse): void {
  if (!hasCurrentRates(pipeline)) return;
  const timeMs = performance.now();
  samples.push({ timeMs, ordered: pipeline.orderedPerSecond, sealed: pipeline.sealedPerSecond });
  samples.splice(
    0,
    samples.findIndex((sample) => timeMs - sample.timeMs <= CHART_DURATION_MS),
  );
}

function renderRates(pipeline: GetPipelineResponse, samples: RateSample[]): HTMLElement {
  const legend = createElement(
    "div.chips",
    renderBadge("ordered", `Ordered ${formatInteger(pipeline.orderedPerSecond)}`),
    renderBadge("sealed", `Sealed ${formatInteger(pipeline.sealedPerSecond)}`),
  );
  return renderCard(
    "Operations per second",
    renderSource("reported"),
    hasCurrentRates(pipeline) ? legend : "Measuring…",
    renderRateChart(samples),
  );
}

/** Each request is polled by itself, so that one that fails or hangs leaves the other figures current. */
export function renderPipelinePage(context: PageContext): HTMLElement {
  const { reports, options } = context;
  const container = createElement("div.stack");
  const samples: RateSample[] = [];
  // The container is empty at the first request, and detached while the user is on another page.
  const scope = { signal: options.signal, isActive: () => container.isConnected || !container.hasChildNodes() };
  const pollGateway = <T>(load: () => Promise<T>) => startPolling(scope, load, updatePage);
  const progress = pollGateway(createSealLoader(context));
  const stalls = pollGateway(fetchStageStalls);
  const heights = pollGateway(() => reports.listHeights({ page: { limit: 8 } }, options));
  const decisions = pollGateway(() => reports.listDecisions({ page: { limit: 3 } }, options));
  const pipeline = pollGateway(async () => {
    const response = await reports.getPipeline({}, options);
    recordSample(samples, response);
    return response;
  });

  function renderAlerts(): HTMLElement {
    const isStalled = progress.value?.isStalled === true;
    // A stall explains why the gateway refuses its lists.
    const failed = [progress, pipeline, heights, decisions, stalls].find(
      ({ error }) => error && !(isStalled && classifyError(error) === "unready"),
    );
    return createElement(
      "div.stack.alerts",
      ...(failed ? [renderError(failed.error), renderNote("The figures below may be out of date.")] : []),
      progress.value?.isStalled ? renderSealStall(progress.value.seal) : "",
      ...(stalls.value ?? []).map(renderStageStall),
    );
  }

  function renderFigures(report: GetPipelineResponse): HTMLElement[] {
    const heightTable =
      heights.value &&
      renderTable(HEIGHT_HEADINGS, heights.value.heights.map(renderHeightRow), "No height is sealed yet.");
    const decisionTable =
      decisions.value &&
      renderTable(DECISION_HEADINGS, decisions.value.decisions.map(renderDecisionRow), NO_DECISIONS_TEXT);
    return [
      renderSealStatus(progress),
      renderCard("Pipeline", renderSource("reported"), renderTiles(report)),
      createElement("div.columns", renderRates(report, samples), renderStages(report)),
      createElement(
        "div.columns",
        renderCard("Latest sealed heights", renderSource("reported"), heightTable ?? ""),
        createElement(
          "div.stack",
          renderRefusals(report),
          renderCard("Challenges and convictions", renderSource("reported"), decisionTable ?? ""),
        ),
      ),
    ];
  }

  function updatePage(): void {
    // A link must keep its target between the press and the release.
    if (container.querySelector("a:active")) return;
    updateChildren(
      container,
      renderAlerts(),
      ...(pipeline.value ? renderFigures(pipeline.value) : [renderNote("Loading…")]),
    );
  }

  updatePage();
  return container;
}
