# Builds that never change, and pacts that share a machine

Tests kill peers and start them again from the `command` in `cluster.json`, while someone edits the
source and other pacts run beside them. Three things had to hold. These were settled by argument;
only the figures that are given were measured, on a shared machine.

## A rebuild must not touch a running peer

A JVM reads classes from its jar as it needs them, so overwriting `target/muster.jar` breaks a peer
minutes later. And a restarted peer would run other code than its pact.

`./muster` builds into `target/builds/HASH`, where the hash is of the sources, and renames the folder
into place when it is whole. A pact's commands name that folder. The three newest builds are kept, and
any that a process is running.

I chose a hash over comparing times because a tree copied to another machine has new times, and
perhaps no Maven. It costs little: `./muster --version` took 0.24 s in all.

One jar with everything in it would have been simpler. But DuckDB then unpacks a private 61 MB library
for each process, and leaks it when killed. Beside the jar, one copy is mapped by all.

## A killed peer must get its ports back

| way | trouble |
| --- | --- |
| let the kernel choose | those ports are also used for outgoing connections, so one is soon taken |
| look for free ports below that range | a killed peer's ports look free to the next pact |
| a loopback address for each pact | no clashes, but proxies and SSH tunnels expect 127.0.0.1 |
| **lease blocks of ports** | needs a folder that all pacts know |

A lease is a link to a file in the pact's folder, so it ends with `cluster down`, and also when the
folder is simply deleted. A pact of more than 150 sites gives each peer its own address even when not
asked to, since one address has only about 28,000 ports to dial from.

## `cluster down` must find every process

A pid file alone misses a process that is still starting, and may name a stranger that has since got
the number. So `down` takes the pid files whose process is a peer and is older than the file, adds
every peer whose command line names the pact's folder, and sends SIGCONT after SIGTERM so that paused
ones can leave. It counts a zombie as gone, which Java does not.
