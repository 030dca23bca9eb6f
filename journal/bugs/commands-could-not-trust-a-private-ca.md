# Commands could not be told to trust a private CA

**Fixed.** Owed answer. An independent model tester of the connectors found it.

**How it showed.** Against a peer whose certificate a private CA had signed, every command printed Java's "PKIX path building failed", and ignored `SSL_CERT_FILE`. The manual named no way out.

**Cause.** The client used Java's own authorities alone.

**Fix.** It also trusts the certificates in the PEM file that `SSL_CERT_FILE` names, and the error says so. OpenSSL replaces its authorities by that file. Here they are added, so that a command that worked under that variable goes on working.
Documenting `javax.net.ssl.trustStore` lost, because it takes a key store where operators have a PEM file. A peer's own calls, to feeds and webhooks, are unchanged.

**Test.** `SiteRulesIT.theApiLeavesLoopbackOnlyWithTls`.

**Cost.** Over HTTPS, a command now fails if that variable names a file that cannot be read.

**Attempt to break it.** A model tester had a wrong CA and a wrong name refused. A PEM file that also holds a key is refused too.
