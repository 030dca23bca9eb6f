"""Asks through psycopg with arrays as parameters, and prints each count. Arguments: the SQL, then the arrays as JSON."""

import json
import sys
from ipaddress import ip_network

import psycopg

sql, *parameters = sys.argv[1:]
with psycopg.connect() as connection:
    connection.execute("SET muster.min_coverage = 0.8")
    for networks, ports in map(json.loads, parameters):
        # First as untyped texts, and then typed and in binary.
        print(connection.execute(sql, [networks, ports]).fetchone()[0])
        print(connection.execute(sql.replace("%s", "%b"), [[ip_network(each) for each in networks], ports]).fetchone()[0])
