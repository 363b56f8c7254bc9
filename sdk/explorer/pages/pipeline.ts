import type { GetPipelineResponse } from "../../src/generated/remint/v1/explorer_pb.js";
import type { Seal } from "../../src/index.js";
import { waitForDelay } from "../../src/network/timing.js";
import { CHART_DURATION_MS, renderRateChart, type RateSample } from "../chart.js";
import { renderBadge, renderBar, renderCard, renderError, renderSource, renderTable } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, type Content } from "../dom.js";
import { formatDuration, formatInteger, formatName } from "../format.js";
import { DECISION_HEADINGS, NO_DECISIONS_TEXT, renderDecisionRow } from "./decisions.js";
import { HEIGHT_HEADINGS, renderHeightRows } from "./heights.js";

const POLL_INTERVAL_MS = 1000;
const MAX_WINDOW_MS = 20_000n;

/** The gateway measures between polls, so its first window is empty or spans the time since an earlier visit. */
function hasCurrentRates({ windowMs }: GetPipelineResponse): boolean {
  return windowMs > 0n && windowMs <= MAX_WINDOW_MS;
}

function renderTiles(pipeline: GetPipelineResponse, seal: Seal): HTMLElement {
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
      "Sealed tx/s",
      hasCurrentRates(pipeline) ? formatInteger(pipeline.sealedPerSecond) : "–",
      `${formatInteger(pipeline.sealedTransactions)} in total`,
    ),
    renderTile(
      "Ordered height",
      formatInteger(pipeline.orderedHeight),
      `${pipeline.orderedHeight - pipeline.sealedHeight} ahead of sealed`,
    ),
    renderTile(
      "Sealed height",
      formatInteger(pipeline.sealedHeight),
      createElement("span.sealed", `✓ Seal ${formatInteger(seal.height)} verified`),
    ),
    renderTile(
      "Ordered, not sealed",
      formatInteger(pipeline.orderedTransactions - pipeline.sealedTransactions),
      "transactions",
    ),
    renderTile(
      "Wait for a receipt, p99",
      wait ? formatDuration(wait.p99Ms) : "–",
      wait ? `p50 ${formatDuration(wait.p50Ms)}` : "no recent submissions",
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
    renderTable(["Stage", "", "p50", "p99"], rows, "No recent submissions."),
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

/** Appends a sample to samples and returns the content of the page. */
async function loadDashboard({ client, reports, options }: PageContext, samples: RateSample[]): Promise<HTMLElement[]> {
  const [pipeline, { seal }, { heights }, { decisions }] = await Promise.all([
    reports.getPipeline({}, options),
    client.getStatus(options),
    reports.listHeights({ page: { limit: 8 } }, options),
    reports.listDecisions({ page: { limit: 3 } }, options),
  ]);
  const timeMs = performance.now();
  if (hasCurrentRates(pipeline))
    samples.push({ timeMs, ordered: pipeline.orderedPerSecond, sealed: pipeline.sealedPerSecond });
  samples.splice(
    0,
    samples.findIndex((sample) => timeMs - sample.timeMs <= CHART_DURATION_MS),
  );
  const legend = createElement(
    "div.chips",
    renderBadge("ordered", `Ordered ${formatInteger(pipeline.orderedPerSecond)}`),
    renderBadge("sealed", `Sealed ${formatInteger(pipeline.sealedPerSecond)}`),
  );
  const decisionTable = renderTable(DECISION_HEADINGS, decisions.map(renderDecisionRow), NO_DECISIONS_TEXT);
  return [
    renderTiles(pipeline, seal),
    createElement(
      "div.columns",
      renderCard(
        "Transactions per second",
        hasCurrentRates(pipeline) ? legend : "Measuring…",
        renderRateChart(samples),
      ),
      renderStages(pipeline),
    ),
    createElement(
      "div.columns",
      renderCard(
        "Latest sealed heights",
        renderSource("reported"),
        renderTable(HEIGHT_HEADINGS, renderHeightRows(heights), "No height is sealed yet."),
      ),
      createElement(
        "div.stack",
        renderRefusals(pipeline),
        renderCard("Challenges and convictions", renderSource("reported"), decisionTable),
      ),
    ),
  ];
}

export async function renderPipelinePage(context: PageContext): Promise<HTMLElement> {
  const container = createElement("div.stack");
  const samples: RateSample[] = [];
  const refreshContent = async () => {
    container.replaceChildren(
      ...(await loadDashboard(context, samples).catch((error: unknown) => [renderError(error)])),
    );
  };
  const pollGateway = async () => {
    for (;;) {
      await waitForDelay(POLL_INTERVAL_MS, context.options.signal);
      // Replacing a link between the press and the release would cancel the click.
      if (!document.hidden && !container.matches(":active")) await refreshContent();
    }
  };
  await refreshContent();
  pollGateway().catch(() => undefined); // Only the abort signal ends the loop.
  return container;
}
