// Runs a bundle of jobs.ts in a new process or page, so that each sample includes the compilation and cold caches.
import { build } from "esbuild";
import { writeFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { launchBrowser } from "../test/browser.js";
import { runCommand, type Devnet } from "../test/devnet.js";
import type { JobInput, measureJob } from "./jobs.js";

/** Returns jobs.ts as one module, with the SDK whose package is in sdkDirectory, and without the external packages. */
export async function bundleJobs(sdkDirectory: string, minify: boolean, external: string[] = []): Promise<string> {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("jobs.ts", import.meta.url))],
    bundle: true,
    format: "esm",
    minify,
    external,
    write: false,
    plugins: [
      {
        name: "sdk",
        setup(plugin) {
          plugin.onResolve({ filter: /^\.\.\/src\/index\.js$/ }, () => ({
            path: resolve(sdkDirectory, "src/index.ts"),
          }));
        },
      },
    ],
  });
  return outputFiles.map((file) => file.text).join("");
}

const NODE_SCRIPT = `
const startTimeMs = performance.now();
const { measureJob } = await import("./jobs.mjs");
const input = JSON.parse((await import("node:fs")).readFileSync("input.json", "utf8"));
const getCpuMs = () => (process.cpuUsage().user + process.cpuUsage().system) / 1000;
console.log(await measureJob(input, startTimeMs, getCpuMs));`;

/** The processor time includes the threads of the compiler and the garbage collector. */
export async function runInNode(bundle: string, input: JobInput, cwd: string, flags: string[]): Promise<string> {
  const files = { "jobs.mjs": bundle, "main.mjs": NODE_SCRIPT, "input.json": JSON.stringify(input) };
  for (const [name, text] of Object.entries(files)) await writeFile(join(cwd, name), text);
  return (await runCommand(process.execPath, [...flags, "main.mjs"], { cwd })).stdout.trim();
}

/** The processor time is that of the page's main thread, and includes the throttling by the factor slowdown. */
export async function runInChromium(bundle: string, input: JobInput, slowdown: number): Promise<string> {
  const browser = await launchBrowser();
  try {
    const page = await browser.newPage();
    await page.goto(`${input.gateway}/benchmark`); // Any page of the gateway's origin suffices.
    const session = await page.context().newCDPSession(page);
    await session.send("Performance.enable");
    await session.send("Emulation.setCPUThrottlingRate", { rate: slowdown });
    await page.exposeFunction("getCpuMs", async () => {
      const { metrics } = await session.send("Performance.getMetrics");
      return 1000 * (metrics.find(({ name }) => name === "ThreadTime")?.value ?? NaN);
    });
    return await page.evaluate(
      async ([script, inputText]) => {
        const startTimeMs = performance.now();
        const url = URL.createObjectURL(new Blob([script], { type: "text/javascript" }));
        const jobs = (await import(url)) as { measureJob: typeof measureJob };
        const { getCpuMs } = globalThis as unknown as { getCpuMs: () => Promise<number> };
        return jobs.measureJob(JSON.parse(inputText) as JobInput, startTimeMs, getCpuMs);
      },
      [bundle, JSON.stringify(input)] as const,
    );
  } finally {
    await browser.close();
  }
}

const WALLET_COMMANDS: Partial<Record<JobInput["job"], string>> = {
  history: "history",
  inventory: "items",
  sales: "sales",
};

/** Prints the list of input with the wallet, and so with the Go client. The time includes the start of the process. */
export async function runInWallet(
  { binary, directory }: Devnet,
  { job, account, count, gateway }: JobInput,
): Promise<string> {
  const [command, startTimeMs] = [WALLET_COMMANDS[job], performance.now()];
  if (!command) return "no such command";
  const parameters = [
    "wallet",
    command,
    `${account}`,
    "--genesis",
    join(directory, "genesis.json"),
    "--gateway",
    gateway,
  ];
  const { stderr } = await runCommand(binary, parameters, { maxBuffer: Infinity });
  if (!stderr.includes(`Verified rows: ${count}.`)) throw new Error(`expected ${count} rows: ${stderr}`);
  return `${(performance.now() - startTimeMs).toFixed(0)} ms`;
}
