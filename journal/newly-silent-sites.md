# Going on without a few newly silent sites

## The problem

One missed probe used to cost a small pact a healthy site, so since 4db55f57 a query waited 3 s for a site that had just fallen silent. At 3,000 sites and 5% churn a minute,
more than one site falls silent each second. Nearly every query met that wait, and often two in a row, since another site stalled meanwhile. A longer query also loses more of its roles.

## Options

| option | why not |
| --- | --- |
| No wait | A pact of 24 loses 4% of its sites to one long garbage collection (`OwedAnswersTest`) |
| A wait of 1 s | It is too short for those, and still costs a large pact 0.6 s at the median |
| Each aggregator decides | One silent site of 47 looks the same whether the pact has one or sixty, as when a machine or a network is busy |
| **The root decides** | |

An aggregator that lacks only newly silent sites reports how many. The root goes on if they are at most 3 for each 1,000 sealed sites, and the terms hold without them.
At 3,000 sites about four are in their first 3 s at any time. A Poisson count of that mean is above 6 one time in ten, and above 9 less than once in a hundred, so the share is 3 in 1,000 and not 2.
Under 334 sites nothing changes.

## Its own gain

`simulate growth --sites 3000 --seconds 40`, seed 1, once each, with 279 answers and no miss.

| | p50 | p90 | p99 | worst | healthy sites covered |
| --- | --- | --- | --- | --- | --- |
| 619b4953 | 4.91 s | 5.62 s | 8.77 s | 9.77 s | 100% |
| with this rule | 2.40 s | 3.39 s | 4.24 s | 6.66 s | 100% |

The slowest are now those that lose an aggregator and a reducer in turn. The simulator has no busy machines, so it cannot show what wrong suspicions cost in coverage. Only a run at full size can.
`NewlySilentSitesTest` has one silent site, three, and a required one.
