# A misspelt mapping of the action turned denials into flows

**Fixed.** Wrong answer. An independent model reviewer of the known limits showed that it has a fix, at 6c7137c4.

**How it showed.** With `action=verdcit`, 500 denials became 500 flows.

**Cause.** A JSON record without an action was a flow, though the operator had named a field for it.

**Fix.** Such a record is `no_verdict`, unless the map ends in `|:`. A field that is there but empty still gives a flow.

**Test.** `ShipmentTest.aRecordWithoutItsMappedActionIsNoFlowUnlessTheMapSaysSo`.

**Cost.** Logs that mix flows and verdicts need `|:`. [Other misspelt columns](misspelt-mapping-gave-null.md) have their records held.
