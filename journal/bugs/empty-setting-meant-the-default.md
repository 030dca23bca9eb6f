# An empty value in the configuration silently meant the default

**Fixed.** Lost data. An independent tester of the operator's commands saw that it was accepted.

**How it showed.** With `days = ""`, as a template leaves it when its variable is not set, the peer started, and kept its logs for only seven days. `gigabytes = ""` meant no limit.

**Cause.** The parser read an empty or blank text as a missing number or switch.

**Fix.** It is an error that names the setting. So is any other text that the parser reads as no value, such as `days = "null"`, or `""` for a list, a table or a section. `unlimited = 1` is still read as true, and `0` as false, which is what their writer means.

**Test.** `ConfigurationFileTest.anEmptyValueIsNotTakenForTheDefault` and `norIsAnyOtherTextThatTheParserReadsAsNoValue`, which fail without the fix.

**Cost.** A peer with such a value does not start until the line is mended or removed.

**Attempt to break it**, by an independent tester, on 57565583. Empty or blank values for days, gigabytes, mask and one hourly limit were each refused by name.
The texts `days = "null"` and `per_hour = ""` were still accepted without a word. They are now refused too.

**Another attempt**, by an independent tester of the store, on 658110ae. 896 pairs of a setting and a value were given to the parsers of f9e5d496, 3c3d73b1 and
658110ae, outside a peer. Only `""` and `"null"` are newly refused, also `""` for a list such as `contacts`; the invalid `sources = [""]` now throws a
NullPointerException.
