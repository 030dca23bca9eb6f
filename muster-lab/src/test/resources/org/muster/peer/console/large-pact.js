// Runs in the page, and makes the peer seem to be one of 3,000 sites, of which 150 are missing from the answer "large".
// Every other call goes to the real peer.

const REGIONS = "eu eu eu eu eu eu eu na na na na na apac apac apac sa sa af me oc".split(" ");
const KINDS = ["university", "hospital", "isp"];
const AS_OF = "2027-01-04T13:00:00.000Z";

const members = Array.from({ length: 3000 }, (_, number) => ({
  site: `site-${String(number).padStart(4, "0")}`,
  kind: KINDS[number % KINDS.length],
  region: REGIONS[number % REGIONS.length],
}));

// An outage has struck one region, and a few sites are missing everywhere else.
const absences = new Map([
  ...members
    .filter(({ region }) => region === "af")
    .slice(0, 60)
    .map(({ site }) => [site, { reason: "unreachable" }]),
  ...members
    .filter(({ region }, number) => region !== "af" && number % 31 === 0)
    .slice(0, 90)
    .map(({ site }, index) => [
      site,
      index % 2
        ? { reason: "unreachable" }
        : index % 3
          ? { reason: "late" }
          : { reason: "declined", rule: "disclosed_rows", needed: 2300, left: 730, retry_after_seconds: 1800 },
    ]),
]);
const covered = members.filter(({ site }) => !absences.has(site));

const answer = {
  id: "large",
  sql: `SELECT site, kind, region, count(*) AS flows
FROM flows JOIN sites USING (site)
WHERE ts >= now() - INTERVAL '15 minutes' AND src_ip = '203.0.113.7'
GROUP BY site, kind, region ORDER BY flows DESC, site`,
  as_of: AS_OF,
  columns: [...["site", "kind", "region"].map((name) => ({ name, type: "text" })), { name: "flows", type: "bigint" }],
  rows: covered
    .filter((_, index) => index % 7 === 0)
    .map(({ site, kind, region }, index) => [site, kind, region, Math.round(90_000 / (index + 4))]),
  manifest: {
    members: members.length,
    covered: covered.map(({ site }) => ({
      site,
      snapshot: "5f".repeat(16),
      sequence: 412,
      newest_record: AS_OF,
      retained_from: null,
    })),
    missing: [...absences]
      .map(([site, absence]) => ({ site, ...absence }))
      .sort((a, b) => a.site.localeCompare(b.site)),
  },
};

(await import("/console/answer/map.js")).learnMembers(members);
const realFetch = window.fetch;
window.fetch = async (path, options) =>
  path === "/v1/answers/large" ? Response.json(answer) : realFetch(path, options);
