/**
 * PostgreSQL's functions of text, for texts and patterns that a hostile member may have chosen.
 * Each takes time in proportion to its arguments, or can be interrupted.
 */
package org.muster.engine.text;
