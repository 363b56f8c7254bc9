import { chromium, type Browser } from "playwright-core";
import { runCommand } from "./devnet.js";

/** Starts the browser at CHROMIUM, or the chromium on the path. */
export async function launchBrowser(): Promise<Browser> {
  const executablePath = process.env.CHROMIUM ?? (await runCommand("which", ["chromium"])).stdout.trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}
