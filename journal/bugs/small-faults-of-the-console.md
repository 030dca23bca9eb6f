# Ten small faults of the console

**Fixed.** An independent model tester of the console found them in Chromium, at 6c7137c4.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The count of gaps fell from 4 to 1 | A manifest joins gaps | They are listed, and not counted | `SightingsIT`, for a site without gaps |
| A new name in Watch began a second watch, without the webhook | A watch goes by its name | The form says so beforehand | `SavedWorkIT` |
| A new name got another question's description | It was copied while a prefix matched | It follows the name until it is typed | `SavedWorkIT` |
| History omitted an answer's scope | It was not recorded | New entries have `scope` | `WholeQuestionsIT` |
| A local question was "Cancelled across the pact" | There was one message | There are two | `MishapsIT` |
| With a blank coverage, a pivot left new SQL above old rows | The form was checked last | It is checked first | `WholeQuestionsIT` |
| An empty "Some sites" showed the API's message | It was sent | The console says what to fill in | `WholeQuestionsIT` |
| A blocklist failed with two columns of one name | An export picks its column by name | The menu says to rename one | `MishapsIT` |
| A double click on Sign in threw | The page started twice | It starts once | `MishapsIT` |
| An emoji shifted an error's underline | Columns were taken for UTF-16 units | They count characters | `MishapsIT` |

**Cost.** One more optional field in the history's files.
