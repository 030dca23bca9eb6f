/**
 * The command line. {@link org.muster.cli.Main} lists the commands, which have a class each, in a
 * package for whoever uses them. Commands read options and print; the work is done in other layers.
 */
package org.muster.cli;
