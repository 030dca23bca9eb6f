/**
 * {@code muster shell}, on JLine. {@link org.muster.shell.Shell} reads and dispatches, and {@link
 * org.muster.shell.Session} holds the settings and does what each line asks.
 */
package org.muster.shell;
