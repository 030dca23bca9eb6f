# A site must name its networks, and never exports them to a firewall

**Masking.** The default policy promises to mask a site's own hosts, but it masks only what `networks` lists. Without that setting it masked nothing, and only one line from `site init` said so.

| option | verdict |
| --- | --- |
| A problem in the health report | The hosts have left by the time that it is read |
| Mask the private ranges by default | A university's hosts are public, and the manifest would say "masked" all the same |
| Start, and decline every question | It is safe, but the operator hears of it from other members |
| **Do not start, unless `mask = false`** | Chosen |

The check comes before the store is opened, so a site that meets it in an upgrade can still go back. `site init` without networks still succeeds, since scripts write the file first and edit it afterwards.
Test pacts are exempt, through `PeerHooks`. Writing `mask = false` for them was considered, but tests add `networks` to such a pact and expect masking.

**Exports.** Other members log a site's public addresses, and do not mask them. So an answer can list one's own hosts, and its export went to one's own firewall.
A blocklist or a STIX bundle now leaves out each entry that overlaps the exporting site's `networks`, in either form of an IPv4 address, and counts them in its heading. It does not name them, since the file may be passed on.
A wider network is left out whole. To cut the own networks out of it would list indicators that no answer had.

**What it cost.** A site without `networks` must edit its file to upgrade. Two sites' exports of one answer can differ. `muster export` makes one more call, `GET /v1/networks`. A list of one's own infected hosts must be exported as CSV.

## An independent attempt

An independent model tester found that a real peer does not start with `networks = []`, and that a reload which removes the setting is refused, so its hosts stay masked.
