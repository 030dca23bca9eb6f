# Signing the whole of an answer

**The problem.** Steps and roots signed chosen fields, and each new field had to be remembered. [Columns, warnings and late records were not](bugs/columns-and-warnings-were-unsigned.md).

| option | verdict |
| --- | --- |
| The root also signs the columns and warnings | It stops a stranger, but the root is the likelier liar, and the next field would be forgotten again |
| The asker compares the root's warnings with its own | Any change of wording would make two releases reject each other's answers |
| `verify` works the warnings out again | It would have to keep every release's wording, and some come from the plan, which an answer lacks |
| **The asker writes the text from the signed parts, and signs every byte** | Chosen. Nothing that only the root wrote is kept, and a new field is covered with no more code |

The asker writes the text while it checks the draft, and not when it stores it. That was the first plan, but a standing question reads the draft before it decides whether to store it.
If the text equals the root's, as it does between honest peers of one release, the draft is not packed again.

**An old answer has no such signature, so a forger would remove it.** Our first design marked the new form only by that signature, and the second by the root's purpose. But `verify` cannot know whose turn it was to be root, so any member could have signed the old form again.
The format's number is now in what every site, holder and checker signs. Without it all their signatures are false.

**What it costs.** The asker writes the manifest once more, hashes the text once more, and makes one signature. That was not measured apart. An answer grows by about 170 bytes.
`muster verify` of 0.4.0 takes a new answer's signatures for false. Keeping the old claims would not have helped for long, since a site with a silent hour must sign something new in any case.

**What stays hearsay** is why a site is missing. A reply that an aggregator drops looks like silence. And the asker can sign what it likes: it could already put any plan under any text.
