package org.muster.protocol.query.question;

import org.muster.core.query.Terms;

/**
 * What a client asks, which is the same in every pass.
 *
 * @param earlierTickMillis see {@code Query.earlier_tick_millis}
 */
public record ClientQuestion(
    String sql, long asOfMillis, Terms terms, String analyst, long earlierTickMillis) {}
