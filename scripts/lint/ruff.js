// Runs Ruff on the named files, which need no annotations after --untyped. Its makers publish it on npm only as a library.

import { readFileSync } from "node:fs";
import process from "node:process";
import { PositionEncoding, Workspace } from "@astral-sh/ruff-wasm-nodejs";

/** @param {string[]} ignore */
function linter(ignore) {
  const lint = { select: ["E", "F", "W", "B", "UP", "SIM", "ANN"], ignore };
  return new Workspace({ "line-length": 120, "target-version": "py311", lint }, PositionEncoding.Utf16);
}

const [option, ...rest] = process.argv.slice(2);
const untyped = option === "--untyped";
const ruff = linter(untyped ? ["ANN"] : []);

for (const file of untyped ? rest : process.argv.slice(2)) {
  /** @type {import("@astral-sh/ruff-wasm-nodejs").Diagnostic[]} */
  const findings = ruff.check(readFileSync(file, "utf8"));
  for (const { code, message, start_location: start } of findings) {
    console.log(`${file}:${start.row}:${start.column}: ${code} ${message}`);
    process.exitCode = 1;
  }
}
