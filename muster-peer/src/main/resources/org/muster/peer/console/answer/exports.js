// The export menu. The peer writes each file, so the console and the command line give the same bytes.

import { call } from "../api.js";
import { element, paragraph } from "../dom.js";
import { menuItem, reportingFailure, showMenu } from "../widgets.js";
import { isAddress } from "./columns.js";

export function showExports(anchor, answer, ...notices) {
  // A CSV file cannot say what it covers, so every file's name does.
  const { covered, members } = answer.manifest;
  const name = answer.local ? "muster-local" : `muster-${covered.length}-of-${members}-sites-${answer.id}`;
  const item = (label, extension, parameters) =>
    menuItem(
      label,
      reportingFailure("The export failed", async () => {
        const query = new URLSearchParams(parameters);
        const response = await (answer.local
          ? call(`/v1/exports?${query}`, { method: "POST", body: answer.json })
          : call(`/v1/exports/${answer.id}?${query}`));
        download(`${name}.${extension}`, await response.blob());
      }),
    );
  const names = answer.columns.filter(isAddress).map((column) => column.name);
  const addressColumns = names.filter((one) => answer.columns.filter((column) => column.name === one).length === 1);
  showMenu(
    anchor,
    ...notices,
    ...addressColumns.flatMap((column) => [
      item(`Blocklist of ${column}`, "txt", { format: "blocklist", column }),
      item(`STIX 2.1 indicators of ${column}`, "stix.json", { format: "stix", column }),
    ]),
    item("CSV", "csv", { format: "csv" }),
    menuItem("JSON, with the manifest", () => download(`${name}.json`, new Blob([answer.json]))),
    names.length > addressColumns.length
      ? paragraph("notice", "Columns of one name cannot be told apart in a blocklist or STIX. Rename one with AS.")
      : "",
    names.length ? "" : paragraph("faint", "A blocklist or STIX needs a column of addresses."),
  );
}

function download(name, blob) {
  const href = URL.createObjectURL(blob);
  element("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}
