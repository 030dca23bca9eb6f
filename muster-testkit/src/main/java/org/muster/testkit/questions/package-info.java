/**
 * Questions for a benchmark, drawn from files of shapes.
 *
 * <p>A <em>shape</em> is one question with blanks for its windows, filters and keys. It has one or
 * more <em>spellings</em>, which are SQL texts that mean the same, and it may have a {@link
 * org.muster.testkit.questions.Recipe} that works out its rows without Muster.
 */
package org.muster.testkit.questions;
