/**
 * A site's own rules for what may leave it.
 *
 * <p>{@link org.muster.peer.policy.AuditedPolicy} is what the dataflow asks. Before a question
 * runs, {@code RecentQuestions} looks for a replay, {@code PlanTracer} applies the rules for
 * columns, and {@code PlanBounds} works out how much the result can carry. Afterwards {@code
 * Disclosure} says what the question costs, which is taken from the asking site's {@code Budgets}.
 * A site either sends exactly what was asked or declines; it never alters a row. docs/policy.md
 * explains the rules to operators.
 */
package org.muster.peer.policy;
