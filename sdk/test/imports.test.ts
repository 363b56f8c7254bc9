import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import typescript from "typescript";

test("no module imports itself, also not through types", () => {
  const visited = new Set<string>();
  const visitModule = (url: URL, importers: string[]) => {
    assert.ok(!importers.includes(url.href), `import cycle: ${[...importers, url.href].join(" > ")}`);
    if (visited.has(url.href)) return;
    visited.add(url.href);
    for (const { fileName } of typescript.preProcessFile(readFileSync(url, "utf8")).importedFiles)
      if (fileName.startsWith(".")) visitModule(new URL(fileName.replace(/js$/, "ts"), url), [...importers, url.href]);
  };
  visitModule(new URL("../explorer/main.ts", import.meta.url), []);
  assert.ok(visited.has(new URL("../src/client.ts", import.meta.url).href));
});
