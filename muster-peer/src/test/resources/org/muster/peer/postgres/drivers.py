"""Uses Python's PostgreSQL clients as their manuals do, on the pact of five at the given URL."""

# The drivers are in the environment that scripts/test-packages.sh makes, and not in the checker's.
# pyright: reportMissingImports=false, reportMissingModuleSource=false

import asyncio
import contextlib
import datetime
import io
import ipaddress
import sys

import asyncpg
import pandas as pd
import psycopg
import psycopg2
import sqlalchemy

URL = sys.argv[1]
SITES = ["site-0000", "site-0001", "site-0002", "site-0003"]
ALL_SITES = "SELECT site FROM sites ORDER BY site"


def use_sqlalchemy(driver: str) -> None:
    engine = sqlalchemy.create_engine(URL.replace("postgresql:", f"postgresql+{driver}:"))
    inspector = sqlalchemy.inspect(engine)
    assert sorted(inspector.get_table_names()) == ["blocklist", "firewall", "flows", "sites"]
    assert inspector.get_schema_names() == ["public"]
    assert inspector.get_view_names() == inspector.get_sequence_names() == []
    assert not inspector.has_table("dns")
    flows = sqlalchemy.Table("flows", sqlalchemy.MetaData(), autoload_with=engine)
    assert (str(flows.c.src_ip.type), flows.c.src_ip.nullable) == ("INET", False)
    assert not flows.primary_key
    assert not flows.indexes
    busy = sqlalchemy.select(flows.c.site).where(flows.c.proto.in_([6, 17])).distinct()
    assert list(pd.read_sql(busy.order_by("site").limit(3), engine).site) == SITES[:3]
    assert list(pd.read_sql(ALL_SITES, engine).site) == SITES
    assert sorted(pd.read_sql_table("sites", engine).site) == SITES
    with engine.connect().execution_options(stream_results=True) as streaming:
        assert [len(part) for part in pd.read_sql_query(ALL_SITES, streaming, chunksize=3)] == [3, 1]


def use_psycopg() -> None:
    with psycopg.connect(URL) as connection, connection.cursor("named") as cursor:
        cursor.execute("SELECT site FROM sites WHERE site > %s ORDER BY site", [SITES[0]])
        assert cursor.fetchmany(2) == [(SITES[1],), (SITES[2],)]
        cursor.scroll(-1)
        assert cursor.fetchall() == [(SITES[2],), (SITES[3],)]
        with connection.cursor().copy(f"COPY ({ALL_SITES}) TO STDOUT") as copy:
            assert [site for (site,) in copy.rows()] == SITES
    file = io.StringIO()
    psycopg2.connect(URL).cursor().copy_to(file, "sites", columns=["site"])
    assert sorted(file.getvalue().split()) == SITES
    with contextlib.suppress(psycopg2.ProgrammingError), psycopg2.connect(URL).cursor("named") as mistaken:
        mistaken.execute("SELECT nothing FROM flows")
        raise AssertionError("there is no such column")


async def use_asyncpg() -> None:
    async with asyncpg.create_pool(URL, min_size=1, max_size=1) as pool:
        assert await pool.fetchval("SELECT array_agg(DISTINCT length(site)) FROM sites") == [9]
        rows = await pool.fetch(
            "SELECT DISTINCT site FROM flows WHERE proto = ANY($1) AND ts > $2 AND src_ip <<= $3"
            " AND bytes > $4 AND site <> ALL($5) AND ts > now() - $6::interval ORDER BY 1 LIMIT $7",
            [6, 17],
            datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC),
            ipaddress.ip_network("0.0.0.0/0"),
            0,
            SITES[:1],
            datetime.timedelta(days=1),
            2,
        )
        assert [row["site"] for row in rows] == SITES[1:3]
        assert await pool.fetchval("SELECT min(site) FROM sites WHERE site ~ $1", "2$") == SITES[2]
        for column, value in [("min(site)", SITES[0]), ("count(*)", len(SITES))]:
            answer = await pool.fetchval(f"SELECT {column} AS x, muster_answer_id() FROM sites", column=1)
            assert await pool.fetchval("SELECT * FROM muster_answer($1)", answer) == value
            assert await pool.fetchval("SELECT x FROM muster_answer($1) LIMIT $2::bigint", answer, 1) == value
        for number in [10**20 + 1, 10**37 + 1]:
            answer = await pool.fetchval(f"SELECT {number} AS x, muster_answer_id() FROM sites LIMIT 1", column=1)
            assert await pool.fetchval(f"SELECT x + 1 FROM muster_answer('{answer}')") == number + 1
        for text, others in [("host(src_ip)", "2001:db8::{}"), ("proto::text", "1000{}")]:
            value = await pool.fetchval(f"SELECT min({text}) FROM flows")
            wanted = [value, *map(others.format, range(1_500))]
            assert await pool.fetchval(f"SELECT max({text}) FROM flows WHERE {text} = ANY($1)", wanted) == value
        async with pool.acquire() as connection, connection.transaction():
            answer = await connection.fetchval("SELECT site AS x, muster_answer_id() FROM sites", column=1)
            among = "SELECT count(*) FROM sites WHERE site IN (SELECT x FROM muster_answer($1)) AND length(site) > $2"
            assert await connection.fetchval(among, answer, 1) == len(SITES)
            cursor = await connection.cursor(ALL_SITES)
            assert [row["site"] for row in await cursor.fetch(3)] == SITES[:3]


async def explore_with_asyncpg() -> None:
    connection = await asyncpg.connect(URL)
    assert await connection.fetchval("SELECT typname FROM pg_type WHERE oid = $1", 869) == "inet"
    assert await connection.fetchval("SELECT count(*) FROM pg_type WHERE oid = ANY($1)", [16, 869]) == 2
    assert await connection.fetchval("SELECT format_type($1, $2)", 20, -1) == "bigint"
    await connection.execute("SELECT set_config($1, $2, $3)", "muster.min_coverage", "0.5", False)
    assert await connection.fetchval("SELECT current_setting($1)", "muster.min_coverage") == "0.5"
    await connection.close()


async def lose_no_scope() -> None:
    async def narrow(connection: asyncpg.Connection) -> None:
        await connection.execute("SET muster.sites = 'site-0001'")

    async with asyncpg.create_pool(URL, min_size=1, max_size=1, init=narrow) as pool:
        assert await pool.fetchval("SELECT count(*) FROM sites") == 1
        for _ in range(2):
            with contextlib.suppress(asyncpg.UnknownPostgresError):
                raise AssertionError(await pool.fetch(ALL_SITES))
    async with asyncpg.create_pool(URL, min_size=1, max_size=1, server_settings={"muster.sites": SITES[1]}) as pool:
        assert [await pool.fetchval("SELECT count(*) FROM sites") for _ in range(2)] == [1, 1]
    with psycopg.connect(URL) as connection:
        connection.execute("SET LOCAL muster.sites = 'site-0001'")
        for sql in ["SELECT sit FROM sites", ALL_SITES]:
            with contextlib.suppress(pd.errors.DatabaseError):
                raise AssertionError(pd.read_sql(sql, connection))


asyncio.run(lose_no_scope())
use_psycopg()
asyncio.run(use_asyncpg())
asyncio.run(explore_with_asyncpg())
use_sqlalchemy("psycopg")
use_sqlalchemy("psycopg2")
