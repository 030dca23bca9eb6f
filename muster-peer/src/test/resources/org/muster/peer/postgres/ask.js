// Asks through node-postgres, and prints what it saw as JSON. Arguments: the SQL, then its parameters.
const { Client } = require("pg");

async function main([text, ...values]) {
  const client = new Client({ statement_timeout: 10000 });
  const seen = { notices: [] };
  client.on("notice", (notice) => seen.notices.push(notice.message));
  await client.connect();
  await client.query("SET muster.min_coverage = 0.8");
  seen.rows = (await client.query({ text, values, rowMode: "array" })).rows;
  seen.missing = (await client.query("SELECT site FROM muster_manifest() WHERE NOT covered")).rows;
  await client.query("SET muster.min_coverage = 1; SET statement_timeout = '2s'");
  await client.query({ text, values }).catch(({ code, detail }) => (seen.refusal = { code, detail }));
  await client.end();
  console.log(JSON.stringify(seen));
}

main(process.argv.slice(2));
