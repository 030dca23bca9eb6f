"""Reads answers that lack two of three sites with Python's clients, which show no notices."""

# The drivers are in the environment that scripts/test-packages.sh makes, and not in the checker's.
# pyright: reportMissingImports=false, reportMissingModuleSource=false

import asyncio
import datetime
import sys

import asyncpg
import pandas as pd
import sqlalchemy

URL = sys.argv[1]
TERMS = {"muster.max_lag": "1h", "muster.min_coverage": "0.3"}
MISSING = "site-0001,site-0002"
NOTHING = "SELECT src_ip, muster_coverage() FROM flows WHERE proto = 17"


def use_pandas(driver: str) -> None:
    options = " ".join(f"-c{name}={value}" for name, value in TERMS.items())
    url = URL.replace("postgresql:", f"postgresql+{driver}:")
    engine = sqlalchemy.create_engine(url, connect_args={"options": options})
    try:
        told = str(pd.read_sql(NOTHING, engine))
    except sqlalchemy.exc.DatabaseError as error:
        told = str(error)
    assert "site-0002 (stale)" in told, told


async def use_asyncpg() -> None:
    connection = await asyncpg.connect(URL, server_settings=TERMS)
    try:
        told = await connection.fetch(NOTHING)
    except asyncpg.PostgresError as error:
        told = error.sqlstate
    assert told == "MU005", told
    assert await connection.fetchval("SELECT count(*) FROM muster_manifest() WHERE NOT covered") == 2
    spans = "SELECT duration_ms * INTERVAL '1 ms' AS span, muster_answer_id() FROM flows"
    answer = await connection.fetchval(spans, column=1)
    row = await connection.fetchrow(
        f"SELECT span, muster_missing() FROM muster_answer('{answer}') WHERE span > $1", datetime.timedelta(minutes=5)
    )
    assert tuple(row) == (datetime.timedelta(minutes=10), MISSING)


use_pandas("psycopg")
use_pandas("psycopg2")
asyncio.run(use_asyncpg())
