# A few large request bodies exhausted the heap

**Fixed.** Crash or hang. It was X10 in the review of f9e5d496.

**How it showed.** Three bodies of 32 MB, each a long array of tiny objects, made a peer with a heap of 1,536 MB exit.

**Cause.** A field became a tree, of forty times its text's size, before its size was checked.

**Fix.** A question's fields, saved or asked, are measured before they become trees. The same fault was in a list's `columns`,
which are now read as a stream, and in `POST /v1/context`, which stops at 200,000 tokens. `POST /v1/lists` counts a file's lines
and words first, and a file may not be both very wide and very long. `SignedAnswer.parse`, which reads what a root has sent, takes
a million tokens and 32 MB beside the rows, and no object among the rows.

**Test.** `QuestionReaderTest.aLargeFieldIsRefusedBeforeItBecomesATree` and the tests after it, which count the bytes that are
allocated, and fail without the fix.

**Cost.** A question's body is scanned twice. A manifest can name about 50,000 sites. A file of over 400,000 lines or 2.4 million
words cannot be attached in the console. This is reasoned.

**Attempt to break it.** Nine kinds of largest file were sent to `POST /v1/lists` of a real peer with a heap of 682 MB, three at a time. A file of
control characters killed it, since each takes six characters in the reply. They are now counted with the words
(`QuestionReaderTest.soIsAFileOfControlCharacters`), the reply is written as bytes, and files of over 1 MB are read one at a time.
