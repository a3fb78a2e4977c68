import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";

const SOURCE_DIRECTORY = new URL("../src/", import.meta.url);

function listImports(fileName) {
  const source = readFileSync(new URL(fileName, SOURCE_DIRECTORY), "utf8");
  return [...source.matchAll(/from "\.\/([\w-]+)\.js"/g)].map(([, name]) => `${name}.ts`);
}

test("the source files have no import cycle, not even of types", () => {
  const checkedFileNames = new Set();
  const checkFile = (fileName, path) => {
    assert.ok(!path.includes(fileName), [...path, fileName].join(" -> "));
    if (checkedFileNames.has(fileName)) return;
    for (const importedName of listImports(fileName)) checkFile(importedName, [...path, fileName]);
    checkedFileNames.add(fileName);
  };
  for (const fileName of readdirSync(SOURCE_DIRECTORY)) if (fileName.endsWith(".ts")) checkFile(fileName, []);
  assert.ok(listImports("client.ts").includes("producer.ts"));
});
