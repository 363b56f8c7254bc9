import assert from "node:assert/strict";
import { mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runCommand, startDevnet } from "./devnet.js";
import { requireValue } from "./vectors.js";

const sdkDirectory = fileURLToPath(new URL("..", import.meta.url));

test("the example of the manual compiles and runs in a fresh project, from the packed tarball", async (context) => {
  const cwd = await mkdtemp(join(tmpdir(), "remint-package-"));
  context.after(() => rm(cwd, { recursive: true }));
  await runCommand("npm", ["pack", "--pack-destination", cwd], { cwd: sdkDirectory });
  const tarball = requireValue((await readdir(cwd))[0]);
  await writeFile(join(cwd, "package.json"), '{"type":"module"}');
  await runCommand("npm", ["install", "--prefer-offline", "--no-audit", `./${tarball}`, "@types/node@20"], { cwd });
  const manual = await readFile(join(sdkDirectory, "README.md"), "utf8");
  await writeFile(join(cwd, "example.ts"), requireValue(/```ts\n(.*?)```/s.exec(manual)?.[1]));
  await runCommand(
    join(sdkDirectory, "node_modules/.bin/tsc"),
    ["--strict", "--module", "nodenext", "--target", "es2022", "example.ts"],
    { cwd },
  );

  const devnet = await startDevnet();
  context.after(() => devnet.stopNetwork());
  await writeFile(join(cwd, "genesis.json"), devnet.genesis);
  const { stdout } = await runCommand(process.execPath, ["example.js", "genesis.json", ...devnet.gateways], { cwd });
  assert.equal(stdout, "ok 0n\n{ owner: 2n, price: null }\nnull\ncreate_drop\nbuy_drop\n");
});

test("the lock file names no registry", async () => {
  assert.doesNotMatch(await readFile(join(sdkDirectory, "package-lock.json"), "utf8"), /"resolved"/);
});

test("the package has its own copy of the license, so that it can be packed outside the repository", async () => {
  const readText = (path: string) => readFile(join(sdkDirectory, path), "utf8");
  assert.equal(await readText("LICENSE"), await readText("../LICENSE"));
  assert.doesNotMatch(await readText("package.json"), /\.\.\//);
});
