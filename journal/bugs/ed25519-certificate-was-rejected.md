# A certificate with an Ed25519 key was rejected

**Fixed.** Broken promise. An independent model tester suspected it.

**How it showed.** The peer said that the files must be a certificate chain and its PKCS #8 key, which they were.

**Cause.** Netty reads only RSA, DSA and EC keys from a file.

**Fix.** The check that the two files are a pair had read both already, by the certificate's algorithm. Netty is now given what it read, for the HTTP, PostgreSQL and syslog ports.

**Test.** `PostgresServerTest.withACertificateNoTokenIsTakenInTheClear`.

**Cost.** None.

**Review.** An independent model tester tried to break the fix. An Ed448 pair was taken too, and then every handshake failed, for a reason that was not traced. It is rejected again. Test: `PostgresServerTest.aCertificateWithAnotherKindOfKeyIsRejectedByName`.
