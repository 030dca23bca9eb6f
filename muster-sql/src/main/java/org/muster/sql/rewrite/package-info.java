/**
 * Rewrites a query into an equal one that reads, keeps and sends less. Each rule is one class,
 * named for what it does; {@link org.muster.sql.rewrite.Optimizer} gives their order. Rules know
 * which operators can run at home, but place no exchanges.
 */
package org.muster.sql.rewrite;
