import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Browser, Locator, Page } from "playwright-core";
import { TIMEOUT_MS } from "./devnet.js";

/** A browser tab with the explorer of one gateway. */
export class ExplorerPage {
  /** The uncaught exceptions and violations of the Content-Security-Policy. */
  readonly errors: string[] = [];

  private constructor(
    readonly page: Page,
    private readonly origin: string,
  ) {
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => this.errors.push(error.message));
    page.on(
      "console",
      (message) => message.text().includes("Content Security Policy") && this.errors.push(message.text()),
    );
  }

  static async openTab(browser: Browser, origin: string, width = 1280): Promise<ExplorerPage> {
    return new ExplorerPage(await browser.newPage({ viewport: { width, height: 800 } }), origin);
  }

  /** Opens a tab that the test of context closes, and which fails that test after an uncaught exception. */
  static async openTestTab(
    context: TestContext,
    browser: Browser,
    origin: string,
    width?: number,
  ): Promise<ExplorerPage> {
    const explorer = await ExplorerPage.openTab(browser, origin, width);
    context.after(async () => {
      await explorer.restoreResponses();
      await explorer.page.close();
      assert.deepEqual(explorer.errors, []);
    });
    return explorer;
  }

  async openRoute(route: string, expectedText: string | RegExp): Promise<void> {
    await this.page.goto("about:blank");
    await this.page.goto(`${this.origin}/explorer/#/${route}`);
    await this.waitForText(expectedText);
  }

  waitForText(text: string | RegExp): Promise<void> {
    return this.page.getByText(text).first().waitFor();
  }

  getField(name: string): Promise<string | null> {
    return this.page.locator(`dt:text-is("${name}") + dd`).textContent();
  }

  getFields(...names: string[]): Promise<(string | null)[]> {
    return Promise.all(names.map((name) => this.getField(name)));
  }

  locateCard(title: string): Locator {
    return this.page.locator(`section:has(> div > h2:has-text("${title}"))`);
  }

  /** Returns the text of each cell in the card with title, once it has at least minRowCount rows. */
  async getRows(title: string, minRowCount = 1): Promise<string[][]> {
    const rows = this.locateCard(title).locator("tbody tr");
    await rows.nth(minRowCount - 1).waitFor();
    return rows.evaluateAll((elements) => elements.map((row) => [...row.children].map((cell) => cell.textContent)));
  }

  /** Returns the distinct heights that the titles of the cards name. */
  async getHeights(): Promise<bigint[]> {
    const titles = await this.page.locator("main h2").allTextContents();
    return [...new Set(titles.flatMap((title) => /at height (\d+)$/.exec(title)?.[1] ?? []))].map(BigInt);
  }

  clickButton(cardTitle: string): Promise<void> {
    return this.locateCard(cardTitle).getByRole("button").click();
  }

  clickLink(name: string): Promise<void> {
    return this.page.getByRole("link", { name, exact: true }).first().click();
  }

  async submitSearch(query: string, expectedText: string): Promise<void> {
    await this.page.getByLabel("Search").fill(query);
    await this.page.keyboard.press("Enter");
    await this.waitForText(expectedText);
  }

  /** Fails the connection of each request for an RPC that matches methodGlob, until restoreResponses. */
  async failRequests(methodGlob: string): Promise<void> {
    await this.page.route(`**/remint.v1.*/${methodGlob}`, (route) => route.abort("connectionrefused"));
  }

  /** Lets modifyBody change each response of the RPC method in place, until restoreResponses. */
  async forgeResponses(method: string, modifyBody: (body: Buffer) => void): Promise<void> {
    await this.page.route(`**/remint.v1.*/${method}`, async (route) => {
      const body = await (await route.fetch()).body();
      modifyBody(body);
      await route.fulfill({ body, contentType: "application/proto" });
    });
  }

  restoreResponses(): Promise<void> {
    return this.page.unrouteAll({ behavior: "ignoreErrors" });
  }
}
