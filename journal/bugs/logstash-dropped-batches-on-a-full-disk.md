# Logstash dropped its batches while the disk was full

**Fixed.** Lost data. An independent model tester who worked from public reports and specifications found it, at 6c7137c4.

**How it showed.** With Logstash's rule imitated, 750 of 1,000 records were gone, with no gap.

**Cause.** A full disk gave 507. Logstash sends again only after 429, 500, 502, 503 and 504.

**Fix.** The shippers' call gives 503, whether the store or the body's spool file fails. A line in the manual's example would not have mended shippers that are set up already.

**Test.** The finder's script, which fills a small file system. The suite has no test of it.

**Cost.** This call differs from the others in one status.
