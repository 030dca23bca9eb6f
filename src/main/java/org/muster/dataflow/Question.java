package org.muster.dataflow;

import org.muster.plan.Plan;
import org.muster.query.Terms;

/** What a client asks, once it is planned. */
public record Question(String sql, Plan plan, long asOfMillis, Terms terms, String analyst) {}
