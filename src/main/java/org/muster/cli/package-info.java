/**
 * The command line: one class for each subcommand, listed in {@link org.muster.cli.Main}. Commands
 * read options and print; the work is done in other packages, and none of them depends on this one.
 */
package org.muster.cli;
