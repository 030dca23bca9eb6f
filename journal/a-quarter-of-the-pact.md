# The new controls on a quarter of the pact

## The question

[Lines](a-window-for-each-line.md), [the site's queue](one-queue.md), [one lease](one-lease.md), [gateways](gateway.md) and [checked steps](checking-steps.md) have run only on one host, in two cells.
**Do they hold on unequal machines, with 16 full cells, four lines and a start every two seconds? And whom do slow passes wait for there?**
That takes 752 sites with a third of a core each, on 32 machines of eight cores, and one more for the clients. The corner does not give 20 answers a second, so the surge is expected to fail.
