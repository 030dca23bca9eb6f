# From a package to a member in four commands

## The problem

An outside tester had to build Muster from source, install a JDK 25, and type about ten commands as two users. Two builds 85 commits apart both
called themselves 0.1.0.

## What we chose

- **The package holds its own Java**, trimmed by `jlink`, because Debian 12 has only Java 17. The package has 89 MB and the tarball 107 MB. We did not use `jpackage`,
  whose launcher would replace the script that chooses the JVM's options. `lintian` objects to the bundled zlib and to unstripped binaries, so Debian itself would not take the package.
- **The startup cache is recorded during installation**, since it serves only the JVM and the jars that made it.
- **The peer is stopped during an upgrade**, and not merely restarted afterwards, because a running JVM goes on loading classes from its jars.
- **`site init` takes the charter and the log sources, and writes the request.** Root's commands give their files to the folder's owner, and find the local peer by
  themselves. That removed two commands, an editor, every `runuser`, and the copying of a token.
- **A build that is not tagged names its commit**, and sorts before the release in Debian's order.

## What was seen

`checks/install` boots a minimal Debian 12 under `systemd-nspawn`, with systemd as its first process and no Java. Four commands (`apt install`, `site init`, `site join` and
`systemctl start`) made a member that answered with its Zeek log and a router's NetFlow after 27 s, on four shared cores. The stewards' time is not counted. A log that only its own group can read needs a fifth command.

The container file was built and run with `buildah`, on that same minimal Debian in place of the public base image. The `podman` commands in the guide have not been run.

## A rolling upgrade between two real builds

Until now the "older" sites of the tests were this build with a lower plan version, so they could not give a wrong row ([versions.md](versions.md)). `checks/upgrade` builds a
next release in which `reverse` really gives other results. It moves ten sites to it one at a time, and back, while eight analysts ask and every site takes in batches.

In one run, all 2,051 answers were exact, none of 3,240 acknowledged batches was lost or doubled, and every ID could be fetched after the rollback. No question was refused;
62 got no reply and 6 got a 429, as clients also ask the peer that is restarting. 36 answers to the changed question left out the other build's sites. As a control, we left the change out of the plan history. Twelve answers of a four-site run then mixed both meanings, and the drill failed.

Both builds have the same formats on disk and on the wire, so this does not test a change of those.
