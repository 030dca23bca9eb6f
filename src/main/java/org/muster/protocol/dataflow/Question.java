package org.muster.protocol.dataflow;

import org.muster.core.plan.Plan;
import org.muster.core.query.Terms;

/** What a client asks, once it is planned. */
public record Question(String sql, Plan plan, long asOfMillis, Terms terms, String analyst) {}
