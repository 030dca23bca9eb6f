/**
 * The planner's own typed, immutable query tree, and what can be deduced about one. Columns are
 * variables with an identity rather than positions, so a rewrite never has to renumber anything.
 */
package org.muster.sql.tree;
