/** The commands that found a pact, and admit, move or expel a site. */
package org.muster.cli.enrolling;
