# A title above the header hid a column of labels

**Fixed.** Disclosure. A model tester found it, in the fix for [such columns](column-of-labels-was-ignored.md).

**How it showed.** A spreadsheet's `Indicators,,` above `ip,tlp,kind` gave a list of red rows the label `clear`. So did `# Copyright Example, Inc` below `# ip,tlp`. `TLPv2: AMBER` and `"tlpLevel": "red"` were missed, and `TLP:GREEN/AMBER` was green.
The other way round, a link to `first.org/tlp/` made a list red if any later line had that word.

**Cause.** Only one line was taken for the header, and the title or the remark passed for it.

**Fix.** Any line above the first row may name the labels' column, unless it is a marking itself. Colours that slashes join all count. A link or a host's name is no heading.

**Test.** `MarkingsTest`.

**Cost.** A legend such as `TLP (white/green/amber/red): GREEN` makes a list red. `--tlp` overrides that.
