# Any token could read a saved question's red list

**Fixed.** Disclosure within a site. A model tester found it, at 4152a8b68.

**How it showed.** A token that may only ask got the rows from `GET /v1/saved-questions/NAME`, though it cannot read a named red list.

**Cause.** That call gave the file as it was saved.

**Fix.** Such a question gets a 403, unless the caller saved it, administers, or may ask local questions. Its SQL stays in the list of saved questions, as the manual says.

**Test.** `SavedRecordsTest.aRedListIsShownOnlyToThoseWhoCouldAskWithIt`.

**Cost.** For other callers, the question's text is searched once.
