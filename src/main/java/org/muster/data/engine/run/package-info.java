/**
 * The engine's steps. {@link org.muster.data.engine.run.Computation} says what each step computes,
 * and {@link org.muster.data.engine.run.Evaluation} how: it replaces the parts of a relation that
 * are at hand already with inputs, and runs the rest as one statement.
 */
package org.muster.data.engine.run;
