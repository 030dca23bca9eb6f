/**
 * PostgreSQL's rules for types: which convert to which, and what arithmetic and comparisons give.
 * They work on terms, and know nothing of syntax.
 */
package org.muster.sql.typing;
