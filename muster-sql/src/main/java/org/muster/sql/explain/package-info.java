/**
 * Describes a finished plan in words. It reads the same messages that the peers run, so what it
 * says leaves a site is what does.
 */
package org.muster.sql.explain;
