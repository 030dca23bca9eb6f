// Two answers side by side. Coverage comes first: rows may differ only because the sites did.

import { answerId, fetchAnswer } from "../api.js";
import { element } from "../dom.js";
import { count, share } from "../format.js";
import { table } from "./table.js";

export function comparison(answer, earlierIds) {
  const others = earlierIds.filter((id) => id !== answer.id);
  const input = element("input", { id: "compare-id", size: 44, required: true, value: others.at(-1) ?? "" });
  const result = element("div");
  const onsubmit = async (event) => {
    event.preventDefault();
    try {
      result.replaceChildren(...differences(answer, await fetchAnswer(answerId(input.value))));
    } catch (error) {
      result.replaceChildren(element("p", { role: "alert" }, error.message));
    }
  };
  const label = element("label", {}, "The other answer's ID or link ", input);
  return element(
    "div",
    {},
    element("form", { className: "bar", onsubmit }, label, element("button", {}, "Compare")),
    result,
  );
}

function differences(one, other) {
  const summary = (name, { id, as_of, rows, manifest }) => [
    name,
    share(manifest.covered.length, manifest.members),
    as_of,
    rows.length,
    id,
  ];
  const sites = siteDifferences(one.manifest, other.manifest);
  return [
    table(["answer", "covers", "as of", "rows", "ID"], [summary("this", one), summary("other", other)]),
    one.sql === other.sql ? "" : element("h3", {}, "The other answers a different question:"),
    one.sql === other.sql ? "" : element("pre", {}, other.sql),
    element("h3", {}, `Sites whose part differs: ${count(sites.length)}`),
    sites.length ? table(["site", "in this", "in the other"], sites) : "",
    ...rowDifferences(one, other),
  ];
}

/** Sites that only one answer covers come before those that have merely ingested more. */
function siteDifferences(...manifests) {
  const [one, other] = manifests.map(
    ({ covered, missing }) =>
      new Map([
        ...covered.map(({ site, sequence, snapshot }) => [site, `batch ${sequence} (${snapshot.slice(0, 8)})`]),
        ...missing.map(({ site, reason }) => [site, `MISSING: ${reason}`]),
      ]),
  );
  const inBoth = (row) => row.slice(1).every((state) => state.startsWith("batch"));
  return [...new Set([...one.keys(), ...other.keys()])]
    .map((site) => [site, one.get(site) ?? "not asked", other.get(site) ?? "not asked"])
    .filter(([, here, there]) => here !== there)
    .sort((a, b) => inBoth(a) - inBoth(b));
}

function rowDifferences(one, other) {
  if (JSON.stringify(one.columns) !== JSON.stringify(other.columns)) {
    return [element("h3", {}, "Their columns differ, so their rows are not compared.")];
  }
  const rows = [
    ...without(one.rows, other.rows).map((row) => ["this", ...row]),
    ...without(other.rows, one.rows).map((row) => ["other", ...row]),
  ];
  const paired = [...Map.groupBy(rows, (row) => String(row[1])).values()].flat();
  return [
    element("h3", {}, `Rows that only one of them has: ${count(rows.length)}`),
    rows.length ? table(["only in", ...one.columns], paired) : "",
  ];
}

/** A row that is there twice needs two partners. */
function without(rows, partners) {
  const unused = Map.groupBy(partners, (row) => JSON.stringify(row));
  return rows.filter((row) => !unused.get(JSON.stringify(row))?.pop());
}
