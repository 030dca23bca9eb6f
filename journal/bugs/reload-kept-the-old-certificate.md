# A reload kept the API's old certificate

**Fixed.** Broken promise. It was among the leads that were passed on to the developer of reloads.

**How it showed.** After a renewal and a reload, the HTTP and PostgreSQL ports served the old certificate. The manual said that new certificates apply to new connections.

**Cause.** Only syslog sources read their files again. The API's paths had not changed, so the reload was not refused either.

**Fix.** A reload reads the files with all else that can fail, and both ports take them once the sources have been changed.
A certificate that does not fit its RSA or EC key, as amid a renewal, is refused, for syslog too. It would have failed every handshake.

**Test.** `ReloadIT.aRenewedCertificateIsServedAfterAReloadAndHalfARenewalChangesNothing`.

**Cost.** The key must still be readable at a reload.
