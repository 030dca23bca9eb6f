# Switches that are off without a measurement

Most switches that are off by default name the entry that measured them. These have none, because they trade no speed. Nothing was measured for them, and this entry only records why they are off.

| switch | gains | is off because |
| --- | --- | --- |
| `--json`, on the commands that list or report | every field, for a program | a table is easier to read |
| `demo --keep` | a pact to explore | the demo should leave no process behind |
| `share --restart`, `share --stop` | a new build on the same logs; a free machine | both interrupt running sites |
| `allow_plain_text` | no certificate to set up | anyone on the path could read the tokens |
| DuckDB's extensions | nothing that Muster uses | they load code from outside |
