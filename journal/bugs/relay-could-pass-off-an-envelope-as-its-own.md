# A relay could pass off another site's encrypted frame as its own

**Fixed.** Security. An independent model tester of the fixes found it by reading. No release had it.

**How it showed.** Only in a unit test. A relay could sign a site's public key and ciphertext as its own. The destination decrypted it, and took it for the relay's.

**Cause.** `X25519Envelopes` bound its keys to the two public keys alone, and nobody proves that they hold a key that they sign.

**Fix.** Both sites' names go into HKDF's info, each beside its key.

**Test.** `EnvelopesTest.aSiteThatClaimsTheSendersKeyCannotPassOffItsMessage`.

**What it cost.** Earlier builds of 0.3.0 cannot talk to this one through a relay.
