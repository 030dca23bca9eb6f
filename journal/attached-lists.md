# Attached lists

[docs/lists.md](../docs/lists.md) describes them.
