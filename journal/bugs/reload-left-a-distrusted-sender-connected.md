# A reload left a distrusted syslog sender connected

**Fixed.** Security. An independent model tester found it at 4152a8b68.

**How it showed.** A sender's authority was taken out of `tls_client_ca`, and the peer reloaded. All 20 lines that the sender then wrote over its open connection were stored.

**Cause.** `allow` was tested for each message, but the certificate only at the handshake.

**Fix.** The first message after a reload has its connection's certificate judged by the new authorities. Closing every connection instead would have lost honest senders' next lines.

**Test.** `ReloadIT.aSenderThatIsNoLongerTrustedEndsAtItsNextMessage`.

**Cost.** One check of a certificate for each connection and reload.
