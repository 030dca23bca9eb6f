"""What `contract`, `limits`, `policy` and `standing` share: a pact, calls to it, and a tally of what was expected of them."""

import http.client
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import logs
from pact import MUSTER, Pact

SITES = [f"site-{number:04}" for number in range(5)]
FIRST, SECOND, THIRD, _, LAST = SITES
FLOWS = logs.COLUMNS["flows"]
NOW = int(time.time() * 1000)
TIME = logs.time_text(NOW)
COUNT = "SELECT count(*) FROM flows"
outcomes = []
folder = Path(tempfile.mkdtemp(prefix="muster-contract-"))
pact = Pact(folder / "pact")


def expect(what, got, wanted):
    outcomes.append(got == wanted)
    if got != wanted:
        print(f"BROKEN {what}: {str(got)[:400]} instead of {str(wanted)[:400]}", flush=True)


def call(method, path, body=None, site=FIRST, headers=None):
    peer = pact.sites[site]
    headers = {"Authorization": f"Bearer {peer['token']}",
               "Content-Type": "text/csv" if "/tables/" in path else "application/json", **(headers or {})}
    connection = http.client.HTTPConnection(peer["url"].removeprefix("http://"), timeout=60)
    sent = time.monotonic()
    try:
        connection.request(method, path, body.encode() if isinstance(body, str) else body,
                           {name: value for name, value in headers.items() if value is not None})
        response = connection.getresponse()
        status, text = response.status, response.read().decode()
        value = json.loads(text) if "json" in response.getheader("Content-Type", "") else {}
    except OSError as problem:
        status, text, value = None, repr(problem), {}
    finally:
        connection.close()
    error = value.get("error", {})
    code = error.get("code") if error.get("message") else text[:200] if status != 200 else None
    return SimpleNamespace(status=status, text=text, value=value, error=error, outcome=(status, code), seconds=time.monotonic() - sent)


def ask(sql, site=FIRST, **terms):
    return call("POST", "/v1/queries", json.dumps({"sql": sql, **terms}), site)


def rows(sql, **terms):
    reply = ask(sql, **{"min_coverage": 1, **terms})
    return reply.value.get("rows", reply.text)


def flow(**fields):
    usual = dict(ts=TIME, src_ip="192.0.2.1", dst_ip="192.0.2.2", proto=6, packets=1, bytes=1)
    return ",".join(str({**usual, **fields}.get(column, "")) for column in FLOWS.split(","))


def send(table, *lines, site=FIRST, key=None):
    return call("PUT" if table == "blocklist" else "POST", f"/v1/tables/{table}",
                "\n".join([logs.COLUMNS[table], *lines]) + "\n", site, {"Idempotency-Key": key})


def muster(command, *arguments, site=FIRST, token=None):
    peer = pact.sites[site]
    return subprocess.run([MUSTER, command, "--url", peer["url"], "--token", token or peer["token"], *arguments],
                          capture_output=True, text=True)


def manifest_line(site):
    return next(line for line in ask(COUNT, min_coverage=1).value["manifest"]["covered"] if line["site"] == site)


def try_all(*parts):
    try:
        pact.up(len(SITES))
        for part in parts:
            part()
    finally:
        pact.down()
    print(f"{sum(outcomes)} of {len(outcomes)} expectations held.")
    if not all(outcomes):
        sys.exit(f"The pact's files are in {folder}")
    shutil.rmtree(folder)
