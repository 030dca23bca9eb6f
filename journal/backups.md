# Backing up a site while it runs

## The problem

An outside tester found no command for backups, and copied an idle peer's folder with `cp -a`. That works only while the peer is idle. A
DuckDB checkpoint rewrites the database's blocks, and a copy that spans one is a mixture of two databases.

## The options

| option | what we found |
| --- | --- |
| copy the files as they are | 7 of 20 copies could not be read (below) |
| stop ingest during the copy | Argued only. Copying 50 GB takes minutes, and NetFlow that is not taken in is lost |
| export the tables in one transaction | Argued only. The store's DuckDB is sandboxed and cannot write other files, and we want it to stay so |
| have the peer send the files over HTTP | Argued only. A token could then fetch the unmasked logs and the site's key, which no token can today |
| **put off checkpoints while a file lock is held** | 20 of 20 copies were exact |

The trial had one process append batches of 150,000 rows, compact them and apply retention without a pause. Another copied the store of about
85 MB at no more than 50 MB/s, with and without the lock in turn. It then opened each copy, and compared the count and a sum with what the batches held. The
machine was shared. The copies that failed did so loudly, as truncated or corrupt files, and none gave a wrong sum.

The lock needs no token and no running peer, and the kernel releases it if the backup dies. Its price is that the write-ahead log grows, and
retention frees no room, until the copy ends. A peer that stops makes a checkpoint regardless, so `HotCopy` compares DuckDB's headers before and after, and fails if they differ.
We have not timed a backup of 50 GB.

## Restoring needs no protocol of its own

A restored folder is an old disk, and the promises already had to hold with those ([witnesses.md](witnesses.md)). So `restore` only unpacks.
It refuses a folder that is not empty, because that may hold newer audit entries and answers. It keeps a key and a list of tokens that exist, because an
old list would revive revoked tokens. `OperatingGuideIT` restores a site that has lost a batch, and `checks/install` restores one that has lost nothing.
