/**
 * {@code muster shell}, on JLine. {@link org.muster.cli.shell.Shell} reads and dispatches, and
 * {@link org.muster.cli.shell.Session} holds the settings and does what each line asks.
 */
package org.muster.cli.shell;
