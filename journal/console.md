# The console: its libraries, and where a question's state lives

## The problem

A newcomer tried ten ordinary steps of an investigation in the first console. Three were impossible, and three were clumsy. The editor was a text area, no cell could be
clicked, and a chart had one series. There were two bugs as well. Back lost every earlier answer, and a line chart joined absent buckets, so that 15 empty minutes
were drawn as 6,000 to 8,000 flows a minute.

Three constraints stayed. The page may load nothing from outside the peer, because a hospital's network may allow nothing else. The build should need only Maven. And the page shows
text that other members chose, beside a token, so its content security policy must stay strict.

## Getting libraries without Node

| option | for | against |
| --- | --- | --- |
| npm and a bundler | any library, and small files | a second toolchain in every build, `./muster` included |
| a committed bundle | no toolchain | minified code in the repository, which nobody can review |
| **WebJars, unpacked by Maven** | the packages' own files and licences, fetched like every other dependency | only some packages exist as WebJars, and nothing minifies them |

The browser loads the libraries as modules through an import map. That has to be an inline script, so the peer hashes it and names the hash in the policy. There is no
`unsafe-inline` and no `unsafe-eval`. The policy also requires trusted types, which makes any use of `innerHTML` throw, in a library too.

## The charts

Each candidate drew eight line series with gaps in headless Chromium, under the console's policy. They took turns, three times, on a shared machine.

| library | script | 90 buckets | 5,000 buckets | remarks |
| --- | --- | --- | --- | --- |
| uPlot 1.6.30 | 50 kB | 30 to 34 ms | 181 to 197 ms | made for time series; stacking, tooltips and horizontal bars are left to the caller |
| **Chart.js 4.5.1** | 209 kB | 72 to 88 ms | 306 to 318 ms | has all three; its time axis needs two more libraries, so we place the ticks ourselves |
| ECharts 5.3.1 | 1,016 kB | throws | throws | with tooltips on, it assigns to `innerHTML` |

uPlot is quicker, but neither time is noticeable beside a question's. Chart.js draws both kinds of chart that answers need. Only this trial was made with the other two; no console was built on them.
ECharts has Sankey diagrams, which Akvorado offers and this console does not.

## The editor

This choice was made by argument. CodeMirror 6 is the line that is being developed. Ace comes as one jar, and the three files that we would load have 586 kB, against
CodeMirror's eleven unminified modules of 1,040 kB. But Ace is made of global scripts, and CodeMirror of modules like our own.

Two things did not come for free.

- **Its SQL package had no WebJar.** So `question/sql.js` has a tokenizer of 20 lines, and its own completion. The names of tables and functions come from the peer, so they are Muster's, and not all of PostgreSQL's.
  It does not know the columns of a `WITH` query.
- **It adds a `<style>` element, which the policy forbids.** In a shadow tree it adopts a style sheet instead, which is allowed. So the editor lives in one.

Typing over highlighted text makes Chromium log a blocked inline style. The text comes out right, and we left it.

## The time range is in the SQL

| option | why not |
| --- | --- |
| a macro, as in Grafana | A saved question would not be SQL. The shell, `psql` and a standing question would each have to expand it |
| send `as_of`, and keep the range beside the text | `as_of` moves `now()` but sets no upper bound. The range would also be hidden state, which every link and history entry must carry |
| **rewrite the question's own condition** | It recognises only two forms of condition |

With the third, Back, sharing and saving needed no code for ranges. The picker declines a question that compares several ranges, rather than guess which to change. It recognises
the range in 22 of the cookbook's 27 recipes. Two of the others read no logs, and three compare two times.

## What a chart must not claim

- A bucket without a row is a gap. It is not drawn as zero, which would be wrong for an average. The axis spans the question's whole range, so a silence at either end shows too.
- Beyond eight series, the rest are left out, and the caption says so. Adding them up as "others" would be wrong for distinct counts.
- The owner of an address is drawn in another font, and is in no export, because it is this peer's opinion and not part of the answer.

## What only the screenshots showed

- **At 3,000 sites, the map misled.** My first one kept a dot for each site, with the missing first in each region. A region that had lost 60 of its 150 sites wrapped onto two lines, so the eye
  read the first line, which was 80% red. Above 200 sites, each region now has one bar. No part of it is thinner than three pixels, so a single missing site still shows.
- **Every line chart ended in a collapse**, because its last bucket was still filling. Buckets that the range cuts short are now pale or dashed.
- **A quick refusal left the sites that had answered as "awaited"**, since no progress event had named them.
- **On a running pact of 1,000 sites, a question began with the whole map red**, and "1,000 late". Progress was the manifest as it would be if the query ended then, so it called each awaited site
  missing. Four sites answer too soon for that to show, and the made-up answer of 3,000 has no progress. The events now leave those sites out.

With 100,000 rows, sorting took 0.2 s and filtering 0.1 s, in one run. The table draws 300 rows at a time.

## What the test does not cover

`ConsoleIT` runs only Chromium. A pivot, a drag and completion were tried once in Firefox 153, and worked; Safari was not tried. The test's 3,000 sites are a made-up answer and roster that a script gives to the page, and not a running pact.
The largest running pact that the console has met had 1,000 small sites in ten processes, of which one was killed.
