/**
 * Made-up logs of a pact under attack, and the questions that its analysts ask.
 *
 * <p>Everything here is a pure function of a {@link org.muster.testkit.synthetic.LogDesign}. So a
 * site needs no files to start from, and a checker on another machine can rebuild any snapshot from
 * a site's number and a sequence.
 */
package org.muster.testkit.synthetic;
