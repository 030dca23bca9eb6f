package org.muster.protocol.dataflow.asking;

import org.muster.core.plan.Plan;
import org.muster.core.query.Terms;

/** What a client asks, once it is planned. */
public record PlannedQuestion(
    String sql, Plan plan, long asOfMillis, Terms terms, String analyst) {}
