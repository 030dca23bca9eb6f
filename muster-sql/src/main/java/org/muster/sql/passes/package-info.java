/**
 * Plans a question in two passes where that lets sites keep most of their rows at home.
 *
 * <p>The first pass, the <em>scout</em>, finds out roughly which rows can matter. The second uses
 * that as a <em>hint</em>: it computes the whole answer from the rows that the hint lets through,
 * and looks for counterexamples, which would show that a row left at home could have changed the
 * answer.
 *
 * <p>The second pass proves its answer from its own rows alone. So a hint is only ever advice. It
 * may come from other sites, other snapshots or a liar, and at worst the proof fails.
 */
@NullMarked
package org.muster.sql.passes;

import org.jspecify.annotations.NullMarked;
