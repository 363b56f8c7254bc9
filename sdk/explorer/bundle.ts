// Writes the explorer's script into the Go package that embeds it. With --check, fails if that file is out of date.
import { build } from "esbuild";
import { readFile, writeFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

const outputPath = fileURLToPath(new URL("../../internal/role/gateway/explorer/assets/explorer.js", import.meta.url));
const { outputFiles } = await build({
  absWorkingDir: fileURLToPath(new URL("..", import.meta.url)),
  entryPoints: ["explorer/main.ts"],
  bundle: true,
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
const script = outputFiles.map((file) => file.text).join("");
if (!process.argv.includes("--check")) await writeFile(outputPath, script);
else if ((await readFile(outputPath, "utf8")) !== script)
  throw new Error(`${outputPath} is out of date: run "npm run bundle"`);
