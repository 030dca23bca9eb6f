# Retyping a webhook's URL dropped its secret

**Fixed.** Lost work. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** Its posts were no longer signed.

**Cause.** `keep_webhook` kept the URL and the secret only together, and the console has no field for a secret.

**Fix.** It keeps each unless another is given.

**Test.** `SavedWorkIT.aWebhookThatIsTypedAgainIsStillSigned`.

**Cost.** To drop a secret, drop the webhook first.
