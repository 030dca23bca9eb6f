/**
 * A site's own rules for what may leave it.
 *
 * <p>{@link org.muster.site.policy.GuardedEngine} stands between the dataflow and the engine.
 * Before a question runs, a {@code PlanTracer} follows each stored column through the typed plan,
 * and {@code RecentQuestions} looks for a replay. Afterwards the rows are counted against the
 * {@link org.muster.site.policy.Policy}. A site either sends exactly what was asked or declines; it
 * never alters a row. docs/security.md explains the rules to operators.
 */
package org.muster.site.policy;
