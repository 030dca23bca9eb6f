/**
 * The engine's steps. {@link org.muster.engine.run.Computation} says what each step computes, and
 * {@link org.muster.engine.run.Evaluation} how: it replaces the parts of a relation that are at
 * hand already with inputs, and runs the rest as one statement.
 */
package org.muster.engine.run;
