# `SET mustr.local = on` was accepted, and the question went to every site

**Fixed.** Security. An independent model tester of the clients noted it as a lead, at 6c7137c4.

**How it showed.** A setting of the scope with a misspelt prefix was taken for an application's own, such as `app.user`.

**Cause.** `SettingNames` refuses names that resemble a term, and was not told of the four settings of the scope when those were added.

**Fix.** It refuses them under any prefix.

**Test.** Two cases of `PostgresServerTest.aTermThatWouldBeDroppedIsRefused`.

**Cost.** An application cannot name a setting of its own `app.local`, `app.sites`, `app.kinds` or `app.regions`.
