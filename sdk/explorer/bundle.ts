// Writes the explorer's scripts into the Go package that embeds them. With --check, fails if one is out of date.
import { build } from "esbuild";
import { readFile, writeFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

const { outputFiles } = await build({
  absWorkingDir: fileURLToPath(new URL("..", import.meta.url)),
  entryPoints: { explorer: "explorer/main.ts" },
  outdir: "../internal/role/gateway/explorer/assets",
  bundle: true,
  splitting: true,
  chunkNames: "[name]",
  minify: true,
  format: "esm",
  target: "es2022",
  legalComments: "eof",
  banner: {
    js: `// Code generated from sdk/explorer by "npm run bundle". DO NOT EDIT.
// Includes @noble/curves, @noble/hashes and morphdom (MIT), libsodium (ISC), mcl (BSD-3-Clause), @connectrpc (Apache-2.0) and @bufbuild/protobuf (Apache-2.0, BSD-3-Clause).`,
  },
  write: false,
});
for (const { path, text } of outputFiles) {
  if (!process.argv.includes("--check")) await writeFile(path, text);
  else if ((await readFile(path, "utf8")) !== text) throw new Error(`${path} is out of date: run "npm run bundle"`);
}
