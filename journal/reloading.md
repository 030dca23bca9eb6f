# Reloading without a restart

Each change of a source took a restart of about six seconds, in which UDP logs were lost, and SIGHUP stopped the peer.

| option | verdict |
| --- | --- |
| Close all sources and open them again | Datagrams are lost while a port is closed, and a port that cannot be had again leaves the site with neither configuration |
| Bind the new socket beside the old, with `SO_REUSEPORT` | The kernel spreads datagrams over both, and drops those queued at the old one when it closes. A second peer could take the port unnoticed, too |
| **Keep each socket, and swap its settings** | Chosen. Certificates are read and new ports bound first, so a refusal has changed nothing |

The price is that one reload cannot change a port's format.

A change that needs a restart refuses the whole reload. Taking the rest would let an operator read "reloaded" and believe that `mask = true` was in force.
