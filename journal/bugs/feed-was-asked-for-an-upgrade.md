# A feed beside WebSockets could not be fetched

**Fixed.** Refusal. A model tester found it, at 4152a8b68.

**How it showed.** Adding a feed that Node.js served gave "header parser received no bytes".

**Cause.** Each plain request had `Upgrade: h2c`, which is the JDK's default.

**Fix.** `Download` asks for HTTP/1.1.

**Test.** `NamedListsTest.aFeedsKeyIsNeverShown`, whose server turns down a request for an upgrade.

**Cost.** None.
