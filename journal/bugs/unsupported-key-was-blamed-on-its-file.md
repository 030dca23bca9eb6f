# A certificate for an RSA-PSS key was refused for the wrong reason

**Fixed.** Misleading message. An independent model tester suspected it.

**How it showed.** The peer said that the files must be a certificate chain and its PKCS #8 key, which they were, and that the key must be RSA, which it seemed to be.

**Cause.** A kind of key that the peer does not support was reported as a fault of the files' format, and was not named.

**Fix.** It has a message of its own, which names the kind, such as `RSASSA-PSS` or `Ed448`. Such keys are still refused.

**Test.** `PostgresServerTest.aCertificateWithAnotherKindOfKeyIsRejectedByName`.

**Cost.** None.

**Independent attempt.** A model tester had Ed448 and RSA-PSS refused by name, and Ed25519, RSA and ECDSA served.
