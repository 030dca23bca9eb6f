// Muster's SQL for the editor: how it is split into tokens for highlighting, and what is offered for completion.
// The tables and the functions come from the peer, so they are always those that its planner knows.

import { StreamLanguage, syntaxTree } from "@codemirror/language";

const KEYWORDS = new Set(
  `ALL AND ANY ARRAY AS ASC AT BETWEEN BY CASE CAST CROSS CUBE DESC DESCRIBE DISTINCT ELSE END EXCEPT EXISTS EXPLAIN
  FALSE FILTER FIRST FOLLOWING FROM FULL GROUP HAVING ILIKE IN INNER INTERSECT INTERVAL IS JOIN LAST LATERAL LEFT LIKE
  LIMIT NOT NULL NULLS OFFSET ON OR ORDER OUTER OVER PARTITION PRECEDING RANGE RIGHT ROLLUP ROWS SELECT THEN TIMESTAMP
  TRUE UNBOUNDED UNION USING VALUES WHEN WHERE WINDOW WITH WITHIN`.split(/\s+/),
);

/** The values that a column can have, where they are few. */
const VALUES = {
  action: ["allow", "deny", "drop", "reject"],
  direction: ["inbound", "outbound", "internal", "external"],
  kind: ["university", "hospital", "isp"],
};

/** Each table's columns, by its name. The attached lists are among them. */
export const tables = new Map();
let functions = [];

export function learnSchema(schema) {
  schema.tables.forEach(({ name, columns }) => tables.set(name, columns));
  functions = schema.functions;
}

/** Reads one token. `state.open` is the string or comment that the token lies in, since those can span lines. */
function token(stream, state) {
  if (!state.open) {
    if (stream.match("'")) state.open = { end: /^[^']*'/, style: "string" };
    else if (stream.match("/*")) state.open = { end: /^.*?\*\//, style: "comment" };
  }
  if (state.open) {
    const { end, style } = state.open;
    if (stream.match(end)) state.open = null;
    else stream.skipToEnd();
    return style;
  }
  if (stream.match(/^--.*/)) return "comment";
  if (stream.match(/^\d+(\.\d*)?(e[-+]?\d+)?/i)) return "number";
  if (stream.match(/^(\w+|"[^"]*")/)) {
    if (KEYWORDS.has(stream.current().toUpperCase())) return "keyword";
    return stream.peek() === "(" ? "macroName" : null;
  }
  stream.next();
  return null;
}

export const language = StreamLanguage.define({
  token,
  startState: () => ({ open: null }),
  languageData: { commentTokens: { line: "--" }, autocomplete: complete },
});

function complete(context) {
  const compared = context.matchBefore(/\w+\s*(=|<>)\s*'\w*/);
  if (compared) {
    const values = VALUES[compared.text.match(/^\w+/)[0]] ?? [];
    return { from: context.matchBefore(/\w*/).from, options: values.map((label) => ({ label, type: "enum" })) };
  }
  if (["string", "comment"].includes(syntaxTree(context.state).resolveInner(context.pos, -1).name)) return null;

  const word = context.matchBefore(/\w*/);
  const qualifier = context.matchBefore(/\w+\.\w*/)?.text.split(".")[0];
  const afterFrom = context.matchBefore(/\b(FROM|JOIN)\s+\w*/i);
  if (/^\d/.test(qualifier ?? word.text) || !(word.text || qualifier || context.explicit)) return null;

  const inUse = tablesInUse(context.state.doc.toString());
  const everyTable = [...tables.keys()];
  let options;
  if (qualifier) {
    options = columnOptions(inUse.has(qualifier) ? [inUse.get(qualifier)] : everyTable);
  } else if (afterFrom) {
    options = everyTable.map((label) => ({ label, type: "class", detail: "table" }));
  } else {
    options = [
      ...columnOptions(inUse.size ? [...inUse.values()] : everyTable),
      ...functions.map((label) => ({ label, type: "function", detail: "function" })),
      ...[...KEYWORDS].map((label) => ({ label, type: "keyword" })),
    ];
  }
  return { from: word.from, options, validFor: /^\w*$/ };
}

/** Returns the known tables that the text reads, by their names and by their aliases. */
function tablesInUse(sql) {
  const inUse = new Map();
  for (const [, table, alias] of sql.matchAll(/(?:\bFROM|\bJOIN|,)\s+(\w+)(?=(?:\s+(?:AS\s+)?(\w+))?)/gi)) {
    if (tables.has(table)) inUse.set(table, table).set(alias ?? table, table);
  }
  return inUse;
}

function columnOptions(tableNames) {
  const types = new Map(tableNames.flatMap((table) => tables.get(table)).map(({ name, type }) => [name, type]));
  return [...types].map(([label, detail]) => ({ label, detail, type: "property", boost: 1 }));
}
