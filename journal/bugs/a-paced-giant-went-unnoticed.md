# A site whose link was full did not call itself a giant

**Fixed.** Slow answers.

**How it showed.** `GiantIT` never saw the flooded site spared, on a busy machine. In a second run that took nearly all of its two minutes.

**Cause.** A giant had to make ten large contributions in 10 s. This site made one of 2.1 MB every 1.1 to 1.2 s, nearly all of it in DuckDB, so eight or nine. Twelve answers took 20 s, which is what two copies of each need on its link.
Only a burst that came faster than the link could show a full link, and the line holds such bursts back.

**Fix.** The 10 s are lengthened while the link is behind, and the large contributions need 35% of it.

**Test.** `GiantsPaceTest`, with a link that stays behind and one that keeps up.

**Wrong guess.** That cheaper packing had made the contributions too small. Their bytes are the same.
