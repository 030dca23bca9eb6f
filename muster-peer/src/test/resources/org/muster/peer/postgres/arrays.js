// Asks through node-postgres with arrays as parameters, and prints each count. Arguments: the SQL, then the arrays as JSON.
const { Client } = require("pg");

async function main([text, ...parameters]) {
  const client = new Client();
  await client.connect();
  await client.query("SET muster.min_coverage = 0.8");
  for (const values of parameters.map((json) => JSON.parse(json))) {
    console.log((await client.query(text, values)).rows[0].count);
  }
  await client.end();
}

main(process.argv.slice(2));
